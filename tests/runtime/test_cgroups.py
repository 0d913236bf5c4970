import os

import psutil
import pytest

from joulefed.isolation.memory import MemoryMonitor
from joulefed.runtime import cgroups
from joulefed.runtime.limits import count_cores

V2_MOUNT = "30 20 0:26 {root} {directory} rw,nosuid shared:4 - cgroup2 cgroup2 rw"
V1_MOUNT = "31 20 0:27 {root} {directory} rw - cgroup cgroup rw,cpu,cpuacct"
V1_QUOTA = {"cpu.cfs_quota_us": "300000\n", "cpu.cfs_period_us": "100000\n"}


@pytest.mark.parametrize(
    ("group", "mount", "root", "files", "expected_count"),
    [
        ("0::/", V2_MOUNT, "/", {"cpu.max": "200000 100000\n"}, 2),
        ("0::/", V2_MOUNT, "/", {"cpu.max": "10000 100000\n"}, 1),
        ("0::/", V2_MOUNT, "/", {"cpu.max": "250000 100000\n"}, 3),
        ("0::/", V2_MOUNT, "/", {"cpu.max": "6400000 100000\n"}, 8),
        ("0::/", V2_MOUNT, "/", {"cpu.max": "max 100000\n"}, 8),
        ("0::/a/b", V2_MOUNT, "/", {"a/b/cpu.max": "400000 100000", "a/cpu.max": "200000 100000"}, 2),
        ("0::/a", V2_MOUNT, "/", {"a/cpu.max": "max 100000", "b/cpu.max": "100000 100000"}, 8),
        ("0::/other", V2_MOUNT, "/a", {"cpu.max": "100000 100000"}, 8),
        ("4:cpuset:/\n3:cpu,cpuacct:/docker/a\n0::/", V1_MOUNT, "/docker/a", V1_QUOTA, 3),
        ("3:cpu,cpuacct:/", V1_MOUNT, "/", V1_QUOTA | {"cpu.cfs_quota_us": "-1\n"}, 8),
        (None, V2_MOUNT, "/", {}, 8),
    ],
)
def test_core_count_is_limited_by_the_quota(tmp_path, monkeypatch, group, mount, root, files, expected_count):
    monkeypatch.setattr(cgroups, "PROCESS_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    if group is not None:
        (tmp_path / "cgroup").write_text(group)
    (tmp_path / "mountinfo").write_text(mount.format(root=root, directory=tmp_path / "mount"))
    for name, text in files.items():
        path = tmp_path / "mount" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    assert count_cores() == expected_count


@pytest.mark.parametrize(
    ("mount", "files", "expected_bytes"),
    [
        (V2_MOUNT, {"a/memory.max": "max\n", "memory.max": "4096\n"}, 2048),
        (V1_MOUNT.replace("cpu,cpuacct", "memory"), {"a/memory.limit_in_bytes": "8192\n"}, 4096),
        (V2_MOUNT, {"a/memory.max": "max\n"}, psutil.virtual_memory().total // 2),
    ],
)
def test_trainers_get_half_of_the_groups_memory(tmp_path, monkeypatch, mount, files, expected_bytes):
    monkeypatch.setattr(cgroups, "PROCESS_DIRECTORY", tmp_path)
    (tmp_path / "cgroup").write_text("4:memory:/a\n0::/a")
    (tmp_path / "mountinfo").write_text(mount.format(root="/", directory=tmp_path / "mount"))
    (tmp_path / "mount/a").mkdir(parents=True)
    for name, text in files.items():
        (tmp_path / "mount" / name).write_text(text)
    assert MemoryMonitor().limit_bytes == expected_bytes
