import numpy as np
import pytest

from joulefed.learning.block_sums import BlockSums
from joulefed.learning.farm_weights import FarmWeights, PartitionAccumulator, compute_farm_scales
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
    parts = [item.summarize_sums().shares for item in accumulators]
    scales = np.ones(weights.shape)
    for part_scales in compute_farm_scales(parts, CONNECTED_FARM_COUNT, compute_farm_fraction, **rule):
        for farm, farm_scales in part_scales.items():
            if isinstance(farm_scales, dict):
                scales[farm, list(farm_scales)] = list(farm_scales.values())
            else:
                scales[farm] = farm_scales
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


def compute_expected_shares(table):
    """Return each block's two heaviest (weight, farm), and the sum of the others in ascending farm order."""
    expected = []
    for column in table.T.tolist():
        heaviest = sorted(((weight, farm) for farm, weight in enumerate(column) if weight), reverse=True)[:2]
        other_weight = 0.0
        for farm, weight in enumerate(column):
            other_weight += 0 if (weight, farm) in heaviest else weight
        expected.append((heaviest, other_weight, np.count_nonzero(column)))
    return expected


# Wide and narrow batches are added apart, so together they have the same bits only with whole weights.
@pytest.mark.parametrize(
    ("block_counts", "unit"), [([64], 0.1), ([1, 7], 0.1), ([8, 40, 64], 0.1), ([2, 64], 1.0), ([3, 20], 1.0)]
)
@pytest.mark.parametrize("seed", range(4))
def test_shares_equal_those_of_a_table_of_farms_by_blocks(block_counts, unit, seed):
    random = np.random.default_rng(seed)
    farm_weights = FarmWeights(64)
    table = np.zeros((1 + 13 * seed, 64))
    for farm in random.integers(len(table), size=60).tolist():
        blocks = np.sort(random.choice(64, random.choice(block_counts), replace=False)).astype(np.uint32)
        weights = np.full(len(blocks), unit * random.choice([1, 7, 1000]))
        farm_weights.add_batch(farm, BlockSums(blocks, weights, None), 1)
        table[farm, blocks] += weights

    shares = farm_weights.compute_shares()

    assert len(shares) == (1 if block_counts == [64] else 64)
    for row, (heaviest, other_weight, farm_count) in zip(
        np.broadcast_to(shares, 64), compute_expected_shares(table), strict=True
    ):
        assert [item for item in row["heaviest"][["weight", "farm"]].tolist() if item[0]] == heaviest
        assert row["other_weight"] == other_weight
        assert row["farm_count"] == farm_count
