"""The reference sensor's behaviour: boot, check in, run the assigned job, sleep."""

import functools
import math
from contextlib import suppress

import structlog
from msgspec.structs import replace

from joulefed.clock import Clock
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.isolation.trainer import run_in_trainer_thread
from joulefed.learning.blocks import VALUE_DTYPE, ModelSlice, parse_blocks, parse_values
from joulefed.learning.job_context import JobContext
from joulefed.learning.trainer import Trainer, TrainerError, run_job
from joulefed.protocol.messages import SensorProfile
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import (
    AirtimeReply,
    AirtimeRequest,
    CheckInReply,
    CheckInRequest,
    FarmReply,
    FarmRequest,
    JobRefusedError,
    JobState,
    JobStatus,
    ReadingsUpload,
    SliceReply,
    SliceRequest,
    StatusRequest,
    Transfer,
    UpdateUpload,
    WithdrawalReply,
    WithdrawalRequest,
    compute_trainer_id,
)
from joulefed.runtime.timeouts import limit_wait
from joulefed.sensor.config import SensorConfig
from joulefed.sensor.hardware import (
    IncrementalHardware,
    JobLostError,
    PowerLossError,
    SensorHardware,
    SharedSourceHardware,
    WithdrawingHardware,
)
from joulefed.sensor.requests import send_request
from joulefed.sensor.retries import RetryDelays, RoundSchedule, estimate_charge
from joulefed.sensor.secure_channel import SecureChannel
from joulefed.sensor.transport import SensorTransport, UnansweredError
from joulefed.sensor.uploads import UploadCursors

# Real seconds until a check-in moves on from a silent gateway. It allows one retransmission (RFC 7252), and
# doubles with each retry.
FAILOVER_TIMEOUT_S = 4.0
MAX_STATUS_REQUEST_COUNT = 3  # Per job, at one a round: listening for a gateway that is off is costly.

logger = structlog.get_logger()


