import errno
import math
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from scipy import stats

from joulefed.errors import InputError
from joulefed.gateway.backhaul import sealing
from joulefed.gateway.backhaul.accountant import compute_max_rho
from joulefed.gateway.backhaul.sealing import BatchWithheldError, SealTerms
from joulefed.gateway.store import checked_files, privacy_ledger
from joulefed.learning.aggregation import Update, sum_updates
from joulefed.learning.block_sums import decode_block_sums
from joulefed.learning.noise import (
    DEFAULT_SIGNAL_RATIO,
    add_noise,
    compute_noise_std,
    count_days,
    draw_normals,
)
from joulefed.learning.tensors import get_table
from joulefed.learning.validation import find_batch_errors
from joulefed.protocol.messages import ModelTerms
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.settings import ModelLayout, ModelSettings, RoundSettings
from joulefed.protocol.tensors import Tensor, TensorKind
from tests.support.sealing import create_parts, create_sealer, create_zero_bytes, needs_accountant

MODEL = ModelSettings(trainer="custom:Trainer", parameter_count=2**15)
TABLE = get_table(MODEL.layout)
SMALL_TABLE = get_table(ModelLayout(1, 8))
NAMED_TABLE = get_table(
    ModelLayout(1, 12),
    (
        Tensor("weight", (2,), TensorKind.GRADIENT),
        Tensor("frozen", (2,), TensorKind.GRADIENT),
        Tensor("running_mean", (2,), TensorKind.MEAN),
        Tensor("count", (2,), TensorKind.COUNTER),
        Tensor("mask", (2,), TensorKind.CONSTANT),
    ),
)
DAY_S = 86400


def create_update(table, value=0.01, weight=32.0, blocks=None):
    blocks = table.all_blocks if blocks is None else np.array(blocks, np.uint32)
    return Update(blocks, np.full((len(blocks), table.layout.block_size), value, np.float32), weight)


def seal_update(sealer, update, table=SMALL_TABLE, round_id=1, day_count=32):
    terms = SealTerms(round_id, 0, 32, 10.0, table, ModelTerms())
    return sealer.seal_batch(create_parts([update], day_count), terms)


@pytest.fixture
def measure_ratio(monkeypatch):
    """Return a function that seals a large update, and returns its signal's norm in units of its noise."""
    monkeypatch.setattr(sealing, "os", SimpleNamespace(urandom=create_zero_bytes))
    monkeypatch.setattr(checked_files, "replace_file", lambda path, data: path.write_bytes(data))

    def seal_without_noise(sealer, **options):
        batch = seal_update(sealer, create_update(SMALL_TABLE, 3.0), **options)
        return np.linalg.norm(np.frombuffer(batch.sums, "<f4")) / 32 / batch.noise_std

    return seal_without_noise


def test_normals_are_standard_and_uncorrelated():
    normals = draw_normals(100_001, np.random.default_rng(1).bytes)
    assert stats.kstest(normals, "norm").pvalue > 0.01
    assert abs(np.corrcoef(normals[:50_000], normals[50_001:])[0, 1]) < 0.02


@pytest.mark.parametrize("precision_bits", [32, 8, 4, 1])
@pytest.mark.parametrize("second_blocks", [None, [0, 5]])
def test_batch_keeps_its_noise_and_is_valid(tmp_path, precision_bits, second_blocks):
    updates = [create_update(TABLE, weight=3.0), create_update(TABLE, blocks=second_blocks)]
    terms = SealTerms(1, 0, precision_bits, 0.2, TABLE, ModelTerms(quorum=1000))
    batch = create_sealer(tmp_path).seal_batch(create_parts(updates), terms)
    _, weights, sums = decode_block_sums(batch, MODEL.layout)
    assert 0.97 < (sums / np.sqrt(weights * 35)[:, None]).std() / batch.noise_std < 1.3
    assert not find_batch_errors([batch], MODEL, RoundSettings(quorum=1000, clip_norm=0.2))


def test_equal_state_gives_other_noise(tmp_path):
    first, second = (seal_update(create_sealer(tmp_path / name), create_update(SMALL_TABLE)) for name in "ab")
    assert not set(np.frombuffer(first.sums, "<f4")) & set(np.frombuffer(second.sums, "<f4"))


