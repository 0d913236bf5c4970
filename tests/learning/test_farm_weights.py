import numpy as np
import pytest

from joulefed.learning.farm_weights import PartitionAccumulator, PartitionSums, compute_farm_scales
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.protocol.messages import Batch, Member
from joulefed.protocol.settings import ModelLayout

CONNECTED_FARM_COUNT = 20


def compute_scales(weights, update_counts, partition_count=1, **rule):
    """Return the factors on `weights` (farm_count, block_count). Each farm sends two equal batches."""
    layout = ModelLayout(weights.shape[1], 1)
    accumulators = [PartitionAccumulator(layout) for _ in range(partition_count)]
    for farm in [*range(len(weights))] * 2:
        blocks = np.flatnonzero(weights[farm]).astype(np.uint32)
        members = [Member("sensor", 1.0)] * update_counts[farm]
        arrays = (blocks, weights[farm, blocks] / 2, np.zeros(len(blocks), np.float32))
        batch = Batch(1, 0, members, *(array.tobytes() for array in arrays))
        if len(blocks):
            accumulators[farm % partition_count].add_batch(farm, batch)
    parts = [PartitionSums.from_bytes(item.summarize_sums().to_bytes(), layout) for item in accumulators]
    scales = np.ones(weights.shape)
    for part_scales in compute_farm_scales(parts, CONNECTED_FARM_COUNT, compute_farm_fraction, **rule):
        for farm, farm_scales in part_scales.items():
            scales[farm, list(farm_scales)] = list(farm_scales.values())
    return scales


@pytest.mark.parametrize("update_counts", [[7], [90, 5, 5], [30, 30, 30, 10]])
def test_equal_weights_are_never_scaled_in_a_block_that_every_update_trains(update_counts):
    assert (compute_scales(32.0 * np.array(update_counts)[:, None], update_counts) == 1).all()


@pytest.mark.parametrize("seed", range(30))
def test_only_farms_at_their_limit_are_scaled_and_none_exceeds_it(seed):
    random = np.random.default_rng(seed)
    counts = random.integers(1, 8, random.integers(1, 13)) ** 2
    shape = (len(counts), 40)
    is_trained = random.random(shape) < np.linspace(1, 0.2, shape[1])
    is_trained[0] = True
    weights = is_trained * 10 ** random.uniform(-6, 3, shape)

    scales = compute_scales(weights, counts, partition_count=1 + seed % 3)

    equal_shares = np.where(is_trained.all(axis=0), 0, 1 / is_trained.sum(axis=0))
    limits = np.maximum((counts / counts.sum())[:, None], np.maximum(1 / 3, equal_shares))
    usage = scales * weights / (scales * weights).sum(axis=0) / limits
    assert usage.max() < 1 + 1e-6
    assert (scales.max(axis=0, where=is_trained, initial=0) == 1).all()
    np.testing.assert_allclose(usage[scales < 1], 1)


def compute_largest_share(block_farm_count, **rule):
    """Return the most that farm 0 of six can get, by its weight, of a block that so many farms train."""
    shares = []
    for weight in (1e-6, 15.0, 2000.0):
        weights = np.full((6, 2), 16.0)
        weights[0], weights[block_farm_count:, 1] = weight, 0
        scaled = (weights * compute_scales(weights, [2] * 6, **rule))[:, 1]
        shares.append(scaled[0] / scaled.sum())
    return max(shares)


@pytest.mark.parametrize(("block_farm_count", "share"), [(2, 1 / 2), (3, 1 / 3), (5, 1 / 3)])
def test_false_weight_gains_nothing_in_a_block_that_few_farms_train(block_farm_count, share):
    assert compute_largest_share(block_farm_count) == pytest.approx(share)


@pytest.mark.xfail(strict=True, reason="the weights of an average of one or two farms cannot all be a third")
@pytest.mark.parametrize("block_farm_count", [1, 2])
def test_farm_has_at_most_a_third_of_a_block_without_a_majority(block_farm_count):
    assert compute_largest_share(block_farm_count) < 0.34


def test_rule_of_earlier_releases_counts_only_the_farms_of_the_block():
    assert compute_largest_share(3, has_fleet_limit=False) == pytest.approx(2 / 3)
