"""Each rule about labels, uploads and uplinks fails on a small history of a real gateway that breaks it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.protocol import messages
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.protocol.settings import ModelLayout, RoundSettings
from tests.faults.checker import check_history
from tests.faults.checker.batches import encode_rounded_batch
from tests.faults.history import (
    LABEL_SCALE,
    DeviceJob,
    DeviceSensor,
    Exchange,
    History,
    StoredUplinks,
    Uplink,
)

LAYOUT = ModelLayout(1, 100)
PROFILE = messages.SensorProfile(2.0, 10.0, 1.0, 0.1, 0.0, 0.0, 20.0, 125_000, 4096)
CHECK_IN = messages.CheckIn("sensor", 1, 1, 3.5, 0.0, 0, {"gateway": 1e6}, True, PROFILE, 12_500)
JOB = messages.Decision(Mode.OFFLOAD, DecisionReason.FASTEST, "gateway", 0.1, 3.5, 0.0, 12_500)
STATUS = messages.RoundStatus(1, RoundPhase.OPEN, 0, 1, 0.0, 0.0, 0.0, 10.0, 1000.0)
UPLINK = Uplink("sensor", 1000, (0.5, 0.5))


def add_exchange(history, request, reply=None):
    time_s = 10.0 * len(history.exchanges)
    history.exchanges.append(Exchange("farm", "gateway", "a", request, time_s, reply, time_s + 1))


def add_job(history, round_id=1, **changes):
    reply = messages.Decisions([replace(JOB, **changes)], replace(STATUS, round_id=round_id))
    add_exchange(history, messages.CheckIns(0, [CHECK_IN]), reply)


def create_batch(flip_count):
    """Return a 4-bit batch in which the first `flip_count` of the true labels, all 0, are flipped."""
    offsets = np.where(np.arange(LAYOUT.block_size) < flip_count, 0.5, -0.5) / math.tanh(1)
    sums = (0.05 + LABEL_SCALE * offsets).astype("<f4").tobytes()
    batch = messages.Batch(1, 0, [messages.Member("sensor", 1.0)], bytes(4), np.float64(1).tobytes(), sums)
    return encode_rounded_batch(batch, LAYOUT, 4, marker=b"")


def set_flip_count(history, flip_count):
    history.exchanges[-1].request = create_batch(flip_count)


def hand_over_job(history, energy_j, **changes):
    history.device_sensors["sensor"].jobs.append(DeviceJob(100.0, 1, replace(JOB, **changes), energy_j))


@pytest.fixture
def history():
    history = History(RoundSettings(quorum=1), LAYOUT, 1.0, replica_count=3, models={0: bytes(400)})
    history.true_labels["plot"] = [0] * LAYOUT.block_size
    history.device_sensors["sensor"] = DeviceSensor([0], 0.05, plot_id="plot", uploads=[(1, 12_500)])
    history.uplinks = [(1.0, UPLINK._replace(time_s=1)), (3.0, UPLINK), (5.0, UPLINK._replace(time_s=5))]
    history.stored_uplinks["gateway"] = StoredUplinks(2.0, 4.0, [UPLINK])
    add_exchange(history, messages.Declare(1, 1, messages.GatewayProfile(1, 1, 1.0)))
    add_job(history)
    hand_over_job(history, energy_j=2.1)
    add_exchange(history, create_batch(12))
    return history


BREACHES = [
    ("farm.redrawn_label", lambda history: add_exchange(history, create_batch(13))),
    ("farm.wrong_flip_rate", lambda history: set_flip_count(history, 0)),
    ("farm.wrong_flip_rate", lambda history: set_flip_count(history, 50)),
    ("budget.upload_exceeded", lambda history: history.device_sensors["sensor"].uploads.append((1, 12_501))),
    ("budget.upload_exceeded", lambda history: history.device_sensors["sensor"].uploads.append((2, 8))),
    ("budget.low_estimate", lambda history: add_job(history, round_id=2, upload_limit_bytes=12_600)),
    ("budget.low_estimate", lambda history: add_job(history, round_id=2, upload_limit_bytes=0)),
    ("budget.second_job", lambda history: add_job(history, upload_limit_bytes=12_000)),
    ("budget.unassigned_job", lambda history: hand_over_job(history, 2.1, upload_limit_bytes=0)),
    ("budget.unaffordable_job", lambda history: hand_over_job(history, 2.09)),
    ("uplinks.lost", lambda history: history.stored_uplinks["gateway"].uplinks.clear()),
    ("uplinks.wrong_row", lambda history: history.stored_uplinks["gateway"].uplinks.append(UPLINK)),
    (
        "uplinks.wrong_row",
        lambda history: history.stored_uplinks["gateway"].uplinks.append(Uplink("sensor", 1, (0.5, 0.6))),
    ),
]


def test_correct_history_has_no_violation(history):
    assert check_history(history) == []


@pytest.mark.parametrize(("rule", "add_breach"), BREACHES)
def test_breach_is_reported(history, rule, add_breach):
    add_breach(history)
    assert {violation.rule for violation in check_history(history)} == {rule}
