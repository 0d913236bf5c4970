import asyncio
from unittest.mock import MagicMock

import pytest

from joulefed.supervisor.certificate_files import encode_revocation_list, read_revocation_list
from joulefed.supervisor.etcd.member import EtcdMember


@pytest.mark.parametrize("file_name", ["revoked.crl", "refused-peers.crl"])
@pytest.mark.parametrize("is_deleted", [False, True])
async def test_running_member_repairs_a_damaged_revocation_list(tmp_path, file_name, is_deleted):
    member = EtcdMember(MagicMock(data_directory=tmp_path), -1)
    member.revoke_certificates(frozenset({"ab"}))
    (path := tmp_path / file_name).write_bytes(bytes(path.stat().st_size))
    if is_deleted:
        path.unlink()
    member._read_log = asyncio.Event().wait
    task = asyncio.create_task(member.wait_for_exit())
    for _ in range(3):
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert read_revocation_list(path) == {"ab"}


def test_isolation_keeps_the_serials_of_a_damaged_revocation_list(tmp_path):
    member = EtcdMember(MagicMock(data_directory=tmp_path), -1)
    member.revoke_certificates(frozenset({"ab"}))
    (tmp_path / "revoked.crl").write_bytes(b"")
    member.isolate_from(frozenset({"cd"}))
    assert read_revocation_list(tmp_path / "refused-peers.crl") == {"ab", "cd"}


def test_no_flipped_bit_of_a_revocation_list_stops_the_start(tmp_path):
    member = EtcdMember(MagicMock(data_directory=tmp_path), -1)
    content = encode_revocation_list({"ab"})
    for index in range(8 * len(content)):
        damaged = (int.from_bytes(content) ^ 1 << index).to_bytes(len(content))
        (tmp_path / "revoked.crl").write_bytes(damaged)
        assert encode_revocation_list(member.read_revoked_serials())
