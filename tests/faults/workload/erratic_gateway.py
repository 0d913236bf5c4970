"""A scripted gateway that adds repeated, conflicting, late and invalid requests."""

import asyncio

from joulefed.protocol.messages import CheckIns, Decisions, Rejected, Request
from tests.faults.workload.batches import DEFECTS
from tests.faults.workload.gateway import WorkloadGateway

_ANOMALY_PROBABILITY = 0.35
_REPLAY_PROBABILITY = 0.05
_RECONNECT_PROBABILITY = 0.3
_MAX_REPLAY_DELAY_S = 5.0  # Real seconds: several rounds.


class ErraticGateway(WorkloadGateway):
    watch_timeout_s = 1.0
    max_request_count = float("inf")

    def start_round(self) -> None:
        super().start_round()
        if self.context.generator.random() < _RECONNECT_PROBABILITY:
            self.context.start_task(self._register_again())

    async def send_check_ins(self, request: CheckIns) -> Decisions | Rejected:
        if self.context.generator.random() < _REPLAY_PROBABILITY:
            self.context.start_task(self._send_later(request))
        return await super().send_check_ins(request)

    async def upload_updates(self, round_id: int, version: int, sensor_ids: list[str]) -> None:
        generator = self.context.generator

        def create_batch(member_ids=sensor_ids):
            return self.context.batches.create_batch(round_id, version, member_ids)

        async def send_twice_at_once():
            await asyncio.gather(self.send_batch(batch), self.client.send_request(batch))

        async def retry_after_lost_acknowledgement():
            await self.send_batch(batch)
            await self.client.send_request(batch)
            await self._send_later(batch)

        async def send_same_ids_with_other_content():
            await asyncio.gather(self.send_batch(batch), self.send_batch(create_batch()))

        async def send_overlapping_batches():
            middle = len(sensor_ids) // 2
            parts = (sensor_ids[: middle + 1], sensor_ids[middle:])
            await asyncio.gather(*(self.send_batch(create_batch(part)) for part in parts))

        async def send_defective_batch_first():
            arguments = (generator.choice(DEFECTS), round_id, version, sensor_ids)
            await self.client.send_request(self.context.batches.create_defective_batch(*arguments))
            await self.send_batch(batch)

        async def send_one_update_in_later_round():
            self.context.start_task(self._send_later(create_batch(sensor_ids[:1])))
            if sensor_ids[1:]:
                await self.send_batch(create_batch(sensor_ids[1:]))

        batch = create_batch()
        if generator.random() > _ANOMALY_PROBABILITY:
            await self.send_batch(batch)
            return
        anomalies = (
            send_twice_at_once,
            retry_after_lost_acknowledgement,
            send_same_ids_with_other_content,
            send_overlapping_batches,
            send_defective_batch_first,
            send_one_update_in_later_round,
        )
        await generator.choice(anomalies)()

    async def _register_again(self) -> None:
        """Declare another capacity, and repeat that declaration when a newer one may have replaced it."""
        capacity = self.context.generator.randint(self.context.capacity // 3, self.context.capacity)
        await self._send_later(await self.register(capacity))

    async def _send_later(self, request: Request) -> None:
        await asyncio.sleep(self.context.generator.uniform(0, _MAX_REPLAY_DELAY_S))
        await self.client.send_request(request)
