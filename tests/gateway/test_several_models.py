"""A running gateway starts, trains and stops the models of the cluster's catalog."""

import asyncio
import math
import shutil
import sys

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from joulefed.deployment.gateway_checks import check_jobs, check_noise
from joulefed.gateway.backhaul import declarations
from joulefed.gateway.hooks import GatewayHooks
from joulefed.gateway.jobs import core_pool, job_pool
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.privacy_ledger import LedgerStore
from joulefed.learning.held_out import compute_validation_losses, find_held_out_rows, split_history
from joulefed.learning.labels import LabelKey, randomize_labels
from joulefed.learning.noise import MAX_BALANCE, SPENT_FRACTION
from joulefed.learning.series import Observations
from joulefed.protocol.codec import encode_message
from joulefed.protocol.cohorts import compute_farm_position
from joulefed.protocol.messages import (
    CheckIns,
    Cohort,
    Declare,
    FetchModel,
    ModelBlocks,
    ModelStep,
    StepRequest,
)
from joulefed.protocol.models import ModelFault, get_model_bit
from joulefed.protocol.outcomes import DecisionReason, LabelPolicy, Mode, RoundPhase
from joulefed.protocol.sensor_messages import (
    JobRefusedError,
    JobState,
    JobStatus,
    ReadingsUpload,
    compute_trainer_id,
)
from joulefed.protocol.training import Validation
from joulefed.sensor.requests import send_request
from tests.support.added_models import (
    LAYOUT,
    MODULE_NAME,
    allow_trainers,
    create_entry,
    find_declaration,
    import_kind,
    wait_until_trainable,
)
from tests.support.gateway_farm import (
    LABEL_KEY,
    MODEL,
    OBSERVATIONS,
    READINGS,
    START_S,
    create_readings,
    send_check_in,
    wait_for_final_state,
)
from tests.support.sealing import create_zero_bytes, needs_accountant
from tests.support.waiting import wait_until

HUMIDITY = create_entry(1, "humidity")
FROST = create_entry(2, "frost", label_kind="frost", promotion_number=1)


async def upload_readings(farm, sensor_id, model_id, round_id=1, is_relayed=True):
    farm.coordinator.assign_job(sensor_id, Mode.OFFLOAD, model_id=model_id)
    if is_relayed:
        assert (await send_check_in(farm, sensor_id, sequence=round_id)).decision.mode is Mode.OFFLOAD
    channel = farm.open_channel(sensor_id)
    await send_request(channel, ReadingsUpload(round_id, READINGS), JobStatus)
    return channel


async def run_offload(farm, sensor_id, model_id, round_id=1, is_relayed=True):
    return await wait_for_final_state(
        await upload_readings(farm, sensor_id, model_id, round_id, is_relayed), round_id
    )


def get_mean_update(farm, model_id):
    (batch,) = (item for item in farm.coordinator.accepted_batches if item.model_id == model_id)
    return np.frombuffer(batch.sums, "<f4").reshape(LAYOUT.block_count, -1) / batch.members[0].weight


def compute_labels(kind, epsilon):
    _, times_s, values = map(np.array, zip(*OBSERVATIONS, strict=True))
    history = split_history("farm", Observations(times_s, values))[0]
    return randomize_labels(history, "plot", LabelKey(LABEL_KEY).derive_secret(kind), epsilon, (0, 1)).values[
        :4
    ]


async def wait_for_fault(farm, model_id, fault):
    await wait_until(lambda: getattr(find_declaration(farm, model_id), "fault", None) is fault)


async def test_each_job_trains_its_model_on_its_channels_and_its_kind_of_label(farm, set_models):
    await farm.start_gateway(update_signal_ratio=math.inf, label_epsilons={"frost": 1.0})
    import_kind(farm, "frost", OBSERVATIONS)
    set_models(HUMIDITY, FROST)
    farm.coordinator.update_terms(2, version=7)
    for model_id in (1, 2):
        await wait_until_trainable(farm, model_id)
    for model_id, sensor_id in enumerate("abc"):
        assert await run_offload(farm, sensor_id, model_id) is JobState.SAVED
    assert [(item.model_id, item.base_version) for item in farm.coordinator.accepted_batches] == [
        (0, 0),
        (1, 0),
        (2, 7),
    ]
    mean_humidity = create_readings().values[:, 1].mean() / 100
    assert get_mean_update(farm, 1)[0, :2] == pytest.approx([1, mean_humidity])
    assert get_mean_update(farm, 1)[1, :4] == pytest.approx(compute_labels("default", 2.0))
    assert get_mean_update(farm, 2)[1, :4] == pytest.approx(compute_labels("frost", 1.0))
    assert MODULE_NAME not in sys.modules