class Sensor:
    """One sensor. Any number can share `transport` and `trainer`."""

    def __init__(
        self, config: SensorConfig, hardware: SensorHardware, transport: SensorTransport, trainer: Trainer
    ) -> None:
        self._config = config
        self._hardware = hardware
        self._transport = transport
        self._trainer = trainer
        self._clock = Clock(config.time_scale)
        self._gateways = {gateway.gateway_id: gateway for gateway in config.gateways}
        self._incremental_hardware: IncrementalHardware | None = None
        if config.incremental_uploads is not False and isinstance(hardware, IncrementalHardware):
            self._incremental_hardware = hardware
        self._withdrawing_hardware = hardware if isinstance(hardware, WithdrawingHardware) else None
        self._shared_source = hardware if isinstance(hardware, SharedSourceHardware) else None

    async def run(self) -> None:
        """Run until cancelled. Raises InputError if a gateway refuses a check-in as invalid."""
        while True:
            with suppress(PowerLossError):
                await self._hardware.wait_for_power()
                self._boot_device()
                while True:
                    await self._run_round()

    def _boot_device(self) -> None:
        """Reset everything that a brown-out loses, and count the boot before the first message."""
        state = self._hardware.load_state()
        self._state = replace(state, boot_count=state.boot_count + 1)
        self._hardware.save_state(self._state)
        self._channels: dict[str, SecureChannel] = {}
        self._sequence = 0
        self._relay_gateway_id: str | None = None
        self._cursors = UploadCursors(len(self._trainer.channel_names))
        self._basic_gateway_ids: set[str] = set()  # They have refused the optional fields since their start.
        self._farmless_gateway_ids: set[str] = set()  # They have refused /v1/farm since their start.
        self._min_version = 0
        self._schedule = RoundSchedule()
        self._declared_profile: SensorProfile | None = None
        self._delivered_readings = b""  # The recent readings of this wake's last answered check-in.
        self._last_job = JobStatus(0, JobState.UNKNOWN)
        self._job_gateway_id = ""  # Only that gateway learns the outcome of `_last_job`.
        self._status_request_count = 0

    async def _run_round(self) -> None:
        await self._fetch_job_status()
        self._delivered_readings = b""
        reply = await self._check_in()
        if reply.decision.reason is DecisionReason.UNREGISTERED:
            reply = await self._check_in()
        while reply.decision.mode is Mode.SIT_OUT and reply.decision.wait_s is not None:
            await self._hardware.sleep(reply.decision.wait_s)
            reply = await self._check_in()
        if reply.decision.mode is not Mode.SIT_OUT and reply.round_id != self._state.started_round_id:
            await self._run_job(reply)
        if self._withdrawing_hardware:
            await self._send_withdrawals(self._withdrawing_hardware)
        opening_after_s = self._schedule.opening_s - self._clock.get_time()
        await self._hardware.sleep_until_round(self._schedule.next_round_id, opening_after_s)

    async def _send_withdrawals(self, hardware: WithdrawingHardware) -> None:
        """Each is repeated once a round until it is confirmed. Gateways before 0.5.0 answer 4.04."""
        for gateway_id, readings in hardware.get_withdrawals().items():
            channel = self._get_channel(gateway_id)
            await self._hardware.send_message()
            with suppress(UnavailableError, InputError, TimeoutError):
                async with limit_wait(FAILOVER_TIMEOUT_S):
                    reply = await send_request(channel, WithdrawalRequest(readings), WithdrawalReply)
                if not reply.is_pending:
                    hardware.confirm_withdrawal(gateway_id)

    async def _fetch_job_status(self) -> None:
        """Ask for the outcome of a job at another gateway than the one that takes the check-ins."""
        is_pending = (
            self._last_job.state is JobState.RECEIVED and self._job_gateway_id != self._relay_gateway_id
        )
        if is_pending and self._status_request_count < MAX_STATUS_REQUEST_COUNT:
            self._status_request_count += 1
            channel, request = self._get_channel(self._job_gateway_id), StatusRequest(self._last_job.round_id)
            await self._hardware.send_message()
            with suppress(UnavailableError, InputError, TimeoutError):
                async with limit_wait(FAILOVER_TIMEOUT_S):
                    self._last_job = await send_request(channel, request, JobStatus)

    async def _check_in(self) -> CheckInReply:
        """Try the gateway that last answered, then the others by goodput, and back off until one answers.

        A retry ends at its first silent gateway, and the next begins after it: listening is costly.
        """
        hardware, delays, is_retry, first_index = self._hardware, RetryDelays(), False, 0
        timeout_s = FAILOVER_TIMEOUT_S if len(self._gateways) > 1 else math.inf
        while True:
            goodput_bps = hardware.measure_goodput()
            by_goodput = sorted(self._gateways, key=lambda name: -goodput_bps.get(name, 0.0))
            gateway_ids, charge = sorted(by_goodput, key=lambda name: name != self._relay_gateway_id), 1.0
            for gateway_id in gateway_ids[first_index:] + gateway_ids[:first_index]:
                try:
                    async with limit_wait(timeout_s):
                        reply = await self._send_check_in(gateway_id, goodput_bps)
                    self._relay_gateway_id = gateway_id
                    return reply
                except (UnavailableError, TimeoutError) as error:
                    cause = str(error) or f"gateway {gateway_id!r} did not answer in {timeout_s:g} s"
                    logger.info("check_in_failed", sensor_id=self._config.sensor_id, error=cause)
                    if isinstance(error, UnansweredError | TimeoutError):
                        charge = estimate_charge(hardware.measure_energy(), hardware.get_profile().storage_j)
                        if is_retry:
                            first_index = gateway_ids.index(gateway_id) + 1
                            break
            timeout_s, is_retry = 2 * timeout_s, True
            await self._sleep_until_retry(delays.draw_delay(charge))

    async def _sleep_until_retry(self, delay_s: float) -> None:
        """Sleep for `delay_s`, but wake for the next round in any case."""
        round_id, opening_after_s = self._schedule.predict_next_round(self._clock.get_time())
        if delay_s < opening_after_s:
            await self._hardware.sleep(delay_s)
        else:
            await self._hardware.sleep_until_round(round_id, opening_after_s)

    async def _fetch_farm_id(self, gateway_id: str) -> str | None:
        await self._hardware.send_message()
        try:
            return (await send_request(self._get_channel(gateway_id), FarmRequest(), FarmReply)).farm_id
        except InputError:  # Releases before 0.4.0 answer 4.04.
            self._farmless_gateway_ids.add(gateway_id)
            return None

    async def _send_check_in(self, gateway_id: str, goodput_bps: dict[str, float]) -> CheckInReply:
        source = self._shared_source
        if source and gateway_id not in self._farmless_gateway_ids and source.needs_farm_id():
            source.set_farm_id(await self._fetch_farm_id(gateway_id))
        recent_readings = self._hardware.read_recent_readings()  # Retries and polls can outlast many rounds.
        measurement = self._hardware.measure_energy()
        profile = self._hardware.get_profile()
        layout = self._config.model.layout
        self._sequence += 1
        request = CheckInRequest(
            boot_count=self._state.boot_count,
            sequence=self._sequence,
            layout=(layout.block_count, layout.block_size),
            energy_level=measurement.level,
            energy_unit=measurement.unit,
            age_s=measurement.age_s,
            last_job_round_id=measurement.last_job_round_id,
            goodput_bps=goodput_bps,
            profile=None if profile == self._declared_profile else profile,
            recent_readings=b"" if recent_readings == self._delivered_readings else recent_readings,
            oldest_reading_unix_s=self._hardware.get_oldest_reading_time(),
        )
        self._declared_profile = None  # Unknown until the gateway answers.
        reply = await self._exchange_check_in(gateway_id, request)
        if reply.decision.reason not in (DecisionReason.UNREGISTERED, DecisionReason.LAYOUT_MISMATCH):
            self._declared_profile = profile
        self._delivered_readings = recent_readings
        if gateway_id == self._job_gateway_id or reply.last_job.round_id > self._last_job.round_id:
            self._last_job, self._job_gateway_id = reply.last_job, gateway_id
        reply = replace(reply, last_job=self._last_job)
        self._schedule.record_reply(reply, self._clock.get_time())
        self._hardware.record_reply(reply)
        return reply

    async def _exchange_check_in(self, gateway_id: str, request: CheckInRequest) -> CheckInReply:
        """Send `request` with the optional fields, unless the gateway refuses them."""
        channel, hardware = self._get_channel(gateway_id), self._hardware
        if gateway_id not in self._basic_gateway_ids:
            extended = self._add_optional_fields(gateway_id, request)
            await hardware.send_message()
            with suppress(InputError):
                reply = await send_request(channel, extended, CheckInReply)
                stored = extended.stored if reply.is_stored else None
                self._cursors.set_cursor(gateway_id, stored.newest_unix_s if stored else None)
                return reply
            self._basic_gateway_ids.add(gateway_id)
        await hardware.send_message()
        return await send_request(channel, request, CheckInReply)

    def _add_optional_fields(self, gateway_id: str, request: CheckInRequest) -> CheckInRequest:
        request = replace(request, trainer_id=compute_trainer_id(self._config.model.trainer))
        if self._incremental_hardware is None:
            return request
        recent, stored, payload_bytes = self._cursors.prepare_check_in(
            gateway_id, self._hardware.read_readings(), request.recent_readings
        )
        missing_bytes = self._incremental_hardware.count_upload_bytes(gateway_id, payload_bytes)
        return replace(request, recent_readings=recent, stored=stored, missing_bytes=missing_bytes)

    async def _run_job(self, reply: CheckInReply) -> None:
        round_id, decision = reply.round_id, reply.decision
        deadline_s = self._clock.get_time() + reply.deadline_after_s
        self._state = replace(self._state, started_round_id=round_id)
        self._hardware.save_state(self._state)
        self._hardware.start_job(round_id, decision)
        state = JobState.UNKNOWN
        try:
            channel = self._get_channel(decision.gateway_id or "")
            await self._hardware.sleep(decision.wait_s or 0.0)
            if decision.mode is Mode.OFFLOAD:
                state = (
                    await self._offload_job(channel, round_id, deadline_s, decision.upload_limit_bytes)
                ).state
            else:
                state = (await self._train_locally(channel, round_id, deadline_s)).state
            self._last_job, self._job_gateway_id = JobStatus(round_id, state), channel.gateway.gateway_id
            self._status_request_count = 0
        except (JobRefusedError, JobLostError, UnavailableError, InputError) as error:
            logger.info("job_failed", sensor_id=self._config.sensor_id, round_id=round_id, error=str(error))
            if isinstance(error, JobRefusedError):
                state = error.status.state
        except TrainerError as error:
            logger.exception(
                "job_failed", sensor_id=self._config.sensor_id, round_id=round_id, error=str(error)
            )
        finally:
            self._hardware.end_job(round_id, state)

    async def _offload_job(
        self, channel: SecureChannel, round_id: int, deadline_s: float, limit_bytes: int
    ) -> JobStatus:
        gateway_id, hardware = channel.gateway.gateway_id, self._hardware
        byte_count = limit_bytes or hardware.get_profile().raw_bytes
        readings, stored, newest_s = hardware.read_readings(), None, None
        if self._incremental_hardware is not None and gateway_id not in self._basic_gateway_ids:
            readings, stored, newest_s = self._cursors.prepare_upload(gateway_id, readings, byte_count)
            byte_count = min(
                self._incremental_hardware.count_upload_bytes(gateway_id, len(readings)), byte_count
            )
        elif len(readings) > limit_bytes > 0:
            raise JobLostError(f"the readings exceed upload_limit_bytes={limit_bytes}")
        await self._wait_for_airtime(channel, round_id, Transfer.READINGS, byte_count, deadline_s)
        await hardware.transmit_bytes(gateway_id, byte_count)
        try:
            status = await send_request(channel, ReadingsUpload(round_id, readings, stored), JobStatus)
        except JobRefusedError as error:
            if error.status.state is JobState.MISSING_READINGS:
                self._cursors.set_cursor(gateway_id, None)
            raise
        except InputError:
            self._basic_gateway_ids.add(gateway_id)
            raise
        self._cursors.set_cursor(gateway_id, newest_s)
        return status

    async def _train_locally(self, channel: SecureChannel, round_id: int, deadline_s: float) -> JobStatus:
        slice_bytes = self._hardware.get_profile().slice_bytes
        await self._wait_for_airtime(channel, round_id, Transfer.SLICE, slice_bytes, deadline_s)
        served = await send_request(channel, SliceRequest(round_id, self._min_version), SliceReply)
        self._min_version = max(self._min_version, served.version)
        await self._hardware.receive_bytes(channel.gateway.gateway_id, slice_bytes)

        await self._hardware.power_training()
        layout = self._config.model.layout
        blocks = parse_blocks(served.blocks, layout)
        model_slice = ModelSlice(blocks, parse_values(served.values, len(blocks), layout))
        context = JobContext(round_id, served.hyperparameters or {})
        arguments = (self._trainer, model_slice, self._hardware.read_readings(), served.observations, context)
        timeout_s = (deadline_s - self._clock.get_time()) / self._clock.time_scale
        try:
            update = await run_in_trainer_thread(timeout_s, run_job, *arguments)
        except JoulefedError:
            raise
        except Exception as error:  # The trainer is not isolated, or its result has the wrong type.
            raise TrainerError(f"training with {self._config.model.trainer} raised {error!r}") from error

        await self._wait_for_airtime(channel, round_id, Transfer.UPDATE, slice_bytes, deadline_s)
        await self._hardware.transmit_bytes(channel.gateway.gateway_id, slice_bytes)
        delta = update.delta.astype(VALUE_DTYPE).tobytes()
        upload = UpdateUpload(round_id, served.version, update.weight, served.blocks, delta)
        return await send_request(channel, upload, JobStatus)

    async def _wait_for_airtime(
        self, channel: SecureChannel, round_id: int, transfer: Transfer, byte_count: int, deadline_s: float
    ) -> None:
        """Reserve the channel and sleep. Only this request is retried: the budget covers one transfer."""
        goodput_bps = self._hardware.measure_goodput().get(channel.gateway.gateway_id, 0.0)
        if goodput_bps <= 0:
            raise UnavailableError(f"gateway {channel.gateway.gateway_id!r} is out of reach")
        request = AirtimeRequest(round_id, transfer, 8 * byte_count / goodput_bps)
        delays = RetryDelays()
        while True:
            await self._hardware.send_message()
            try:
                reply = await send_request(channel, request, AirtimeReply)
                break
            except UnavailableError:
                if self._clock.get_time() + (delay_s := delays.draw_delay()) >= deadline_s:
                    raise
            await self._hardware.sleep(delay_s)
        await self._hardware.sleep(reply.wait_s)

    def _get_channel(self, gateway_id: str) -> SecureChannel:
        if gateway_id not in self._gateways:
            raise InputError(f"gateway_id={gateway_id!r} is not one of gateways={list(self._gateways)}")
        if gateway_id not in self._channels:
            key_generation = self._state.key_generations.get(gateway_id, 0)
            record_rekey = functools.partial(self._record_rekey, gateway_id)
            self._channels[gateway_id] = SecureChannel(
                self._config, self._gateways[gateway_id], self._transport, key_generation, record_rekey
            )
        return self._channels[gateway_id]

    async def _record_rekey(self, gateway_id: str, key_generation: int) -> None:
        self._basic_gateway_ids.discard(gateway_id)  # It has restarted, so it may have been upgraded.
        self._farmless_gateway_ids.discard(gateway_id)
        generations = self._state.key_generations
        if key_generation > generations.get(gateway_id, 0):
            self._state = replace(self._state, key_generations=generations | {gateway_id: key_generation})
            self._hardware.save_state(self._state)
        await self._hardware.send_message()
