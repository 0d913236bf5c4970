import os
import stat

import pytest

from joulefed.cli.commands import simulate
from joulefed.errors import InputError
from joulefed.runtime.output_files import write_output_file


@pytest.mark.parametrize("parameter", ["report_path", "trace"])
def test_interrupted_simulation_keeps_the_previous_output(tmp_path, monkeypatch, parameter):
    def raise_interrupt(*_, **__):
        raise KeyboardInterrupt

    monkeypatch.setattr(simulate, "run_policy", raise_interrupt)
    path = tmp_path / "output"
    path.write_text("previous")
    with pytest.raises(KeyboardInterrupt):
        simulate.run_command("tiny", **{parameter: path})
    assert path.read_text() == "previous"
    assert list(tmp_path.iterdir()) == [path]


def test_replacement_follows_a_symbolic_link_and_keeps_the_mode(tmp_path):
    target, link = tmp_path / "target", tmp_path / "link"
    target.touch()
    target.chmod(0o640)
    link.symlink_to(target)
    write_output_file(link, b"new")
    assert link.is_symlink()
    assert (target.read_bytes(), stat.S_IMODE(target.stat().st_mode)) == (b"new", 0o640)


def test_pipe_is_written_and_not_replaced(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with os.fdopen(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        write_output_file(path, b"new")
        assert reader.read() == b"new"


@pytest.mark.parametrize(("name", "cause"), [("absent/file", "No such file"), (".", "Is a directory")])
def test_unwritable_path_is_named(tmp_path, name, cause):
    with pytest.raises(InputError, match=f"{tmp_path / name}: {cause}"):
        write_output_file(tmp_path / name, b"")
