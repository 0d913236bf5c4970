import os
import subprocess

from tests.support.guide_shell import REPOSITORY

VERSION = "mosquitto version 2.0.11"


def test_mosquitto_is_usable_through_the_wrapper_of_another_checkout(tmp_path):
    """The wrapper finds its files from its own path, as the one for Debian's package does."""
    wrapper = tmp_path / "other checkout/bin/mosquitto"
    wrapper.parent.mkdir(parents=True)
    wrapper.write_text('#!/bin/sh\nexec cat "$(dirname "$0")/../version"\n')
    wrapper.chmod(0o755)
    (wrapper.parents[1] / "version").write_text(VERSION)
    environment = os.environ | {"PATH": f"{wrapper.parent}:{os.environ['PATH']}"}
    subprocess.run(
        [REPOSITORY / "scripts/install_mosquitto.sh", tmp_path / "tools"], env=environment, check=True
    )
    assert subprocess.check_output([tmp_path / "tools/bin/mosquitto"], text=True) == VERSION