async def test_job_that_came_through_a_sibling_gets_its_model_from_the_coordinator(farm, set_models):
    await farm.start_gateway()
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    assert await run_offload(farm, "a", 1, is_relayed=False) is JobState.SAVED
    assert await run_offload(farm, "b", 0, is_relayed=False) is JobState.SAVED
    assert await run_offload(farm, "c", 5, is_relayed=False) is JobState.NOT_ASSIGNED
    await wait_until(lambda: [job.sensor_id for job in farm.coordinator.list_lost_jobs()] == ["c"])


async def test_upload_during_a_restart_waits_for_the_trainer(farm, set_models):
    await farm.start_gateway()
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    await farm.stop_device()
    await farm.start_gateway()
    assert await run_offload(farm, "a", 1, is_relayed=False) is JobState.SAVED


async def test_gateway_with_only_the_default_model_asks_for_no_job(farm):
    await farm.start_gateway()
    assert await run_offload(farm, "a", 0, is_relayed=False) is JobState.SAVED
    assert not any(item.queried_sensor_ids for item in farm.coordinator.list_requests(CheckIns))


async def test_models_share_the_capacity(farm, set_models):
    await farm.start_gateway(capacity=1)
    set_models(create_entry(1, "hanging", "HangingTrainer"))
    await wait_until_trainable(farm, 1)
    await upload_readings(farm, "a", 1)
    with pytest.raises(JobRefusedError, match="capacity=1"):
        await upload_readings(farm, "b", 0)


async def test_hanging_model_without_overdue_slots_leaves_the_core_to_the_others(
    farm, set_models, monkeypatch
):
    monkeypatch.setattr(core_pool, "MAX_OVERDUE_JOB_COUNT", 0)
    monkeypatch.setattr(job_pool, "MIN_OVERDUE_S", 0.05)
    await farm.start_gateway(core_count=1, job_cpu_s=0.0)
    set_models(create_entry(1, "hanging", "HangingTrainer"))
    await wait_until_trainable(farm, 1)
    for sensor_id in "ab":
        await upload_readings(farm, sensor_id, 1)
    assert await run_offload(farm, "c", 0) is JobState.SAVED


async def test_model_with_long_jobs_leaves_the_core_to_a_faster_one(farm, set_models, monkeypatch):
    monkeypatch.setattr(job_pool, "MIN_OVERDUE_S", 0.05)
    gateway = await farm.start_gateway(core_count=1, job_cpu_s=0.0)
    set_models(create_entry(1, "slow", "HangingTrainer"))
    await wait_until_trainable(farm, 1)
    gateway.models.added[1].jobs.job_times_s.append(3600.0)
    for sensor_id in "ab":
        await upload_readings(farm, sensor_id, 1)
    assert await run_offload(farm, "c", 0) is JobState.SAVED


async def test_measured_job_time_is_declared_after_the_round(farm, set_models):
    class SlowHooks(GatewayHooks):
        async def occupy_core(self, round_id, sensor_id):
            await asyncio.sleep(0.1)

    gateway = await farm.start_gateway(hooks=SlowHooks(), time_scale=20.0, job_cpu_s=0.5)
    farm.coordinator.update_status(deadline_after_s=1e5)
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    assert await run_offload(farm, "a", 1) is JobState.SAVED
    assert find_declaration(farm, 1).job_cpu_s == 0
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED, next_round_after_s=1.0)
    await wait_until(lambda: find_declaration(farm, 1).job_cpu_s)
    assert gateway._service.rounds.core.job_times_s[1] == find_declaration(farm, 1).job_cpu_s > 1.5


