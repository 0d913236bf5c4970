"""The answer to each request of an authenticated sensor."""

import zlib
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from joulefed.clock import Clock
from joulefed.errors import InputError, UnavailableError
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.gateway.jobs.airtime import AirtimeSchedule, UploadTimeouts
from joulefed.gateway.jobs.job_labels import JobLabels
from joulefed.gateway.jobs.job_pool import JobPool, OffloadedJob
from joulefed.gateway.jobs.job_readings import UNKNOWN_MISSING_BYTES, JobReadings, SensorHealth
from joulefed.gateway.jobs.sensor_faults import SensorFaults
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.aggregation import Update
from joulefed.learning.blocks import Blocks, ModelSlice, parse_blocks, parse_values
from joulefed.learning.history_sample import sample_history
from joulefed.learning.series import NO_OBSERVATIONS, Observations, encode_observations
from joulefed.learning.trainer import Trainer
from joulefed.protocol.messages import CheckIn, Decision, RoundStatus, Row
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import (
    MAX_SMALL_REQUEST_BYTES,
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
    SensorRequest,
    SliceReply,
    SliceRequest,
    StatusRequest,
    Transfer,
    UpdateUpload,
    WithdrawalReply,
    WithdrawalRequest,
    compute_trainer_id,
)

LAYOUT_MISMATCH_POLL_INTERVAL_S = 900.0  # While the gateway knows no next round.

JobRequest = AirtimeRequest | SliceRequest | ReadingsUpload | UpdateUpload


