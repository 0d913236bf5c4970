"""Maintenance of a real etcd member."""

import asyncio
import contextlib

from joulefed.runtime.retries import retry_until_available
from joulefed.supervisor.etcd.admin import (
    MIN_DEFRAGMENT_BYTES,
    EtcdAdmin,
    MemberVersion,
    find_version_mismatch,
)
from joulefed.supervisor.etcd.executable import EtcdExecutable
from joulefed.tls import create_client_context


def test_etcd_3_6_joins_only_once_every_peer_has_passed_3_5_26():
    def find_mismatch(own_version, *peer_versions):
        versions = {f"peer-{index}": MemberVersion(text, "3.5.0") for index, text in enumerate(peer_versions)}
        return find_version_mismatch(EtcdExecutable(None, own_version), versions)

    assert "cannot join peer-1, whose etcd is older than 3.5.26" in str(
        find_mismatch((3, 6, 5), "3.5.26", "3.5.16")
    )
    assert find_mismatch((3, 6, 5), "3.5.26", "3.6.0") is None
    assert find_mismatch((3, 5, 30), "3.5.16", "3.5.16") is None


async def test_compaction_and_defragmentation_return_the_space_of_old_revisions(cluster, operator):
    config = cluster.replica_configs["replica-1"]
    database = config.data_directory / "etcd/member/snap/db"
    admin = EtcdAdmin(config, create_client_context(config.tls))
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(admin.close)

        async def write_value(value):
            await retry_until_available(lambda: admin.own_store.compare_and_swap({}, {"padding": value}))

        while database.stat().st_size < 3 * MIN_DEFRAGMENT_BYTES:
            await write_value(bytes(2**18))
        await write_value(b"")
        async with asyncio.timeout(120):
            while database.stat().st_size >= 2 * MIN_DEFRAGMENT_BYTES:
                await retry_until_available(admin.defragment_if_sparse)
                await asyncio.sleep(0.5)
