import errno
import os
from unittest.mock import Mock

import pytest

from joulefed.supervisor.disk_probe import find_disk_error


@pytest.mark.parametrize("function_name", ["mkdir", "rename", "rmdir"])
def test_failing_blob_directory_is_reported_until_it_recovers(tmp_path, monkeypatch, function_name):
    (directory := tmp_path / "blobs/0").mkdir(parents=True)
    with monkeypatch.context() as patch:
        patch.setattr(os, function_name, Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        assert find_disk_error(tmp_path) == f"cannot write to {directory}: Input/output error"
    assert find_disk_error(tmp_path) == ""
    assert not list(directory.iterdir())
