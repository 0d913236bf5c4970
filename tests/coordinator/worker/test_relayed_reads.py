from unittest.mock import AsyncMock

import pytest

from joulefed.coordinator.worker import relayed_reads
from joulefed.deployment.placement import place_replicas
from joulefed.errors import UnavailableError
from joulefed.protocol.membership import ReplicaAddress
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef

ADDRESSES = [ReplicaAddress(f"replica-{number}", "127.0.0.1", 100 * number) for number in range(1, 7)]
MEMBERSHIP = place_replicas(ADDRESSES, 3, None)
LEADER, *RELAYS = MEMBERSHIP.addresses
CONTENT = b"segment"


def create_ref(partition, round_id):
    return BlobRef(partition, BlobKind.SEGMENT, round_id, compute_digest(CONTENT))


@pytest.fixture
def read_directly():
    return AsyncMock(side_effect=UnavailableError("no route to the group"))


@pytest.fixture
def reader(read_directly, monkeypatch):
    """One relay sends other bytes, one has the blob, and the others fail."""

    async def call_endpoint(session, url, *arguments, **options):
        contents = {RELAYS[0].get_worker_url(0): b"corrupt", RELAYS[-1].get_worker_url(0): CONTENT}
        if url not in contents:
            raise UnavailableError(url)
        return contents[url]

    monkeypatch.setattr(relayed_reads, "call_endpoint", call_endpoint)
    return relayed_reads.RelayingReader(LEADER.name, read_directly, None, lambda: MEMBERSHIP)


async def test_direct_read_is_tried_once_in_each_round(reader, read_directly):
    contents = [await reader.read_blob(create_ref(1, round_id)) for round_id in (1, 1, 2, 2)]
    assert (contents, read_directly.await_count) == ([CONTENT] * 4, 2)


async def test_blob_of_the_voters_is_not_relayed(reader):
    with pytest.raises(UnavailableError, match="no route"):
        await reader.read_blob(create_ref(0, 1))


async def test_blob_that_no_relay_has_intact_is_unavailable(reader):
    with pytest.raises(UnavailableError, match="no route"):
        await reader.read_blob(BlobRef(1, BlobKind.SEGMENT, 1, compute_digest(b"other")))