@pytest.mark.parametrize(
    "round_ids",
    [range(1, 673), [1] * 672, sorted([*range(1, 673)] * 3), [*range(1, 100), *range(600, 673)]],
    ids=["every_round", "resealed", "three_batches", "rest"],
)
def test_batches_of_672_rounds_stay_within_the_signal_ratio_across_restarts(
    tmp_path, measure_ratio, round_ids
):
    ratios = []
    for round_id in round_ids:
        sealer = create_sealer(tmp_path, lambda unix_time_s=1e9 + 900 * round_id: unix_time_s)
        ratios.append(measure_ratio(sealer, round_id=round_id))
    assert 0.8 * DEFAULT_SIGNAL_RATIO < np.linalg.norm(ratios) <= DEFAULT_SIGNAL_RATIO


def test_clock_that_is_behind_after_each_restart_does_not_refill_the_budget(tmp_path, measure_ratio):
    ratios = []
    for round_id in range(1, 673):
        error_s = 30 * DAY_S if round_id % 96 == 0 else 0
        sealer = create_sealer(tmp_path, lambda unix_time_s=1e9 + 900 * round_id - error_s: unix_time_s)
        ratios.append(measure_ratio(sealer, round_id=round_id))
    assert np.linalg.norm(ratios) <= DEFAULT_SIGNAL_RATIO


