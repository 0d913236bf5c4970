import msgspec
import numpy as np
import pytest

from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.worker.sums import SumsCollector, compute_correction, summarize_partition
from joulefed.errors import UnavailableError
from joulefed.learning import farm_weights
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.endpoints import PARTITION_SUMS
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import Accepted
from tests.support.memory_log import MemoryLog
from tests.support.messages import MODEL, build_check_ins

FARM_COUNT = 6


@pytest.fixture
def log():
    """Farm 0 adds 0.03 to block 1 with weight 100, and each other farm adds 0 with weight 1."""
    log = MemoryLog(quorum=FARM_COUNT)
    senders = [Identity(Role.GATEWAY, "g", f"farm-{farm}", str(farm)) for farm in range(FARM_COUNT)]
    for sender in senders:
        log.connect_gateway(sender)
    log.open_round()
    for sender in senders:
        log.send_request(build_check_ins(["sensor"]), sender)
    for farm, sender in enumerate(senders):
        log.assign_jobs(["sensor"], sender)
        delta = np.full((1, MODEL.block_size), 0.0 if farm else 0.03, np.float32)
        update = Update(np.array([1], np.uint32), delta, 1.0 if farm else 100.0)
        assert isinstance(log.send_request(build_batch(1, 0, {"sensor": update}), sender), Accepted)
    return log


async def collect_sums(log, owner):
    """Return the sums of a leader that owns another partition, and the number of blobs that it read."""
    read_refs = []

    async def read_blob(ref):
        read_refs.append(ref)
        return log.blobs[ref]

    async def call_owner(partition, endpoint, query, timeout_s):
        if owner is None:
            raise UnavailableError("no owner")
        query = msgspec.json.decode(msgspec.json.encode(query), type=endpoint.parameters_type)
        if endpoint is PARTITION_SUMS:
            return summarize_partition(owner, query.digest).to_bytes()
        return compute_correction(owner, query).to_bytes()

    collector = SumsCollector(Partition(1, MODEL.layout), read_blob, call_owner)
    return await collector.collect_sums(log.view.get_update_segments(), FARM_COUNT), len(read_refs)


async def test_heavy_farm_is_limited_without_reading_the_log(log):
    total, read_count = await collect_sums(log, log.partition)

    assert read_count == 0
    np.testing.assert_allclose(total.weights[:3], [0, 7.5, 0])
    np.testing.assert_allclose(total.compute_mean()[1], 0.01, rtol=1e-6)


@pytest.mark.parametrize(("max_kept_bytes", "reads_log"), [(2**20, False), (3000, True)])
async def test_former_standby_returns_the_same_bits(log, monkeypatch, max_kept_bytes, reads_log):
    expected, _ = await collect_sums(log, log.partition)
    monkeypatch.setattr(farm_weights, "MAX_KEPT_BYTES", max_kept_bytes)
    standby = await replay_log(log.read_blob, Partition(0, MODEL.layout), log.partition.position.newest)

    total, read_count = await collect_sums(log, standby)

    assert total.to_bytes() == expected.to_bytes()
    assert bool(read_count) == reads_log


@pytest.mark.parametrize("owner", [None, Partition(0, MODEL.layout)])
async def test_log_replaces_an_owner_that_is_unreachable_or_behind(log, owner):
    expected, _ = await collect_sums(log, log.partition)

    total, _ = await collect_sums(log, owner)

    assert total.to_bytes() == expected.to_bytes()