async def test_model_whose_jobs_fail_is_suspended_and_tried_again(farm, set_models):
    await farm.start_gateway()
    set_models(create_entry(1, "raising", "RaisingTrainer"))
    await wait_until_trainable(farm, 1)
    for sensor_id in "abc":
        assert await run_offload(farm, sensor_id, 1) is JobState.INVALID_UPDATE
    await wait_for_fault(farm, 1, ModelFault.JOBS_FAILING)
    assert not any(b"secret" in encode_message(request) for request in farm.coordinator.requests)
    farm.coordinator.update_status(round_id=3)
    await wait_until_trainable(farm, 1)
    assert await run_offload(farm, "a", 1, round_id=3) is JobState.INVALID_UPDATE
    await wait_for_fault(farm, 1, ModelFault.JOBS_FAILING)


@pytest.mark.parametrize(
    ("trainer", "fault"),
    [
        ("os:abort", ModelFault.TRAINER_NOT_ALLOWED),
        (f"{MODULE_NAME}:np.zeros", ModelFault.TRAINER_NOT_ALLOWED),
        (f"../trainers/{MODULE_NAME}:HumidityTrainer", ModelFault.TRAINER_NOT_ALLOWED),
        (f"{MODULE_NAME}:create_crashing_trainer", ModelFault.TRAINER_FAILED_TO_LOAD),
        (f"{MODULE_NAME}:RainTrainer", ModelFault.MISSING_CHANNEL),
        (f"{MODULE_NAME}:PercentTrainer", ModelFault.OTHER_LABEL_RANGE),
    ],
)
async def test_model_that_cannot_run_has_a_fixed_reason_and_holds_up_no_other(
    farm, set_models, trainer, fault
):
    await farm.start_gateway()
    set_models(replace(HUMIDITY, trainer=trainer))
    await wait_for_fault(farm, 1, fault)
    assert find_declaration(farm, 1).label_policy is None
    assert await run_offload(farm, "a", 0) is JobState.SAVED


async def test_model_starts_once_the_farm_has_allowed_its_trainer_and_imported_its_labels(farm, set_models):
    shutil.rmtree(farm.directory / "gateway/trainers")
    gateway = await farm.start_gateway()
    set_models(FROST)
    await wait_until(lambda: check_jobs(gateway._config))
    assert "trainer_directory" in check_jobs(gateway._config)[0].fix
    allow_trainers(farm)
    await wait_until(lambda: find_declaration(farm, 2).label_policy is LabelPolicy.NO_OBSERVATIONS)
    await send_check_in(farm, "a")
    import_kind(farm, "frost", OBSERVATIONS)
    await wait_until_trainable(farm, 2)
    await send_check_in(farm, "b")
    check_ins = farm.coordinator.list_check_ins()
    assert [(item.has_labels, item.excluded_model_bits) for item in check_ins] == [
        (True, get_model_bit(2)),
        (True, 0),
    ]


async def test_sensor_with_another_layout_offloads_for_an_added_model_only(farm, set_models):
    await farm.start_gateway()
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    modes = {}
    for sensor_id, model_id, trainer in (("a", 1, MODEL.trainer), ("b", 0, MODEL.trainer), ("c", 1, "other")):
        farm.coordinator.assign_job(sensor_id, Mode.OFFLOAD, model_id=model_id)
        reply = await send_check_in(farm, sensor_id, layout=(1, 8), trainer_id=compute_trainer_id(trainer))
        modes[sensor_id] = reply.decision.reason
    assert modes == {
        "a": DecisionReason.FASTEST,
        "b": DecisionReason.NO_LABELS,
        "c": DecisionReason.LAYOUT_MISMATCH,
    }


async def test_retired_model_leaves_no_process_and_no_file(farm, set_models):
    await farm.start_gateway()
    children = set(psutil.Process().children())
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    directory = farm.directory / "gateway/models/humidity"
    await wait_until((directory / "model.bin").exists)
    assert set(psutil.Process().children()) - children
    set_models()
    await wait_until(lambda: not (find_declaration(farm, 1) or directory.exists()))
    await wait_until(lambda: not set(psutil.Process().children()) - children)


