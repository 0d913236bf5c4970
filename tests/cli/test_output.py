"""Standard output has only the result, whatever else a command or its libraries print."""

import csv
import json
import subprocess
import sys

import pytest

from joulefed.membership_cache import MembershipCache
from tests.support.live_cluster import create_cluster

VERBOSE_TRAINER = """
import os, pkgutil
from joulefed.protocol.settings import ModelSettings
print("from Python")
os.write(1, b"from a library")
create_trainer = pkgutil.resolve_name(ModelSettings().trainer)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), replica_count=1, partition_count=1) as cluster:
        cluster.start()
        yield cluster


def run_command(cluster, directory, *arguments):
    command = [sys.executable, "-m", "joulefed", *arguments, "--config", cluster.client_config_path]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True)


def test_trainer_prints_to_standard_error(cluster, tmp_path):
    (tmp_path / "verbose.py").write_text(VERBOSE_TRAINER)
    (tmp_path / "s.csv").write_text("time,temperature_c,humidity_percent\n2025-06-30T10:00Z,18,95\n")
    result = run_command(
        cluster, tmp_path, "model", "predict", "s.csv", "--trainer=verbose:create_trainer", "--json"
    )
    assert isinstance(json.loads(result.stdout), dict)
    assert "from Python" in result.stderr and "from a library" in result.stderr


def test_log_line_enters_neither_json_nor_csv(cluster, tmp_path):
    MembershipCache(cluster.client_config).path.write_text("")
    result = run_command(cluster, tmp_path, "status", "--json")
    assert json.loads(result.stdout)["model_version"] == 0 and "member_list_ignored" in result.stderr
    (header,) = csv.reader(run_command(cluster, tmp_path, "fleet", "batteries", "--csv").stdout.splitlines())
    assert header[0] == "sensor_id"
