"""Each rule fails on a history with two models that breaks it."""

import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from joulefed.protocol import messages
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.settings import ModelLayout, RoundSettings
from tests.faults.checker import check_history
from tests.faults.checker.evidence import Evidence
from tests.faults.checker.shares import check_job_shares
from tests.faults.history import (
    AddedModel,
    DeviceSensor,
    Exchange,
    History,
    ModelLimit,
    ModelPart,
    RoundOutcome,
)
from tests.faults.test_checker import (
    BATCH,
    CHECK_IN,
    FETCH,
    JOB,
    MARKER,
    STANDBY,
    VERSION_1,
    add_acceptance,
    add_check_in,
    add_exchange,
    add_idle_sensors,
    create_status,
)
from tests.faults.test_offer_rules import OFFER


@pytest.fixture
def history():
    """Round 1 publishes model 1 from one offload, and abandons model 0."""
    history = History(RoundSettings(quorum=1, precision_bits=32), ModelLayout(2, 2), 1.0, replica_count=3)
    declaration = messages.Declare(1, 1, messages.GatewayProfile(1, 1, 1.0))
    add_exchange(history, declaration, messages.Declared(create_status(0, RoundPhase.PUBLISHED)))
    add_check_in(history, 1, JOB)
    change_job(history, model_id=1)
    add_acceptance(history, model_id=1)
    add_exchange(history, replace(FETCH, model_id=1), messages.ModelBlocks(1, VERSION_1))
    parts = [ModelPart(0, RoundPhase.ABANDONED, 0, 1, 0), ModelPart(1, RoundPhase.PUBLISHED, 1, 1, 1)]
    history.rounds = [
        RoundOutcome(1, RoundPhase.PUBLISHED, 0, quorum=2, update_count=1, farm_count=1, models=parts),
        RoundOutcome(0, RoundPhase.PUBLISHED, 0, quorum=0, update_count=0),
    ]
    history.models = {0: bytes(16)}
    history.added_models = {1: AddedModel("frost", ModelLayout(1, 2), 1, {0: bytes(8), 1: VERSION_1})}
    history.sync_times_s = {"a": {MARKER: 20.5}, "b": {MARKER: 20.5}, "c": {}}
    return history


def change_job(history, **changes):
    exchange = history.exchanges[1]
    exchange.reply = replace(exchange.reply, job_terms=(replace(OFFER, **changes),))


def change_part(history, model_id, **changes):
    parts = history.rounds[0].models
    parts[model_id] = replace(parts[model_id], **changes)


def append_wrong_step(history):
    add_exchange(history, replace(FETCH, model_id=1, base_id=0), messages.ModelBlocks(1, VERSION_1, 11, 1))
    step = messages.Step(8, zstandard.compress(np.float32(0.5).tobytes() + bytes([1, 1])))
    request = replace(FETCH, other_models=(messages.StepRequest(1, 11),))
    reply = messages.ModelBlocks(0, bytes(16), other_models=(messages.ModelStep(1, 2, 22, (step,)),))
    add_exchange(history, request, reply)
    history.added_models[1].versions[2] = VERSION_1


BREACHES = [
    ("forward.changed_version", append_wrong_step),
    # The job of model 1 has left too little for one of model 0, and taken the gateway's only slot.
    ("budget.exceeded", lambda history: add_check_in(history, 2, JOB, age_s=40.0)),
    ("budget.capacity_exceeded", lambda history: add_check_in(history, 1, JOB, sensor_id="other")),
    ("budget.local_job_of_added_model", lambda history: change_job(history, model_id=1, mode=Mode.LOCAL)),
    ("saved.wrong_version", lambda history: history.added_models[1].versions.update({0: VERSION_1})),
    ("forward.wrong_model_version", lambda history: change_part(history, 0, version=1)),
    (
        "forward.stale_read",
        lambda history: add_exchange(history, replace(FETCH, model_id=1), messages.ModelBlocks(0, bytes(8))),
    ),
    ("whole.below_quorum", lambda history: change_part(history, 0, phase=RoundPhase.PUBLISHED, version=1)),
    (
        "whole.quorum_abandoned",
        lambda history: change_part(history, 1, phase=RoundPhase.ABANDONED, version=0),
    ),
    ("whole.undue_model", lambda history: change_part(history, 1, phase=None, version=0)),
    ("whole.wrong_model", lambda history: change_job(history, model_id=0)),
    ("whole.job_outside_trial", lambda history: history.model_limits.append(ModelLimit(1, ["other"], 0))),
]


