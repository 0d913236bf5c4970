"""Runs one fault schedule and checks its history."""

import asyncio
import contextlib
import random
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Sequence
from pathlib import Path

import msgspec

from joulefed.audit.auditor import audit_cluster
from joulefed.errors import JoulefedError
from joulefed.protocol.messages import Accepted, Admission, CheckIns, Decisions, ModelBlocks, Refused
from joulefed.protocol.outcomes import RoundPhase, UploadAction
from tests.faults.checker import check_history
from tests.faults.checker.evidence import Violation
from tests.faults.harness import Harness, open_harness
from tests.faults.history import History, load_history, save_history
from tests.faults.kinds import CLUSTER_KINDS, FAULT_KINDS, GROUP_KINDS, MEMBER_KINDS, OUTAGE_KINDS
from tests.faults.kinds.fault import Fault
from tests.faults.schedules import Schedule
from tests.faults.triggers import wait_for_trigger
from tests.faults.workload.model_changes import ModelOperator

# A stage that takes longer has stalled. This is no performance limit: CI shares two cores.
STAGE_TIMEOUT_S = 120.0
_DIAGNOSIS_TIMEOUT_S = 45.0


class Result(msgspec.Struct):
    seed: int
    violations: list[Violation] = []
    errors: list[str] = []  # Stalls, replies that a client cannot use, and findings of `joulefed audit`.
    counts: dict[str, int] = {}
    recovery_s: float | None = None  # From the last healing until a new round has published.
    duration_s: float = 0.0
    client_lag_s: float = 0.0  # The mean delay of the clients' event loop, which shows an overloaded machine.

    @property
    def has_passed(self) -> bool:
        return not self.violations and not self.errors

    def format_report(self) -> str:
        """Return the outcome, the first violation of each rule, and the first errors."""
        outcome = f"seed {self.seed} {'passed' if self.has_passed else 'FAILED'} in {self.duration_s:.0f} s"
        outcome += f" (client lag {1000 * self.client_lag_s:.0f} ms)"
        counts = Counter(violation.rule for violation in self.violations)
        examples = [
            f"{rule} ({counts[rule]}): {detail}" for rule, detail in dict(self.violations[::-1]).items()
        ]
        return "\n  ".join([outcome, *examples, *list(dict.fromkeys(self.errors))[:5]])


class StageError(Exception):
    """A stage of the schedule did not complete."""


async def run_schedule(schedule: Schedule, directory: Path) -> Result:
    """Leave the logs and `history.msgpack` in `directory`."""
    result = Result(schedule.setup.seed, counts=Counter())
    started_at_s, lags_s = time.monotonic(), [0.0]
    async with open_harness(directory, schedule.setup) as harness:
        harness.fleet.context.start_task(record_client_lags(lags_s))
        try:
            await run_stage(harness, "start", publish_first_round(harness, schedule.setup.device_transports))
            model_operator = ModelOperator(harness, schedule.setup.seed)
            if schedule.setup.adds_models:
                await run_stage(harness, "add models", model_operator.start(schedule.setup.changes_models))
            if schedule.setup.delivers_trainers:
                model_operator.start_deliveries()
            await _inject_faults(harness, schedule)
            await run_stage(harness, "finish the model changes", model_operator.stop())
            healed_at_s = time.monotonic()
            harness.opens_rounds_early = not schedule.recovers_without_operator
            await run_stage(harness, "publish after healing", harness.wait_for_new_versions())
            result.recovery_s = time.monotonic() - healed_at_s
            await run_stage(harness, "rejoin after healing", harness.wait_until_ready(*harness.replicas))
            await run_stage(harness, "check in after healing", harness.device_farm.wait_for_check_ins())
            await run_stage(harness, "serve after healing", harness.fleet.wait_for_decisions())
            await run_stage(harness, "store uplinks", harness.device_farm.record_stored_uplinks())
            await run_stage(harness, "read outcomes", harness.complete_history())
            report = await run_stage(harness, "audit", audit_cluster(harness.cluster.client_config))
            result.errors += [f"audit: {violation}" for violation in report.violations]
            result.counts["versions.without_payloads"] = report.skipped_count
        except StageError as error:
            result.errors.append(str(error))
            if harness.fleet.context.tasks:  # The fleet still runs.
                with contextlib.suppress(StageError):  # The outcomes often explain the stall.
                    await run_stage(
                        harness, "read outcomes", harness.complete_history(), _DIAGNOSIS_TIMEOUT_S
                    )
        result.errors += [f"client: {error!r}" for error in harness.fleet.context.errors]
        harness.log_event("stage: stop")
    save_history(directory / "history.msgpack", harness.history)
    result.violations = check_history(load_history(directory / "history.msgpack"))
    result.counts += harness.counts
    for replica in harness.machines.values():
        result.counts += replica.read_counters()
    result.counts["schedules.with_staged_batches"] = int("batches.committed_staged" in result.counts)
    result.counts = dict(result.counts + count_outcomes(harness.history))
    result.duration_s = time.monotonic() - started_at_s
    result.client_lag_s = statistics.mean(lags_s)
    return result


