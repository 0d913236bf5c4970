"""The scenario's backhaul, between a real gateway and its real client."""

import asyncio

from joulefed.gateway.hooks import Backhaul
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import (
    Accepted,
    Batch,
    CheckIns,
    Decisions,
    Declare,
    Refused,
    Reply,
    Request,
    WatchRound,
)
from joulefed.simulation.processes.reports import Reporter, Stage
from joulefed.simulation.processes.scenario_clock import ScenarioClock
from joulefed.simulation.world.model import World


class SimulatedBackhaul:
    """Delays each message by its transfer time and half the round trip, and reports what it carried.

    Each direction is FIFO, so a reply also waits for the requested parts of a fetch. Start-up is not delayed.
    """

    def __init__(
        self, client: Backhaul, world: World, gateway: int, clock: ScenarioClock, reporter: Reporter
    ) -> None:
        self._client = client
        self._gateway = gateway
        self._clock = clock
        self._reporter = reporter
        self._events = world.events
        self._period_s = world.period_s
        self._scale = world.events.backhaul_scale
        self._byte_s = 8 / world.gateways.backhaul_bps.item(gateway)
        self._latency_s = world.gateways.backhaul_rtt_s.item(gateway) / 2
        self._free_at_s = {"up": 0.0, "down": 0.0}
        self._capacity_bound = 0
        self.job_model_ids: dict[str, int] = {}  # By sensor id: that of its newest job or offer.
        self.has_declared_models = asyncio.Event()  # Every added model that its farm trains.
        self._added_model_count = (world.model_bits.item(gateway) >> 1).bit_count()

    async def send_request(self, request: Request) -> Reply:
        is_pushed = isinstance(request, WatchRound) and request.is_subscription
        if (now_s := self._clock.get_time()) >= 0 and not is_pushed:
            self._reporter.report.usage[1 + int(now_s // self._period_s)].backhaul_request_count += 1
            await self._transfer_message(request, "up")
        await self._wait_for_coordinator()
        sent_s = self._clock.get_time()
        if isinstance(request, Declare):
            self._record_capacity(max(self._capacity_bound, request.profile.capacity))
        reply = await self._client.send_request(request)
        self._record_reply(request, reply, sent_s)
        await self._wait_for_coordinator()
        await self._transfer_message(reply, "down")
        return reply

    async def _wait_for_coordinator(self) -> None:
        now_s = self._clock.get_time()
        if (up_s := self._events.find_coordinator_time(now_s)) > now_s:
            await self._clock.sleep_until(up_s)

    async def _transfer_message(self, message: Request | Reply, direction: str) -> None:
        if (now_s := self._clock.get_time()) < 0:
            return
        start_s = max(now_s, self._free_at_s[direction])
        duration_s = len(encode_message(message)) * self._byte_s
        self._free_at_s[direction] = end_s = self._scale.find_finish_time(self._gateway, start_s, duration_s)
        await self._clock.sleep_until(end_s + self._latency_s)

    def _record_reply(self, request: Request, reply: Reply, sent_s: float) -> None:
        report = self._reporter.report
        match request, reply:
            case Declare(profile=profile, models=models), _:
                self._record_capacity(profile.capacity)
                if (
                    sum(bool(model.label_policy or model.fault) for model in models)
                    >= self._added_model_count
                ):
                    self.has_declared_models.set()
            case CheckIns(hand_overs=hand_overs), Decisions(offers=offers, job_terms=jobs, status=status):
                self.job_model_ids |= {item.sensor_id: item.model_id for item in (*offers, *jobs)}
                started = [(item.round_id, item.sensor_id, item.model_id) for item in hand_overs]
                started += [(status.round_id, item.sensor_id, item.model_id) for item in jobs]
                report.job_models += [item for item in started if item[2]]
            case Batch(round_id=round_id, members=members, model_id=model_id), Accepted():
                report.job_models += [
                    (round_id, member.sensor_id, model_id) for member in members if model_id
                ]
                report.saved_updates += [(round_id, member.sensor_id) for member in members]
                report.processing_delays_s.append((Stage.COMMIT, self._clock.get_time() - sent_s))
            case Batch(round_id=round_id), Refused(refusals):
                report.saved_updates += [(round_id, item.sensor_id) for item in refusals if item.receipt]

    def _record_capacity(self, capacity: int) -> None:
        self._capacity_bound = capacity
        self._reporter.report.capacities.append((self._gateway, self._clock.get_time(), capacity))
