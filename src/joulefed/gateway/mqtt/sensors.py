"""The check-ins and jobs that a gateway performs on behalf of its MQTT sensors."""

import asyncio
import random
from typing import cast

import structlog

from joulefed.errors import UnavailableError
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.jobs.service import SensorService
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.protocol.messages import SensorProfile
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_energy import MQTT_BUDGET_J, MQTT_GOODPUT_BPS, EnergyUnit
from joulefed.protocol.sensor_messages import (
    CheckInReply,
    CheckInRequest,
    JobRefusedError,
    JobState,
    ReadingsUpload,
)
from joulefed.runtime.tasks import wait_for_first

PROFILE = SensorProfile(
    train_j=2 * MQTT_BUDGET_J,  # So that it gets no local job.
    train_s=86400.0,
    tx_power_w=0.0,
    rx_power_w=0.0,
    idle_power_w=0.0,
    message_j=0.0,
    storage_j=MQTT_BUDGET_J,
    raw_bytes=0,
    slice_bytes=0,
)
# Check-ins are spread like those of other sensors, which would otherwise wake after the quorum is assigned.
WAKE_WINDOW_S = 30.0
WAKE_WINDOW_FRACTION = 0.05  # Of the time to the deadline.
RETRY_INTERVAL_S = 2.0  # Real seconds.

logger = structlog.get_logger()


class MqttSensors:
    """Sends `service` the requests of a sensor that always offloads, so every rule for an offload applies."""

    def __init__(self, service: SensorService) -> None:
        self._service = service
        self._farm = Farm()
        self._sensors: dict[str, SensorRecord] = {}  # The MQTT sensors of `_farm`.

    async def run_rounds(self) -> None:
        """Check in for each sensor now, whenever a round opens, and once a period while none does."""
        rounds = self._service.rounds
        while True:
            round_id = rounds.status.round_id
            async with asyncio.TaskGroup() as group:
                task = group.create_task(self._run_round(round_id))
                await wait_for_first(rounds.wait_for_round_after(round_id), self._wait_for_skipped_round())
                task.cancel()

    async def _wait_for_skipped_round(self) -> None:
        """Without check-ins, the farm of a paused cluster or a resting model would count as silent."""
        rounds = self._service.rounds
        while True:
            await rounds.changes.wait_until(lambda: rounds.status.is_paused and rounds.get_idle_time() > 0)
            await self._service.clock.sleep(rounds.get_idle_time())
            if rounds.status.is_paused:
                return

    async def _run_round(self, round_id: int) -> None:
        await self._service.clock.sleep(self._service.rounds.get_time_to_opening())
        window_s = min(WAKE_WINDOW_S, WAKE_WINDOW_FRACTION * self._service.rounds.get_time_to_deadline())
        async with asyncio.TaskGroup() as group:
            for sensor in self._service.labels.farm.sensors:
                if sensor.is_mqtt:
                    offset_s = random.uniform(0, max(window_s, 0))
                    group.create_task(self._run_sensor(sensor.sensor_id, round_id, offset_s))
                    await asyncio.sleep(0)  # A check-in reads the store, which must not delay other sensors.

    async def _run_sensor(self, sensor_id: str, round_id: int, offset_s: float) -> None:
        await self._service.clock.sleep(offset_s)
        profile = None
        while sensor := self._find_sensor(sensor_id):
            try:
                reply = self._check_in(sensor, round_id, profile)
                decision = reply.decision
                profile = PROFILE if decision.reason is DecisionReason.UNREGISTERED else None
                if decision.mode is Mode.SIT_OUT and decision.wait_s is not None:
                    await self._service.clock.sleep(decision.wait_s)
                    continue
                # With several subscribed gateways, the one that the decision names runs the job.
                if decision.mode is Mode.OFFLOAD and decision.gateway_id == self._service.config.gateway_id:
                    self._service.handle_request(sensor, ReadingsUpload(reply.round_id, b""))
                return
            except UnavailableError:
                await asyncio.sleep(RETRY_INTERVAL_S)
            except JobRefusedError as error:
                if error.status.state is not JobState.DUPLICATE:
                    logger.info("job_failed", sensor_id=sensor.sensor_id, error=str(error))
                    self._service.reports.report_lost_job(error.status.round_id, sensor.sensor_id)
                return

    def _find_sensor(self, sensor_id: str) -> SensorRecord | None:
        """Return the present record, which a command may have changed or removed during the round."""
        if (farm := self._service.labels.farm) is not self._farm:
            self._farm, self._sensors = farm, {item.sensor_id: item for item in farm.sensors if item.is_mqtt}
        return self._sensors.get(sensor_id)

    def _check_in(self, sensor: SensorRecord, round_id: int, profile: SensorProfile | None) -> CheckInReply:
        config = self._service.config
        request = CheckInRequest(
            boot_count=0,
            sequence=round_id,  # The same order on every gateway, and across restarts.
            layout=(config.model.layout.block_count, config.model.block_size),
            energy_level=MQTT_BUDGET_J,
            energy_unit=EnergyUnit.JOULES,
            age_s=0.0,
            last_job_round_id=0,
            goodput_bps={config.gateway_id: MQTT_GOODPUT_BPS},
            profile=profile,
        )
        return cast(CheckInReply, self._service.handle_request(sensor, request))