async def record_client_lags(lags_s: list[float]) -> None:
    """All gateways share this process, so its event loop's lag is part of every measured time."""
    while True:
        due_s = time.monotonic() + 0.05
        await asyncio.sleep(0.05)
        lags_s.append(time.monotonic() - due_s)


async def run_stage(harness: Harness, name: str, stage: Awaitable, timeout_s: float = STAGE_TIMEOUT_S):
    harness.log_event(f"stage: {name}")
    try:
        return await asyncio.wait_for(stage, timeout_s)
    except (TimeoutError, JoulefedError) as error:
        raise StageError(f"{name}: {error!r}") from error


def count_outcomes(history: History) -> Counter:
    counts = Counter(f"rounds.{outcome.phase}" for outcome in history.rounds if outcome.round_id)
    counts.update(
        f"added_models.{part.phase}"
        for outcome in history.rounds
        for part in outcome.models[1:]
        if part.phase
    )
    counts["rounds.updates_unavailable"] = sum(
        item.abandon_reason == "updates_unavailable" for item in history.rounds
    )
    counts["rollbacks.confirmed"] = len(history.confirmed_rollbacks)
    counts["requests.revoked"] = len(history.revoked_exchanges)
    farm_gateway_ids = defaultdict(set)
    for exchange in history.select_exchanges(CheckIns):
        farm_gateway_ids[exchange.farm_id].add(exchange.gateway_id)
    for exchange in history.exchanges:
        counts[f"replies.{type(exchange.reply).__name__ if exchange.reply else 'unknown'}"] += 1
        match exchange.reply:
            case Accepted():
                counts["updates.accepted"] += len(exchange.request.members)
                sender = (
                    "daemon" if exchange.request.members[0].sensor_id in history.device_sensors else "script"
                )
                counts[f"batches.{sender}_{exchange.request.precision_bits}_bits"] += 1
                counts[f"batches.{sender}_summed"] += len(exchange.request.members) > 1
            case ModelBlocks(steps=steps):
                counts["fetches.steps" if steps else "fetches.other"] += 1
                counts["fetches.with_other_models"] += bool(exchange.reply.other_models)
                counts["fetches.dithered"] += any(step.precision_bits == 1 for step in steps)
            case Admission(action=UploadAction.SEND):
                counts["uploads.admitted_before_sealing"] += not exchange.request.digest
            case Refused(refusals):
                counts.update(f"updates.{refusal.reason}" for refusal in refusals)
            case Decisions(decisions):
                counts["replies.with_batch_gap"] += exchange.reply.batch_gap_s > 0
                counts["offers.received"] += len(exchange.reply.offers)
                counts["offers.handed_over"] += len(exchange.request.hand_overs)
                if len(farm_gateway_ids[exchange.farm_id]) > 1:
                    counts["offers.handed_over_with_sibling"] += len(exchange.request.hand_overs)
                counts["offers.released"] += len(exchange.request.releases)
                counts.update(f"decisions.{decision.reason.name.lower()}" for decision in decisions)
    statuses = (getattr(exchange.reply, "status", None) for exchange in history.exchanges)
    counts["rounds.with_cohort"] = len({status.round_id for status in statuses if status and status.cohort})
    for sensor in history.device_sensors.values():
        jobs = {job.round_id: job.state for _, job in sensor.job_statuses if job.round_id}
        counts.update(f"device_jobs.{state.name.lower()}" for state in jobs.values())
        counts["faults.sensor_power_loss"] += sensor.power_loss_count
        counts["uploads.mqtt" if sensor.is_mqtt else "uploads.coap"] += len(sensor.uploads)
        limits = {(job.round_id, job.decision.upload_limit_bytes) for job in sensor.jobs}
        counts["uploads.at_limit"] += len(limits.intersection(sensor.uploads))
    for start_s, end_s, _ in history.stored_uplinks.values():
        counts["uplinks.checked"] += sum(start_s < sent_at_s < end_s for sent_at_s, _ in history.uplinks)
    return counts


