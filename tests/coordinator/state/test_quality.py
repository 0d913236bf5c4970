import math

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.quality import assess_quality, collect_figures
from joulefed.learning.block_sums import BlockSums
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import Accepted, Declare, LossSums, Scores
from joulefed.protocol.outcomes import LabelPolicy, Mode
from joulefed.protocol.quality import MAX_LISTED_OUTLIER_COUNT, Quality
from tests.coordinator.state.test_model_commands import add_model
from tests.support.memory_log import MemoryLog
from tests.support.messages import GATEWAY_PROFILE, build_check_ins, build_constant_batch


def get_sender(farm):
    return Identity(Role.GATEWAY, "g", f"farm{farm}", str(farm))


def build_sums(loss, count=48, untrained_loss=0.7):
    """Return the sums of `count` losses with a variance of 1."""
    return LossSums(count, count * loss, count * (loss**2 + 1), count * untrained_loss)


def create_log(all_sums):
    log = MemoryLog(quorum=max(len(all_sums), 1))
    for farm, sums in enumerate(all_sums):
        number, scores = log.connect_gateway(get_sender(farm)), sums and Scores(sums, sums)
        log.send_request(
            Declare(number, 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, scores), get_sender(farm)
        )
    return log


def assess_log(log):
    return assess_quality([collect_figures(log.partition, log.control, log.now_s)])


def list_outliers(log):
    return [(outlier.farm_id, outlier.cause) for outlier in assess_log(log).outliers]


def test_fleet_without_scores_has_no_loss():
    assert assess_log(create_log([])) == assess_log(create_log([None])) == Quality()


@pytest.mark.parametrize("total", [-MAX_QUANTITY, MAX_QUANTITY])
def test_one_gateway_cannot_set_the_loss_of_the_fleet(total):
    quality = assess_log(create_log([LossSums(48, total, total**2, total), *[build_sums(0.5)] * 39]))
    assert 0 < quality.loss < 1 and 0.2 < quality.untrained_loss < 1.2
    assert abs(quality.loss - 0.5) < 2 * quality.loss_standard_error


def test_negative_estimate_from_randomized_labels_becomes_0_with_its_error():
    quality = assess_log(create_log([LossSums(8, 8 * -0.4, 8 * 0.4**2, 8 * 0.7)]))
    assert (quality.loss, quality.loss_standard_error) == pytest.approx((0.0, 0.4))


def test_loss_is_the_mean_over_observations_with_the_larger_standard_error():
    equal = assess_log(create_log([build_sums(0.5, 50), build_sums(0.5, 51), None]))
    assert (equal.loss, equal.loss_standard_error, equal.untrained_loss) == pytest.approx((0.5, 0.1, 0.7))
    unequal = assess_log(create_log([build_sums(0.2, 900), build_sums(0.6, 300)]))
    assert (unequal.loss, unequal.loss_standard_error) == pytest.approx((0.3, 90 * math.sqrt(2) / 1200))


@pytest.mark.parametrize(
    ("suspect", "other_count", "is_named"),
    [
        (build_sums(1.5), 19, True),
        (build_sums(1.5), 0, True),  # Worse than the untrained model.
        (build_sums(1.5, untrained_loss=9), 19, True),  # Worse than twice the median.
        (build_sums(1.0), 19, False),
        (build_sums(9.0, count=15), 19, False),
        (LossSums(48, MAX_QUANTITY, 0, -MAX_QUANTITY), 19, True),
    ],
)
def test_farm_is_named_only_for_a_clearly_higher_loss(suspect, other_count, is_named):
    log = create_log([suspect, *map(build_sums, np.linspace(0.2, 0.7, other_count).tolist())])
    assert list_outliers(log) == [("farm0", "loss")] * is_named


def test_inverted_history_is_named_although_its_newest_observations_look_normal():
    log, scores = create_log([]), Scores(week=build_sums(1.3, 600), newest=build_sums(0.8))
    declaration = Declare(log.connect_gateway(), 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, scores)
    log.send_request(declaration)
    assert [outlier.value for outlier in assess_log(log).outliers] == [pytest.approx(1.3)]


def test_list_of_outliers_is_bounded_and_starts_with_the_worst():
    quality = assess_log(create_log([build_sums(2.0 + farm) for farm in range(30)]))
    assert (quality.outlier_count, len(quality.outliers)) == (30, MAX_LISTED_OUTLIER_COUNT)
    assert quality.outliers[0].farm_id == "farm29"


@pytest.mark.parametrize("changes", [{"quarantined_farm_ids": {"farm0"}}, {"revoked_serials": {"0"}}])
def test_excluded_farm_counts_nowhere(changes):
    log = create_log([build_sums(5.0), build_sums(0.5)])
    log.control = replace(log.control, **changes)
    assert (assess_log(log).loss, list_outliers(log)) == (0.5, [])


async def test_farm_with_far_larger_updates_is_named_although_it_reports_no_loss():
    values = [0.3, 0.01, -0.02, 0.03, -0.04, 0.02]
    log = create_log([None] * len(values))
    log.open_round()
    waiting = dict(enumerate(values))
    while waiting and log.now_s < 500:
        for farm in list(waiting):
            reply = log.send_request(build_check_ins(["a"], sequence=1), get_sender(farm))
            if reply.decisions[0].mode is not Mode.SIT_OUT:
                batch = build_constant_batch(1, 0, ["a"], waiting.pop(farm))
                assert isinstance(log.send_request(batch, get_sender(farm)), Accepted)
        log.now_s += 5.0
    await log.sum_updates()
    assert list_outliers(log) == [("farm0", "updates")]


def test_farm_with_far_larger_updates_of_an_added_model_is_named_with_it():
    values = [0.3, 0.01, -0.02, 0.03, -0.04, 0.02]
    log = create_log([None] * len(values))
    add_model(log, "frost")
    for farm, value in enumerate(values):
        log.send_request(build_check_ins(["a"]), get_sender(farm))
        sums = BlockSums(np.zeros(1, np.uint32), np.ones(1), np.full((1, 16), value, np.float32))
        log.partition.update_sizes.add_batch(1, farm, sums, 1)
    assert [(item.farm_id, item.model_name) for item in assess_log(log).outliers] == [("farm0", "frost")]
