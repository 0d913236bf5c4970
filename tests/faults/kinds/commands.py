"""Each operator command, confirmed by another replica while an owner is stalled.

The owner then continues from a view that predates the command, with requests that were sent after it.
These requests must be new work, because a replay changes nothing even if it is served. And the fleet must
often be silent, because any other commit refreshes the owner's view first.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from joulefed.errors import InputError, JoulefedError
from joulefed.protocol import endpoints
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import CheckIns, Decisions
from joulefed.protocol.operator import Parameters
from joulefed.protocol.outcomes import DecisionReason, RoundPhase
from tests.faults.harness import Harness, record_outcomes, retry_until_available
from tests.faults.history import Pause, RaisedReserve
from tests.faults.injection.network import OPERATOR_GROUP, Flow, Rule, Service
from tests.faults.kinds.access import keep_quarantined, replay_with_second_certificate
from tests.faults.kinds.fault import Fault
from tests.faults.workload.lying_farm import InventedSensor

_MAX_STALL_S = 8.0  # A command may wait for the owner.
_REQUEST_WINDOW_S = 0.35  # After the command has returned. Each gateway sends something in this time.
_SETTLING_S = 0.3  # For the commits in flight.
_SILENCE_PROBABILITY = 0.75
_PROBE_COUNT = 8


class ProbeSensors:
    """Fast, cheap sensors of one gateway, which check in only when a fault says so."""

    def __init__(self, fault: Fault) -> None:
        history, self._context = fault.harness.history, fault.harness.fleet.context
        self.farm_id = fault.generator.choice(fault.harness.fleet.farm_ids)
        gateway_id = history.find_gateway(self.farm_id)
        self.gateway = self._context.gateways[gateway_id]
        prefix = f"probe-{len(history.measurements)}"
        self._sensors = [
            InventedSensor(f"{prefix}-{number}", [gateway_id], fault.generator, history)
            for number in range(_PROBE_COUNT)
        ]

    def send_check_ins(self, energy_j: float) -> asyncio.Task[Decisions]:
        check_ins = [
            sensor.report_energy(energy_j, self._context.clock.get_time()) for sensor in self._sensors
        ]
        return self._context.start_task(self.gateway.client.inner.send_request(CheckIns(0, check_ins)))

    async def obtain_jobs(self) -> tuple[int, int, list[str]]:
        """Check in until some have a job of model 0. Return its round, its base version and their ids."""
        while True:
            reply = await self.send_check_ins(9.0)
            jobs = reply.job_terms if isinstance(reply, Decisions) else ()
            if sensor_ids := [job.sensor_id for job in jobs if job.model_id == 0]:
                return reply.status.round_id, reply.status.version, sensor_ids
            await asyncio.sleep(0.1)


async def revoke_during_stall(fault: Fault) -> None:
    """The revoked certificate sends the probes' updates. The gateway's own then sends other ones."""
    probes, context = ProbeSensors(fault), fault.harness.fleet.context
    async with replay_with_second_certificate(fault, probes.farm_id) as second:
        jobs = await probes.obtain_jobs()
        second.is_replaying = False
        async with _stall_owner(fault, probes.farm_id):
            await second.revoke_certificate()
            batch = context.batches.create_batch(*jobs)
            attempt = context.start_task(second.client.send_attempt(fault.target.name, batch))
            second.is_replaying = True
        await attempt
        await probes.gateway.client.send_request(context.batches.create_batch(*jobs))


async def quarantine_during_stall(fault: Fault) -> None:
    """The probes check in after the quarantine and the release. Before, they were too empty for a job."""
    harness, probes = fault.harness, ProbeSensors(fault)
    async with harness.restore_lock, contextlib.AsyncExitStack() as stack:
        await probes.send_check_ins(0.0)
        await harness.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
        await harness.wait_for_status(RoundPhase.OPEN)
        async with _stall_owner(fault, probes.farm_id):
            await stack.enter_async_context(keep_quarantined(harness, probes.farm_id, force=True))
            answer = probes.send_check_ins(9.0)
        await answer
        async with _stall_owner(fault, probes.farm_id):
            await stack.aclose()
            answer = probes.send_check_ins(9.0)
        if (
            isinstance(reply := await answer, Decisions)
            and reply.decisions[0].reason == DecisionReason.QUARANTINED
        ):
            raise JoulefedError(f"{probes.farm_id} is quarantined after its release")


async def pause_during_stall(fault: Fault) -> None:
    """The next round falls due while the leader is stalled."""
    harness, operator = fault.harness, fault.harness.operator
    async with harness.operator_lock, contextlib.AsyncExitStack() as stack:
        await retry_until_available(operator.pause)
        await retry_until_available(lambda: operator.resume(open_after_s=harness.history.time_scale))
        async with _stall_owner(fault):
            await stack.enter_async_context(keep_rounds_paused(harness))
            await asyncio.sleep(1.0)
        await asyncio.sleep(1.0)
        async with _stall_owner(fault):
            await stack.aclose()


async def change_settings_during_stall(fault: Fault) -> None:
    async with fault.harness.restore_lock, contextlib.AsyncExitStack() as stack:
        async with _stall_owner(fault):
            await stack.enter_async_context(keep_reserve_raised(fault.harness))
        await fault.wait_for_progress()


async def roll_back_during_stall(fault: Fault) -> None:
    harness, operator = fault.harness, fault.harness.operator
    async with harness.operator_lock:
        version = (await retry_until_available(operator.pause)).model_version
        async with _stall_owner(fault):
            await request_rollback(harness, version)
            await retry_until_available(lambda: operator.resume(open_after_s=0.0))


async def prune_during_stall(fault: Fault) -> None:
    """No replica serves a pruned version, and the checker still needs every later one."""
    harness, operator = fault.harness, fault.harness.operator
    async with harness.restore_lock, harness.operator_lock:
        version = await prepare_pruning(harness)
        async with _stall_owner(fault):
            await retry_until_available(lambda: operator.prune_models(version))
        with (
            contextlib.suppress(InputError),
            _hide_replicas(fault, {item.name for item in fault.shuffle_peers()}),
        ):
            await retry_until_available(lambda: operator.fetch_model(version - 1))
            raise JoulefedError(f"{fault.target.name} served the pruned version {version - 1}")


async def prepare_pruning(harness: Harness) -> int:
    """Record every version, and return the newest. The caller holds `restore_lock` and `operator_lock`."""
    history = harness.history
    await retry_until_available(lambda: record_outcomes(harness.operator, history))
    history.oldest_version = max(history.models)
    harness.backup_directories.clear()
    return history.oldest_version


async def request_rollback(harness: Harness, version: int) -> None:
    harness.history.requested_rollbacks.append(version)
    with contextlib.suppress(JoulefedError):
        await harness.operator.roll_back_model(version)
        harness.history.confirmed_rollbacks.append(version)


@contextlib.asynccontextmanager
async def keep_rounds_paused(harness: Harness) -> AsyncIterator[None]:
    """The caller holds `operator_lock`."""
    status = await retry_until_available(
        lambda: harness.operator.call_endpoint(endpoints.PAUSE, Parameters())
    )
    harness.history.pauses.append(pause := Pause(status.round_id))
    yield
    pause.end_s = time.monotonic()
    await retry_until_available(lambda: harness.operator.resume(open_after_s=0.0))


@contextlib.asynccontextmanager
async def keep_reserve_raised(harness: Harness) -> AsyncIterator[None]:
    """The caller holds `restore_lock`."""
    history, reserve_j = harness.history, harness.history.settings.reserve_j
    with history.exclude_farm(None):
        status = await retry_until_available(
            lambda: harness.operator.update_settings({"reserve_j": reserve_j + 1})
        )
        history.raised_reserves.append(change := RaisedReserve(reserve_j + 1, status.round_id))
        yield
        change.end_s = time.monotonic()
        await retry_until_available(lambda: harness.operator.update_settings({"reserve_j": reserve_j}))


@contextlib.asynccontextmanager
async def _stall_owner(fault: Fault, farm_id: str = "") -> AsyncIterator[None]:
    """Stall the owner of `farm_id`, or else the leader, and keep the operator away from it."""
    harness = fault.harness
    partition = compute_partition(farm_id, harness.operator.membership.partition_count) if farm_id else 0
    fault.target = owner = harness.find_owner(partition)

    def is_metadata_reply(flow: Flow) -> bool:
        return flow.service == Service.ETCD_CLIENT and flow.receiver == owner.name and flow.is_reply

    stalls = {
        "blocked event loops": owner.keep_loops_blocked,
        "paused workers": owner.keep_workers_paused,
        "held metadata replies": lambda: harness.network.apply_rule(Rule(is_metadata_reply)),
    }
    name = fault.generator.choice(list(stalls))
    is_silent = fault.generator.random() < _SILENCE_PROBABILITY
    harness.log_event(f"{owner.name} has {name}, and {is_silent=}")
    with contextlib.ExitStack() as stack:
        if is_silent:
            stack.enter_context(harness.history.exclude_farm(None))
            for gateway in harness.fleet.context.gateways.values():
                stack.enter_context(gateway.client.keep_suspended())
            await asyncio.sleep(_SETTLING_S)
        stack.enter_context(stalls[name]())
        stack.enter_context(_hide_replicas(fault, {owner.name}))
        stack.callback(asyncio.get_running_loop().call_later(_MAX_STALL_S, stack.close).cancel)
        yield
        await asyncio.sleep(_REQUEST_WINDOW_S)


def _hide_replicas(fault: Fault, names: set[str]) -> contextlib.AbstractContextManager:
    """Reset the operator's connections. Its client otherwise stays with the replica that last answered."""
    rule = Rule(lambda flow: flow.group == OPERATOR_GROUP and flow.receiver in names, 0.0, resets=True)
    return fault.harness.network.apply_rule(rule)


FAULT_KINDS = REPLICATED_KINDS = (
    revoke_during_stall,
    quarantine_during_stall,
    pause_during_stall,
    change_settings_during_stall,
    roll_back_during_stall,
    prune_during_stall,
)
