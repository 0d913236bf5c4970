"""Revocation and quarantine."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from msgspec.structs import replace

from joulefed.deployment.access import revoke_serials
from joulefed.deployment.certificates import get_identity
from joulefed.protocol.messages import Accepted, Decisions, Rejected, Retry
from joulefed.supervisor.certificate_files import load_certificates
from tests.faults.harness import Harness, retry_until_available
from tests.faults.history import Exchange, Quarantine
from tests.faults.injection.network import Rule, Service
from tests.faults.kinds.fault import Fault
from tests.faults.workload.client import ProbingClient, Recorder

_REPLAY_INTERVAL_S = 0.3


async def revoke_certificate(fault: Fault) -> None:
    async with replay_with_second_certificate(fault) as second:
        await second.revoke_certificate()
        await asyncio.sleep(1 + fault.duration_s)


async def revoke_behind_stale_replica(fault: Fault) -> None:
    """The target cannot read the revocation from etcd, but can forward requests to the owner."""
    rule = Rule(
        lambda flow: (
            flow.service == Service.ETCD_CLIENT and flow.receiver == fault.target.name and flow.is_reply
        )
    )
    async with replay_with_second_certificate(fault) as second:
        revocation = asyncio.ensure_future(second.revoke_certificate())
        with fault.harness.network.apply_rule(rule):
            await asyncio.wait([revocation], timeout=10.0)
            await fault.sleep_for_duration()
        await revocation
        await asyncio.sleep(1.0)


async def quarantine_farm(fault: Fault) -> None:
    """The other farms publish meanwhile, and the farm trains again after its release."""
    harness = fault.harness
    farm_id = fault.generator.choice(harness.fleet.farm_ids)
    async with harness.restore_lock:
        # A restored cluster knows the farm only once one of its gateways has connected again.
        await wait_for_reply(harness, farm_id, Decisions)
        async with keep_quarantined(harness, farm_id):
            await fault.require_progress()
    if fault.is_alone:
        await wait_for_reply(harness, farm_id, Accepted)


async def wait_for_reply(harness: Harness, farm_id: str, reply_type: type) -> None:
    await harness.fleet.wait_for_exchange(
        lambda exchange: exchange.farm_id == farm_id and isinstance(exchange.reply, reply_type)
    )


@contextlib.asynccontextmanager
async def keep_quarantined(harness: Harness, farm_id: str, force: bool = False) -> AsyncIterator[None]:
    operator = harness.operator
    with harness.history.exclude_farm(farm_id):
        status = await retry_until_available(lambda: operator.quarantine_farm(farm_id, force))
        harness.history.quarantines.append(
            quarantine := Quarantine(farm_id, status.round_id, time.monotonic())
        )
        yield
        quarantine.end_s = time.monotonic()
        await retry_until_available(lambda: operator.release_farm(farm_id))


async def send_revocations(harness: Harness, *new_serials: str) -> None:
    cluster = harness.cluster
    await retry_until_available(lambda: revoke_serials(cluster.authority, cluster.client_config, new_serials))


class SecondCertificate:
    """Another certificate of one gateway, as on a stolen copy of its bundle."""

    def __init__(self, fault: Fault, farm_id: str) -> None:
        self.is_replaying = True
        self.was_served = asyncio.Event()
        self._harness, self._history = fault.harness, fault.harness.history
        self._gateway_id = self._history.find_gateway(farm_id)
        config = fault.harness.cluster.issue_gateway_config(farm_id, self._gateway_id)
        self._serial = get_identity(load_certificates(config.tls.certificate)[0]).serial
        self._recorder = Recorder(
            replace(self._history, exchanges=[]), farm_id, self._gateway_id, self._record_reply
        )
        self.client = ProbingClient(
            config, self._recorder, fault.generator, fault.harness.cluster.replica_configs
        )

    async def revoke_certificate(self) -> None:
        await send_revocations(self._harness, self._serial)
        self._harness.log_event(f"revoked a certificate of {self._gateway_id}")
        self._recorder.history = replace(self._history, exchanges=self._history.revoked_exchanges)

    async def replay_requests(self) -> None:
        """Keep sending the gateway's newest request of each type to every replica."""
        async with asyncio.TaskGroup() as group:
            while True:
                requests = (
                    item.request for item in self._history.exchanges if item.gateway_id == self._gateway_id
                )
                for request in {type(request): request for request in requests}.values():
                    for replica in self._harness.replicas if self.is_replaying else ():
                        group.create_task(self.client.send_attempt(replica, request))
                await asyncio.sleep(_REPLAY_INTERVAL_S)

    def _record_reply(self, exchange: Exchange) -> None:
        if not isinstance(exchange.reply, Rejected | Retry):
            self._history.exchanges.append(exchange)
            self.was_served.set()


@contextlib.asynccontextmanager
async def replay_with_second_certificate(fault: Fault, farm_id: str = "") -> AsyncIterator[SecondCertificate]:
    second = SecondCertificate(fault, farm_id or fault.generator.choice(fault.harness.fleet.farm_ids))
    replay = fault.harness.fleet.context.start_task(second.replay_requests())
    try:
        await second.was_served.wait()
        yield second
    finally:
        replay.cancel()
        await asyncio.wait([replay])
        await second.client.close()


REPLICATED_KINDS = (revoke_behind_stale_replica,)
FAULT_KINDS = (revoke_certificate, quarantine_farm, *REPLICATED_KINDS)