@dataclass
class SensorService:
    """Raises InputError for a malformed request, JobRefusedError for a refusal, or UnavailableError.

    No answer waits, since the sensor would listen meanwhile.

    A job may have been assigned through another gateway of the farm, so this gateway does not check the
    assignment. The coordinator refuses the update of a sensor that has none.
    """

    config: GatewayConfig
    trainer: Trainer
    clock: Clock
    readings: ReadingsStore
    rounds: RoundTracker
    declarer: Declarer
    models: ModelCache
    reports: ReportSender
    jobs: JobPool
    delivery: UpdateDelivery
    labels: JobLabels
    airtime: AirtimeSchedule = field(default_factory=AirtimeSchedule)

    def __post_init__(self) -> None:
        self.wall_clock = self.readings.wall_clock
        self.upload_timeouts = UploadTimeouts(self.clock.time_scale, self._report_missing_upload)
        self.faults = SensorFaults()
        self._health = SensorHealth(self.trainer, self.readings)
        self._job_readings = JobReadings(
            self.readings, self.config.max_readings_bytes, self.trainer, lambda: self.labels.farm.retirements
        )

    def get_size_limit(self, sensor: SensorRecord, request_type: type[SensorRequest]) -> int:
        """Return the most payload bytes that `sensor` may send in a request of `request_type`."""
        if request_type is ReadingsUpload:
            return MAX_SMALL_REQUEST_BYTES + self.config.max_readings_bytes
        if request_type is UpdateUpload:
            return MAX_SMALL_REQUEST_BYTES + len(sensor.blocks) * (1 + self.config.model.block_size)
        return MAX_SMALL_REQUEST_BYTES

    def handle_request(self, sensor: SensorRecord, request: SensorRequest) -> Row:
        if isinstance(request, CheckInRequest):
            return self._handle_check_in(sensor, request)
        if isinstance(request, FarmRequest):
            return FarmReply(self.config.farm_id)
        if isinstance(request, WithdrawalRequest):
            return WithdrawalReply(self._job_readings.withdraw_values(sensor, request.readings))
        if isinstance(request, StatusRequest):
            job = self.delivery.get_job_status(sensor.sensor_id)
            return job if job.round_id == request.round_id else JobStatus(request.round_id, JobState.UNKNOWN)
        return self._handle_job_request(sensor, request)

    def _handle_check_in(self, sensor: SensorRecord, request: CheckInRequest) -> CheckInReply:
        layout = self.config.model.layout
        has_other_trainer = request.trainer_id not in (None, compute_trainer_id(self.config.model.trainer))
        if has_other_trainer or request.layout != (layout.block_count, layout.block_size):
            return self._answer_other_model(sensor, request)
        try:  # Before the readings are stored, so that a refused request changes nothing.
            energy_j = sensor.energy.compute_charge(request.energy_level, request.energy_unit)
        except ValueError as error:
            fix = "repeat `joulefed sensor import` with that column, or correct the sensor's gauge"
            fault = ConnectionFault(FaultCause.UNKNOWN_GAUGE, f"sensor {sensor.sensor_id!r}: {error}", fix)
            self.faults.record_fault(sensor.sensor_id, fault)
            raise InputError(str(error)) from error
        self.faults.clear_fault(sensor.sensor_id)
        is_stored = self._job_readings.store_check_in(sensor, request)
        if request.stored and not is_stored:
            request = replace(request, missing_bytes=UNKNOWN_MISSING_BYTES)
        decision = self.reports.answer_check_in(self._build_check_in(sensor, request, energy_j))
        return replace(self._build_reply(sensor, decision), is_stored=is_stored)

    def _answer_other_model(self, sensor: SensorRecord, request: CheckInRequest) -> CheckInReply:
        """Tell the cluster why the sensor sits out. Its readings may have other channels."""
        model = self.config.model
        error = (
            f"sensor {sensor.sensor_id!r} has layout={list(request.layout)} or another trainer, expected "
            f"[{model.layout.block_count}, {model.block_size}] and model.trainer={model.trainer!r}"
        )
        fix = "repeat `joulefed sensor import` and restart `sensor run`, or update the firmware"
        self.faults.record_fault(sensor.sensor_id, ConnectionFault(FaultCause.LAYOUT_MISMATCH, error, fix))
        with suppress(ValueError, UnavailableError):
            energy_j = sensor.energy.compute_charge(request.energy_level, request.energy_unit)
            check_in = self._build_check_in(sensor, request, energy_j)
            self.reports.answer_check_in(replace(check_in, has_labels=False, has_other_model=True))
        reply = self._build_reply(sensor, Decision(Mode.SIT_OUT, DecisionReason.LAYOUT_MISMATCH))
        next_round_after_s = reply.next_round_after_s or LAYOUT_MISMATCH_POLL_INTERVAL_S
        return replace(reply, deadline_after_s=0.0, next_round_after_s=next_round_after_s)

    def _build_reply(self, sensor: SensorRecord, decision: Decision) -> CheckInReply:
        last_job = self.delivery.get_job_status(sensor.sensor_id)
        round_id = max(self.rounds.status.round_id, 0)
        delays_s = (
            max(self.rounds.get_time_to_deadline(), 0.0),
            max(self.rounds.get_time_to_next_round(), 0.0),
        )
        return CheckInReply(round_id, decision, *delays_s, int(self.wall_clock.get_unix_time()), last_job)

    def _build_check_in(self, sensor: SensorRecord, request: CheckInRequest, energy_j: float) -> CheckIn:
        round_id = self.rounds.status.round_id
        is_faulty = self._health.is_faulty(sensor.sensor_id, round_id, bool(request.recent_readings))
        return CheckIn(
            sensor_id=sensor.sensor_id,
            boot_count=request.boot_count,
            sequence=request.sequence,
            energy_j=energy_j,
            age_s=request.age_s,
            last_job_round_id=request.last_job_round_id,
            goodput_bps=request.goodput_bps,
            has_labels=not is_faulty and len(self._get_history(sensor).times_s) > 0,
            profile=request.profile,
            missing_bytes=min(request.missing_bytes, self.config.max_readings_bytes),
            observation_tag=_compute_observation_tag(self.labels.get_training_history(sensor.plot_id)),
            battery=sensor.energy.describe_battery(request.energy_unit),
        )

    def _handle_job_request(self, sensor: SensorRecord, request: JobRequest) -> Row:
        round_id = request.round_id
        if self.rounds.status.round_id < round_id:
            raise UnavailableError(f"the gateway has no status of round_id={round_id} yet")
        if (job := self.delivery.get_job_status(sensor.sensor_id)).round_id == round_id > 0:
            detail = f"the state of the first upload is {job.state.name.lower()}"
            raise JobRefusedError(round_id, JobState.DUPLICATE, detail)
        if not self.rounds.is_open(round_id):
            if isinstance(request, ReadingsUpload) and request.readings and round_id > job.round_id:
                return self._store_late_upload(sensor, request)
            raise JobRefusedError(round_id, JobState.LATE, f"round {round_id} is not open")
        status = self.rounds.status
        if not isinstance(request, AirtimeRequest):
            self.airtime.record_transfer(sensor.sensor_id)
        match request:
            case AirtimeRequest():
                if request.transfer is Transfer.SLICE:
                    self._get_slice(sensor, round_id)
                return self._reserve_airtime(sensor, request)
            case SliceRequest():
                return self._serve_slice(sensor, request, status)
            case ReadingsUpload():
                self._queue_job(sensor, request, status)
            case UpdateUpload():
                self._queue_update(sensor, request, status)
        received = JobStatus(round_id, JobState.RECEIVED)
        self.delivery.set_job_status(sensor.sensor_id, received)
        return received

    def _store_late_upload(self, sensor: SensorRecord, request: ReadingsUpload) -> JobStatus:
        """Answer `received`: after a refusal, the sensor would repeat the rows and could be late again."""
        self._job_readings.store_encoded(sensor, request.readings)
        self.delivery.set_job_status(sensor.sensor_id, JobStatus(request.round_id, JobState.LATE))
        return JobStatus(request.round_id, JobState.RECEIVED)

    def _reserve_airtime(self, sensor: SensorRecord, request: AirtimeRequest) -> AirtimeReply:
        is_offload = request.transfer is Transfer.READINGS
        now_s = self.clock.get_time()
        try:
            if request.transfer is not Transfer.UPDATE:
                self._select_observations(sensor, request.round_id, is_offload)
            if is_offload:
                self._check_capacity(request.round_id)
            deadline_s = now_s + self.rounds.get_time_to_deadline()
            is_known = self.rounds.core.is_job_known(sensor.sensor_id)
            start_s = self.airtime.reserve_airtime(sensor.sensor_id, request, now_s, deadline_s, is_known)
            wait_s = start_s - now_s
        except JobRefusedError:
            if is_offload:
                self._report_missing_upload(request.round_id, sensor.sensor_id)
            raise
        if is_offload:
            self.upload_timeouts.expect_upload(request.round_id, sensor.sensor_id, wait_s, request.airtime_s)
        return AirtimeReply(wait_s)

    def _report_missing_upload(self, round_id: int, sensor_id: str) -> None:
        if self.delivery.get_job_status(sensor_id).round_id < round_id:
            self.reports.report_lost_job(round_id, sensor_id)

    def _serve_slice(self, sensor: SensorRecord, request: SliceRequest, status: RoundStatus) -> SliceReply:
        if status.version < request.min_version:
            detail = f"version {status.version} is below min_version={request.min_version}"
            raise JobRefusedError(request.round_id, JobState.STALE_MODEL, detail)
        observations = encode_observations(
            self._select_observations(sensor, request.round_id, is_offload=False)
        )
        model_slice = self._get_slice(sensor, request.round_id)
        context = self.jobs.find_context(request.round_id)
        if context is None:
            raise UnavailableError(f"the gateway has no hyperparameters of round_id={request.round_id} yet")
        hyperparameters = dict(context.hyperparameters) or None
        return SliceReply(
            status.version, sensor.blocks, model_slice.values.tobytes(), observations, hyperparameters
        )

    def _get_slice(self, sensor: SensorRecord, round_id: int) -> ModelSlice:
        if (model_slice := self.models.find_base_slice(self._get_blocks(sensor))) is None:
            raise UnavailableError(f"the gateway is still fetching the model of round_id={round_id}")
        return model_slice

    def _queue_job(self, sensor: SensorRecord, request: ReadingsUpload, status: RoundStatus) -> None:
        observations = self._select_observations(sensor, request.round_id, is_offload=True)
        self._check_capacity(request.round_id)
        readings = self._job_readings.collect_readings(sensor, request, observations.times_s)
        blocks, labels = self._get_blocks(sensor), encode_observations(observations)
        self.jobs.submit_job(OffloadedJob(status, sensor.sensor_id, blocks, readings, labels))
        self.rounds.core.record_upload(sensor.sensor_id)

    def _queue_update(self, sensor: SensorRecord, request: UpdateUpload, status: RoundStatus) -> None:
        if request.base_version != status.version:
            detail = f"base_version={request.base_version}, expected {status.version}"
            raise JobRefusedError(request.round_id, JobState.STALE_MODEL, detail)
        try:
            if request.blocks != sensor.blocks:
                raise InputError("blocks differs from the sensor's slice")
            blocks = self._get_blocks(sensor)
            delta = parse_values(request.delta, len(blocks), self.config.model.layout)
            table = self.rounds.tensors
            base = self._get_slice(sensor, request.round_id) if table.has_statistics else None
            update = self.jobs.clipper.clip_update(Update(blocks, delta, request.weight), base, table, status)
        except InputError as error:
            raise JobRefusedError(request.round_id, JobState.INVALID_UPDATE, str(error)) from error
        sample = sample_history(self._get_history(sensor), sensor.sensor_id, request.round_id)
        self.delivery.add_update(request.round_id, status.version, sensor.sensor_id, update, sample.times_s)

    def _get_blocks(self, sensor: SensorRecord) -> Blocks:
        return parse_blocks(sensor.blocks, self.config.model.layout)

    def _get_history(self, sensor: SensorRecord, is_offload: bool = False) -> Observations:
        history = self.labels.get_training_history(sensor.plot_id)
        history = self._job_readings.select_covered(sensor, history, is_offload)
        return NO_OBSERVATIONS if self.delivery.sealer.find_obstacle(history.times_s) else history

    def _select_observations(self, sensor: SensorRecord, round_id: int, is_offload: bool) -> Observations:
        if self.labels.is_key_pending:
            raise UnavailableError("the coordinator has not yet accepted the gateway's label key")
        history = self._get_history(sensor, is_offload)
        if len(history.times_s):
            sample = sample_history(history, sensor.sensor_id, round_id)
            self.labels.record_use(sensor.plot_id, sample.times_s)
            return sample
        detail = f"plot_id={sensor.plot_id!r} has no observation for this sensor"
        raise JobRefusedError(round_id, JobState.NO_LABELS, detail)

    def _check_capacity(self, round_id: int) -> None:
        job_limit = self.declarer.get_job_limit(round_id)
        if self.jobs.count_unfinished_jobs(round_id) >= job_limit:
            raise JobRefusedError(round_id, JobState.NO_CAPACITY, f"the job queue is at capacity={job_limit}")


def _compute_observation_tag(observations: Observations) -> int:
    """Return a 16-bit digest of the times of `observations`. Their values must not affect it."""
    return zlib.crc32(observations.times_s.tobytes()) % 0xFFFF + 1
