"""Revocation, quarantine, and the restore of a backup that predates a revocation."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from msgspec.structs import replace

from joulefed.deployment.backup import write_backup
from joulefed.deployment.certificates import get_identity
from joulefed.deployment.revocation import revoke_serials
from joulefed.protocol.messages import Decisions, Rejected, Retry
from joulefed.protocol.outcomes import Mode
from joulefed.supervisor.certificate_files import load_certificates
from tests.faults.harness import Harness, record_outcomes, retry_until_available
from tests.faults.history import Exchange, Quarantine
from tests.faults.injection.network import Rule, Service
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.processes import kill_at_once, start_in_random_order
from tests.faults.workload.client import ProbingClient, Recorder

_REPLAY_INTERVAL_S = 0.3


async def revoke_certificate(fault: Fault) -> None:
    async with _replay_with_second_certificate(fault) as revoke:
        await revoke()
        await asyncio.sleep(1 + fault.duration_s)


async def revoke_behind_stale_replica(fault: Fault) -> None:
    """The target cannot read the revocation from etcd, but can forward requests to the owner."""
    rule = Rule(
        lambda flow: (
            flow.service == Service.ETCD_CLIENT and flow.receiver == fault.target.name and flow.is_reply
        )
    )
    async with _replay_with_second_certificate(fault) as revoke:
        revocation = asyncio.ensure_future(revoke())
        with fault.harness.network.apply_rule(rule):
            await asyncio.wait([revocation], timeout=10.0)
            await fault.sleep_for_duration()
        await revocation
        await asyncio.sleep(1.0)


async def restore_backup(fault: Fault) -> None:
    """Back up, revoke a certificate, lose every disk during a later round, and follow the guide's restore."""
    harness, history = fault.harness, fault.harness.history
    backup_directory = harness.cluster.directory / f"backup-{len(history.restored_at_s)}"
    async with harness.restore_lock, _replay_with_second_certificate(fault) as revoke:
        await retry_until_available(lambda: write_backup(harness.operator, backup_directory))
        await revoke()
        await fault.sleep_for_duration()
        async with harness.operator_lock:
            async with harness.disk_loss_lock:
                await harness.wait_until_ready(*harness.replicas)
                await retry_until_available(lambda: record_outcomes(harness.operator, history))
                async with fault.lock_all_replicas() as replicas:
                    kill_at_once(replicas)
                    history.restored_at_s.append(time.monotonic())
                    await asyncio.gather(
                        *(asyncio.to_thread(replica.restore_backup, backup_directory) for replica in replicas)
                    )
                    await start_in_random_order(fault, replicas)
                await harness.wait_until_ready(*harness.replicas)
            await asyncio.sleep(1.0)
            await _send_revocations(harness)
            await retry_until_available(lambda: harness.operator.resume(open_after_s=0.0))
        await fault.require_progress()


async def quarantine_farm(fault: Fault) -> None:
    """The other farms publish meanwhile, and the farm gets jobs again after its release."""
    harness, operator = fault.harness, fault.harness.operator
    farm_id = fault.generator.choice(harness.fleet.farm_ids)

    def is_decided(exchange: Exchange) -> bool:
        return exchange.farm_id == farm_id and isinstance(exchange.reply, Decisions)

    def has_job(exchange: Exchange) -> bool:
        return is_decided(exchange) and any(item.mode != Mode.SIT_OUT for item in exchange.reply.decisions)

    async with harness.restore_lock:
        # A restored cluster knows the farm only once one of its gateways has connected again.
        await harness.fleet.wait_for_exchange(is_decided)
        with harness.history.exclude_farm(farm_id):
            await retry_until_available(lambda: operator.quarantine_farm(farm_id))
            start_s = time.monotonic()
            status = await retry_until_available(lambda: operator.get_status(include_replicas=False))
            harness.history.quarantines.append(quarantine := Quarantine(farm_id, status.round_id, start_s))
            await fault.require_progress()
            quarantine.end_s = time.monotonic()
            await retry_until_available(lambda: operator.release_farm(farm_id))
    if fault.is_alone:
        await harness.fleet.wait_for_exchange(has_job)


async def _send_revocations(harness: Harness, *new_serials: str) -> None:
    cluster = harness.cluster
    await retry_until_available(lambda: revoke_serials(cluster.authority, cluster.client_config, new_serials))


@contextlib.asynccontextmanager
async def _replay_with_second_certificate(fault: Fault) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Keep sending a gateway's newest request of each type to every replica. Yield the revoking function."""
    harness, history = fault.harness, fault.harness.history
    farm_id = fault.generator.choice(harness.fleet.farm_ids)
    gateway_id = next(item.gateway_id for item in history.exchanges if item.farm_id == farm_id)
    config = harness.cluster.issue_gateway_config(farm_id, gateway_id)
    was_served = asyncio.Event()

    def record_final_reply(exchange: Exchange) -> None:
        if not isinstance(exchange.reply, Rejected | Retry):
            history.exchanges.append(exchange)
            was_served.set()

    recorder = Recorder(replace(history, exchanges=[]), farm_id, gateway_id, record_final_reply)
    client = ProbingClient(config, recorder, fault.generator)

    async def replay_requests() -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                requests = (item.request for item in history.exchanges if item.gateway_id == gateway_id)
                for request in {type(request): request for request in requests}.values():
                    for replica in harness.replicas:
                        group.create_task(client.send_attempt(replica, request))
                await asyncio.sleep(_REPLAY_INTERVAL_S)

    async def revoke() -> None:
        await _send_revocations(harness, get_identity(load_certificates(config.tls.certificate)[0]).serial)
        harness.log_event(f"revoked a certificate of {gateway_id}")
        recorder.history = replace(history, exchanges=history.revoked_exchanges)

    replay = harness.fleet.context.start_task(replay_requests())
    try:
        await was_served.wait()
        yield revoke
    finally:
        replay.cancel()
        await asyncio.wait([replay])
        await client.close()


REPLICATED_KINDS = (revoke_behind_stale_replica,)
FAULT_KINDS = (revoke_certificate, restore_backup, quarantine_farm, *REPLICATED_KINDS)
