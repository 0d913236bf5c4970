"""A corrupt database on which a real etcd member neither starts nor exits."""

import resource
import struct

from msgspec.structs import replace

from joulefed.supervisor.etcd import data as etcd_data
from joulefed.supervisor.etcd.data import EtcdData
from tests.support.live_cluster import create_cluster


def test_database_on_which_etcd_loops_counts_as_lost(tmp_path, monkeypatch):
    with create_cluster(tmp_path / "cluster") as cluster:
        config = replace(cluster.replica_configs["replica-1"], data_directory=tmp_path / "data")
        (data := EtcdData(config)).create_first_entries("token", config.replicas)
        content = bytearray((path := data.directory / "member/snap/db").read_bytes())
        page_bytes = resource.getpagesize()
        meta_offset = max((0, page_bytes), key=lambda offset: struct.unpack_from("<Q", content, offset + 64))
        (root_page_id,) = struct.unpack_from("<Q", content, meta_offset + 32)
        content[root_page_id * page_bytes + 15] ^= 0x40  # The page's count of overflow pages.
        path.write_bytes(content)
        monkeypatch.setattr(etcd_data, "BOOT_POLL_COUNT", 10)  # etcd allocates memory until it is killed.
        monkeypatch.setattr(data, "check_machine", lambda: None)
        assert data.read_position() is None
