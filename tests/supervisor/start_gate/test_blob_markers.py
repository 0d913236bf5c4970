"""A stop proof holds only until a worker of the replica has started."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from joulefed.storage.metadata import get_epoch_key, increment_epoch, swap_membership
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.supervisor.start_gate.blob_markers import (
    bind_blobs_to_cluster,
    has_stop_proof,
    write_stop_proof,
)
from tests.deployment.test_placement import place_in_zones

MEMBERSHIP, _ = place_in_zones("abcabc")
OTHER_GROUP, OWN_GROUP = MEMBERSHIP.groups


@pytest.fixture
def config(tmp_path):
    (tmp_path / "blobs").mkdir()
    return SimpleNamespace(name=OWN_GROUP.replicas[0].name, data_directory=tmp_path)


@pytest.fixture
async def store(tmp_path, config):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    assert await swap_membership(store, {}, MEMBERSHIP)
    bind_blobs_to_cluster(config, 1)
    write_stop_proof(config, await store.read_snapshot())
    yield store
    await store.close()


async def test_only_a_start_in_the_own_group_voids_the_proof(config, store):
    await increment_epoch(store)
    await increment_epoch(store, get_epoch_key(OTHER_GROUP))
    assert has_stop_proof(config, await store.read_snapshot())
    await increment_epoch(store, get_epoch_key(OWN_GROUP))
    assert not has_stop_proof(config, await store.read_snapshot())


async def test_a_later_group_with_the_same_name_does_not_revive_the_proof(config, store):
    for groups in ((OTHER_GROUP,), MEMBERSHIP.groups):
        assert await swap_membership(store, await store.read_snapshot(), replace(MEMBERSHIP, groups=groups))
        assert not has_stop_proof(config, await store.read_snapshot())


async def test_a_restore_voids_the_proof_although_its_revisions_repeat(config, store):
    bind_blobs_to_cluster(config, 2)
    assert not has_stop_proof(config, await store.read_snapshot())