async def publish_first_round(harness: Harness, device_transports: Sequence[str] = ()) -> None:
    await harness.start_rounds()
    if device_transports:
        await harness.device_farm.start(device_transports, lambda: harness.wait_for_status(RoundPhase.OPEN))
    await harness.wait_for_new_versions()
    for replica in harness.replicas.values():
        with replica.keep_paused():
            await asyncio.to_thread(replica.disk.save_copy)


async def _inject_faults(harness: Harness, schedule: Schedule) -> None:
    async def inject_fault(kind: str, fault: Fault) -> None:
        is_outage = kind in OUTAGE_KINDS or not fault.is_alone
        with harness.record_outage() if is_outage else contextlib.nullcontext():
            await FAULT_KINDS[kind](fault)
        harness.log_event(f"healed: {kind} on {fault.target.name}")

    tasks = []
    # A change of the members includes several faults, one after another.
    has_changes = any(step.kind in MEMBER_KINDS + GROUP_KINDS for step in schedule.steps)
    heal_timeout_s = STAGE_TIMEOUT_S * (2 if has_changes else 1)
    is_sequential = all(step.next_after_s is None for step in schedule.steps if step.kind in CLUSTER_KINDS)
    try:
        steps = [*schedule.staging_steps, *schedule.steps]
        # With negative indexes for `staging_steps`, the other steps' generators do not depend on them.
        for index, step in enumerate(steps, start=-len(schedule.staging_steps)):
            generator = random.Random(f"{schedule.setup.seed}/{index}")
            if step.kind in GROUP_KINDS:  # No other step overlaps these.
                await run_stage(
                    harness, f"rejoin before {step.kind}", harness.wait_until_ready(*harness.replicas)
                )
                is_alone = True
            else:
                is_alone = is_sequential and await harness.are_replicas_ready(*harness.replicas)
            replica = await wait_for_trigger(harness, step.trigger, generator)
            fault = Fault(harness, replica or harness.find_leader(), step.duration_s, generator, is_alone)
            if step.targets_peer:
                fault.target = next(iter(fault.shuffle_peers()), fault.target)
            trigger = step.trigger if replica else "outage"
            harness.counts.update((f"faults.{step.kind}", f"triggers.{trigger}"))
            harness.log_event(
                f"fault: {step.kind} on {fault.target.name} at {trigger}, {step.duration_s:.1f} s {is_alone=}"
            )
            tasks.append(asyncio.create_task(inject_fault(step.kind, fault)))
            if step.next_after_s is not None:
                await asyncio.sleep(step.next_after_s)
            elif index + 1 < len(schedule.steps):
                await run_stage(harness, f"heal {step.kind}", tasks[-1], heal_timeout_s)
                await run_stage(harness, f"publish after {step.kind}", harness.wait_for_new_versions())
        await run_stage(harness, "heal", asyncio.gather(*tasks), heal_timeout_s)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