async def test_added_model_trains_after_the_default_one_is_retired(farm, set_models):
    await farm.start_gateway()
    set_models(replace(HUMIDITY, promotion_number=1), has_default=False)
    await wait_until_trainable(farm, 1)
    await farm.stop_device()
    farm.coordinator.requests.clear()
    await farm.start_gateway()
    assert await run_offload(farm, "a", 1, is_relayed=False) is JobState.SAVED
    assert {item.model_id for item in farm.coordinator.list_requests(FetchModel)} == {1}


async def test_farm_outside_a_trial_fetches_and_declares_nothing(farm, set_models):
    await farm.start_gateway()
    set_models(replace(HUMIDITY, is_selected=False), create_entry(3, "other"))
    await wait_until_trainable(farm, 3)
    assert find_declaration(farm, 1) is None
    assert {item.model_id for item in farm.coordinator.list_requests(FetchModel)} == {0, 3}


@pytest.mark.parametrize("is_small_trial", [False, True])
async def test_gateway_of_a_small_trial_takes_part_in_its_first_round(farm, set_models, is_small_trial):
    gateway = await farm.start_gateway()
    core = gateway._service.rounds.core
    await wait_until(lambda: core.view.status.round_id == 1)
    set_models(replace(HUMIDITY, is_small_trial=is_small_trial))
    await wait_until_trainable(farm, 1)
    cohort = Cohort(
        start=(compute_farm_position("farm") + 0.5) % 1, fraction=0.1, first_join_lead_s=2, last_join_lead_s=1
    )
    farm.coordinator.update_status(round_id=2, cohort=cohort)
    await wait_until(lambda: core.view.status.round_id == 2)
    assert core.is_taking_part(gateway._service.clock.get_time()) is is_small_trial


async def test_batches_of_all_models_spend_one_budget(farm, set_models):
    await farm.start_gateway()
    set_models(HUMIDITY, create_entry(3, "other"))
    for model_id, sensor_id in ((1, "a"), (3, "b"), (0, "c")):
        if model_id:
            await wait_until_trainable(farm, model_id)
        assert await run_offload(farm, sensor_id, model_id) is JobState.SAVED
    assert [item.noise_std > 0 for item in farm.coordinator.accepted_batches] == [True, True, False]
    balance = LedgerStore(farm.directory / "gateway", lambda: 0).ledger.budget.balance
    assert balance == pytest.approx(MAX_BALANCE * (1 - SPENT_FRACTION) ** 2, abs=1e-3)


async def test_results_of_all_models_share_their_declarations(farm, set_models, monkeypatch):
    monkeypatch.setattr(declarations, "MAX_GATHERING_S", 0.05)
    gateway = await farm.start_gateway()
    set_models(HUMIDITY, create_entry(3, "other"))
    for model_id in (1, 3):
        await wait_until_trainable(farm, model_id)
    await wait_until(lambda: find_declaration(farm, 1).validation and find_declaration(farm, 3).validation)
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED)
    await wait_until(lambda: gateway._service.rounds.get_idle_time())
    models = [runner.declared for runner in gateway.models.added.values()]
    for model in models:  # The gateway's own scoring would replace the test's results.
        monkeypatch.setattr(model, "set_validation", lambda _: None)
    declarer = gateway._service.declarer
    await wait_until(lambda: declarer._timer is None and not declarer._is_due.is_set())
    for model in models:
        type(model).set_validation(model, Validation(7))
        assert not declarer._is_due.is_set()
    await wait_until(lambda: find_declaration(farm, 3).validation == Validation(7))
    counts = [
        sum(item.validation == Validation(7) for item in request.models)
        for request in farm.coordinator.list_requests(Declare)
    ]
    assert 1 not in counts