def test_restarts_with_an_unwritable_ledger_do_not_repeat_the_budget(tmp_path, measure_ratio, monkeypatch):
    def raise_disk_full(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(checked_files, "replace_file", raise_disk_full)
    ratios = []
    for first_round_id in range(1, 673, 96):
        sealer = create_sealer(tmp_path)
        ratios += [measure_ratio(sealer, round_id=first_round_id + index) for index in range(96)]
    assert 0 < np.linalg.norm(ratios) <= DEFAULT_SIGNAL_RATIO


def test_noise_shrinks_with_the_balance_to_a_floor(tmp_path):
    sealer = create_sealer(tmp_path)
    stds = []
    budget_flags = []
    for _ in range(50):
        stds.append(seal_update(sealer, create_update(SMALL_TABLE)).noise_std)
        budget_flags.append(sealer.store.has_batch_budget())
    assert stds[0] == stds[5] > stds[6] > stds[30] > stds[31] == stds[49] == pytest.approx(stds[0] / 5)
    assert budget_flags.index(False) == 31


def test_fewer_days_get_less_signal(tmp_path, measure_ratio):
    ratios = [measure_ratio(create_sealer(tmp_path / str(count)), day_count=count) for count in (1, 32)]
    assert ratios[0] < 0.7 * ratios[1]


def test_batch_carries_nothing_of_an_earlier_update(tmp_path, monkeypatch):
    monkeypatch.setattr(sealing, "os", SimpleNamespace(urandom=create_zero_bytes))
    sealer = create_sealer(tmp_path)
    seal_update(sealer, create_update(SMALL_TABLE, 1.0))
    batch = seal_update(sealer, create_update(SMALL_TABLE, 0.0), round_id=2)
    assert not np.frombuffer(batch.sums, "<f4").any()


def test_small_update_is_not_rescaled():
    block_sums = sum_updates([create_update(SMALL_TABLE, 1e-4)])
    noised = add_noise(block_sums, 32.0, SMALL_TABLE, 0.05, 0.3, random_bytes=create_zero_bytes)
    assert noised.sums == pytest.approx(block_sums.sums)


def test_version_noise_does_not_depend_on_the_division_into_batches():
    for member_counts in ([40], [10] * 4, [1, 9, 30]):
        stds = [count * compute_noise_std(MODEL.layout, count / 40, 0.002) for count in member_counts]
        assert np.linalg.norm(stds) / 40 == pytest.approx(0.002)


def test_default_noise_of_a_version_is_lower_with_few_batches():
    layout = ModelLayout(2048, 256)
    stds = [compute_noise_std(layout, 1 / count, None) / math.sqrt(count) for count in (10, 40, 80)]
    assert stds == pytest.approx([stds[1] / 2, stds[1], stds[1]])


def test_statistics_have_their_own_bound_and_other_buffers_carry_nothing():
    update = create_update(NAMED_TABLE, 2.0)
    update.delta[0, :4] = 1e-4
    noised = add_noise(sum_updates([update]), 32.0, NAMED_TABLE, 0.05, 1.0, random_bytes=create_zero_bytes)
    mean = noised.sums[0] / 32
    assert mean[:4] == pytest.approx(1e-4)
    assert np.linalg.norm(mean[4:6]) == pytest.approx(0.05 * math.sqrt(0.1))
    assert not mean[6:].any()


@needs_accountant
def test_tensor_gets_noise_from_its_first_change_on(tmp_path):
    def list_noised_values(changed_index, **settings):
        update = create_update(NAMED_TABLE, 0.0)
        update.delta[0, changed_index] = 0.01
        batch = seal_update(create_sealer(tmp_path, **settings), update, NAMED_TABLE)
        return np.flatnonzero(np.frombuffer(batch.sums, "<f4")).tolist()

    assert list_noised_values(0) == [0, 1]
    assert list_noised_values(4) == [0, 1, 4, 5]
    assert list_noised_values(0, update_epsilon=8.0) == [0, 1, 2, 3, 4, 5]


def test_weight_does_not_reveal_the_trainers_example_count(tmp_path):
    times_s = DAY_S * np.arange(20)
    update = create_update(SMALL_TABLE, weight=17.25)
    weighed, day_count = create_sealer(tmp_path).weigh_update(update, times_s, 1000.0)
    assert (weighed.weight, day_count) == (20.0, 18)
    weighed, _ = create_sealer(tmp_path, update_signal_ratio=math.inf).weigh_update(update, times_s, 1000.0)
    assert weighed.weight == 17.25


def test_day_count_is_a_lower_bound():
    times_s = np.array([0, 1, 2, DAY_S, 2 * DAY_S])
    assert [count_days(times_s, count) for count in (1, 3, 4, 5, 99)] == [1, 1, 2, 3, 3]
    assert count_days(times_s[:0]) == 0


@pytest.mark.parametrize("settings", [{"update_signal_ratio": math.inf}, {"model": ModelSettings()}])
def test_opted_out_farm_and_built_in_model_get_no_noise(tmp_path, settings):
    sealer = create_sealer(tmp_path, **settings)
    batch = seal_update(sealer, create_update(SMALL_TABLE, 0.25))
    assert (batch.noise_std, set(np.frombuffer(batch.sums, "<f4"))) == (0.0, {8.0})
    assert sealer.find_obstacle(np.array([0])) is None


@needs_accountant
def test_formal_budget_ends_training_across_restarts_and_holds(tmp_path, measure_ratio):
    settings = {"update_epsilon": 2.0, "update_batch_count": 5, "update_signal_ratio": math.inf}
    ratios = []
    for name in "ab":
        ratios += [
            measure_ratio(create_sealer(tmp_path / name, farm_gateway_count=2, **settings)) for _ in range(5)
        ]
        sealer = create_sealer(tmp_path / name, farm_gateway_count=2, **settings)
        assert sealer.find_obstacle(DAY_S * np.arange(9)) is LabelPolicy.BUDGET_SPENT
        with pytest.raises(BatchWithheldError):
            measure_ratio(sealer)
    # The exact delta of the composed Gaussian mechanisms, independently of the accountant.
    distance = 2 * np.linalg.norm(ratios)
    delta = stats.norm.cdf(distance / 2 - 2 / distance) - math.exp(2) * stats.norm.cdf(
        -distance / 2 - 2 / distance
    )
    assert 1e-7 < delta <= 1e-6


@needs_accountant
def test_damaged_ledger_counts_as_spent(tmp_path, measure_ratio):
    first_ratio = measure_ratio(create_sealer(tmp_path))
    path = tmp_path / privacy_ledger.FILE_NAME
    path.write_bytes(path.read_bytes()[:-1] + b"\x81")
    assert create_sealer(tmp_path, update_epsilon=8.0).is_spent
    assert measure_ratio(create_sealer(tmp_path)) < first_ratio / 20


@needs_accountant
def test_unwritable_ledger_stops_only_a_formal_budget(tmp_path):
    (tmp_path / "privacy-ledger.tmp").mkdir()
    assert seal_update(create_sealer(tmp_path), create_update(SMALL_TABLE)).noise_std > 0
    with pytest.raises(BatchWithheldError, match="cannot be written"):
        seal_update(create_sealer(tmp_path, update_epsilon=8.0), create_update(SMALL_TABLE))


def test_formal_budget_needs_the_accountant(monkeypatch):
    monkeypatch.setitem(sys.modules, "opendp.prelude", None)
    with pytest.raises(InputError, match=r"joulefed\[accountant\]"):
        compute_max_rho(3.5, 1e-6)