@pytest.mark.parametrize("is_retired", [False, True])
def test_model_0_may_be_abandoned_beside_idle_sensors_only_at_its_retirement(history, is_retired):
    add_idle_sensors(history, 1)
    history.exchanges.append(replace(history.exchanges[-1], sent_at_s=1499.0, received_at_s=1499.1))
    history.model_limits = [ModelLimit(0, [], 1)] * is_retired
    assert [item.rule for item in check_history(history)] == ["liveness.abandoned"] * (not is_retired)


@pytest.mark.parametrize(("slot_count", "is_exceeded"), [(8, True), (7, False)])
def test_share_counts_towards_the_quorum_of_an_added_model(history, slot_count, is_exceeded):
    """One of three farms supplies the quorum of 12. Its share is 8, and with the margin 16 jobs suffice."""
    del history.exchanges[:]
    status = create_status(0, RoundPhase.PUBLISHED)

    def add_prompt_exchange(farm_id, request, reply, time_s):
        gateway_id = "gateway" if farm_id == "other" else farm_id
        history.exchanges.append(Exchange(farm_id, gateway_id, "a", request, time_s, reply, time_s + 0.1))

    for farm_id in ("farm", "other", "third"):
        profile = replace(messages.GatewayProfile(1, 1, 1.0), capacity=slot_count)
        declaration = messages.Declare(1, 1, profile, models=(messages.ModelDeclaration(1),))
        add_prompt_exchange(farm_id, messages.Connect(history.layout), messages.Connected(1, status), 0.0)
        add_prompt_exchange(farm_id, declaration, messages.Declared(status), 1.0)
    add_idle_sensors(history, 1, "other", sensor_count=12)
    members = [messages.Member(f"sensor-{number}", 2.0) for number in range(12)]
    request = messages.CheckIns(0, [replace(CHECK_IN, sensor_id=member.sensor_id) for member in members])
    for decision, time_s in ((STANDBY, 1020.0), (replace(JOB, gateway_id="farm"), 1501.0)):
        add_prompt_exchange("farm", request, messages.Decisions([decision] * 12, create_status(1)), time_s)
    batch = replace(BATCH, model_id=1, members=members)
    receipt = messages.Receipt(1, 1, compute_batch_digest(batch))
    add_prompt_exchange("farm", batch, messages.Accepted(receipt), 1510.0)
    history.rounds[0].farm_count = 3
    change_part(history, 1, quorum=12, update_count=12)
    assert len(list(check_job_shares(Evidence(history)))) == is_exceeded


@pytest.mark.parametrize(("update_value", "is_wrong"), [(0.005, False), (0.006, True)])
def test_batch_has_the_update_of_the_delivered_trainer(history, update_value, is_wrong):
    history.device_sensors["sensor"] = DeviceSensor([0], 0.5)
    history.added_models[1].delivered_update = update_value
    history.exchanges[2].request = replace(BATCH, model_id=1, sums=np.full(2, 0.01, "<f4").tobytes())
    assert ("saved.wrong_delivered_batch" in {item.rule for item in check_history(history)}) == is_wrong


def test_history_with_two_models_keeps_every_promise(history):
    assert check_history(history) == []


@pytest.mark.parametrize(("rule", "break_history"), BREACHES, ids=[rule for rule, _ in BREACHES])
def test_breach_is_reported(history, rule, break_history):
    break_history(history)
    assert rule in {violation.rule for violation in check_history(history)}