async def test_one_held_fetch_brings_the_step_of_every_model(farm, set_models):
    gateway = await farm.start_gateway()
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    coordinator = farm.coordinator
    coordinator.requests.clear()
    coordinator.set_outage(blocked_types=FetchModel)
    coordinator.repair = {"batch_gap_s": 1.0}
    await send_check_in(farm)
    await wait_until(lambda: coordinator.list_requests(FetchModel))
    coordinator.update_terms(1, version=1)
    coordinator.update_status(phase=RoundPhase.PUBLISHED)
    runner = gateway.models.added[1]
    await wait_until(lambda: runner.view.min_version == 1)
    step = ModelStep(1, 1, 2, ())
    coordinator.scripted_replies[FetchModel] = ModelBlocks(0, b"", 1, 4, other_models=(step,))
    coordinator.set_outage()
    await wait_until(lambda: runner.cache.model.version == 1)
    (request,) = coordinator.list_requests(FetchModel)
    assert request.other_models == (StepRequest(1, 1),)


async def test_candidate_is_compared_with_the_built_in_model_on_the_same_held_out_labels(farm, set_models):
    history = Observations(START_S + 86400 * np.arange(8, 63), np.ones(55, np.float32))
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", *row) for row in zip(*history, strict=True))
    gateway = await farm.start_gateway(update_signal_ratio=math.inf)
    gateway.readings.import_readings({"a": create_readings(24 * 64)})
    set_models(HUMIDITY)
    farm.coordinator.update_terms(1, version=768)
    await wait_until(lambda: getattr(find_declaration(farm, 1), "comparison", None))
    labels = gateway.farm.observations["plot"]
    values = labels.values[find_held_out_rows("farm", labels.times_s)]
    predictions = {0: np.full(len(values), 0.5), 768: np.full(len(values), 0.75)}
    losses = compute_validation_losses(predictions, values, (0, 1))
    comparison = find_declaration(farm, 1).comparison
    assert (comparison.version, comparison.serving_model_id, comparison.label_count) == (768, 0, len(values))
    assert (comparison.loss, comparison.serving_loss) == pytest.approx((losses[768], losses[0]), rel=1e-4)
    set_models(replace(HUMIDITY, promotion_number=1), default_promotion=None)
    await wait_until(lambda: find_declaration(farm, 1).comparison is None)


async def test_noised_comparison_spends_the_budget_of_the_validations_and_skips_versions(farm, set_models):
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", START_S + 86400 * day, 1.0) for day in range(8, 63))
    gateway = await farm.start_gateway()
    gateway.readings.import_readings({"a": create_readings(24 * 64)})
    set_models(HUMIDITY)
    await wait_until(lambda: getattr(find_declaration(farm, 1), "comparison", None))
    runner = gateway.models.added[1]
    noise = runner.validator.series.noise
    noise.random_bytes = create_zero_bytes
    farm.coordinator.update_terms(1, version=768)  # It is better by more than 0.1.
    await wait_until(lambda: getattr(find_declaration(farm, 1).comparison, "version", 0) == 768)
    comparison = find_declaration(farm, 1).comparison
    assert -0.02 < comparison.loss - comparison.serving_loss < -0.005
    assert noise.ledger is gateway._service.delivery.sealer.store

    for version in (769, 770):
        farm.coordinator.update_terms(1, version=version)
        await wait_until(lambda: runner.cache.model.version == version)  # noqa: B023
        await wait_until(lambda: version in runner.validator.series._scores)  # noqa: B023
    await wait_until(lambda: getattr(find_declaration(farm, 1).comparison, "version", 0) == 770)
    declared = (model for item in farm.coordinator.list_requests(Declare) for model in item.models)
    assert 769 not in {model.comparison.version for model in declared if model.comparison}


@needs_accountant
async def test_formal_budget_stops_an_added_model_but_not_the_built_in_one(farm, set_models):
    gateway = await farm.start_gateway(update_epsilon=1.0, update_batch_count=1)
    set_models(HUMIDITY)
    await wait_until_trainable(farm, 1)
    assert "built-in model's batches get no noise" in str(check_noise(gateway._config))
    assert await run_offload(farm, "a", 1) is JobState.SAVED
    await wait_until(lambda: find_declaration(farm, 1).label_policy is LabelPolicy.BUDGET_SPENT)
    assert await run_offload(farm, "b", 0) is JobState.SAVED
    assert [bool(batch.noise_std) for batch in farm.coordinator.accepted_batches] == [True, False]
    assert farm.coordinator.list_requests(Declare)[-1].label_policy is LabelPolicy.RANDOMIZED
