"""The answer to each request of an authenticated sensor."""

import math
import zlib
from collections.abc import Collection, Iterable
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
from joulefed.gateway.jobs.job_pool import OffloadedJob
from joulefed.gateway.jobs.job_readings import UNKNOWN_MISSING_BYTES, JobReadings
from joulefed.gateway.jobs.model_runner import ModelRunner
from joulefed.gateway.jobs.model_set import ModelSet
from joulefed.gateway.jobs.sensor_faults import SensorFaults
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.aggregation import Update
from joulefed.learning.blocks import ModelSlice, parse_values
from joulefed.learning.history_sample import sample_history
from joulefed.learning.series import NO_OBSERVATIONS, Observations, encode_observations
from joulefed.protocol.messages import CheckIn, Decision, RoundStatus, Row
from joulefed.protocol.models import DEFAULT_MODEL_ID, get_model_bit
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
    clock: Clock
    readings: ReadingsStore
    rounds: RoundTracker
    declarer: Declarer
    reports: ReportSender
    delivery: UpdateDelivery
    models: ModelSet
    airtime: AirtimeSchedule = field(default_factory=AirtimeSchedule)

    def __post_init__(self) -> None:
        self.wall_clock = self.readings.wall_clock
        self.upload_timeouts = UploadTimeouts(self.clock.time_scale, self._report_missing_upload)
        self.faults = SensorFaults()
        self.labels = self.models.default.labels  # Its farm has the sensors as they are enrolled.
        self._deferred_uploads: dict[str, tuple[SensorRecord, ReadingsUpload]] = {}  # By sensor id.
        self._job_readings = JobReadings(
            self.readings, self.config.max_readings_bytes, lambda: self.labels.farm.retirements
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

    def has_job(self, sensor_id: str) -> bool:
        """Return whether the sensor has a job in the newest round. It may have come through a sibling."""
        is_known = self.rounds.core.is_job_known(sensor_id)
        return is_known or self.airtime.has_reservation(self.rounds.status.round_id, sensor_id)

    def count_unfinished_jobs(self, round_id: int) -> int:
        """Return the queued and running offloads of all models."""
        counts = (runner.jobs.count_unfinished_jobs(round_id) for runner in self.models.list_runners())
        return sum(counts) + len(self._deferred_uploads)

    async def queue_deferred_uploads(self) -> None:
        """Queue each upload once the coordinator has named its job's model, forever."""
        while True:
            await self.rounds.changes.wait_for_change(math.inf)
            for sensor, request in list(self._deferred_uploads.values()):
                self._queue_deferred_upload(sensor, request)

    def _handle_check_in(self, sensor: SensorRecord, request: CheckInRequest) -> CheckInReply:
        layout = self.config.model.layout
        has_other_trainer = request.trainer_id not in (None, compute_trainer_id(self.config.model.trainer))
        has_other_model = has_other_trainer or request.layout != (layout.block_count, layout.block_size)
        if has_other_model and not self._can_offload_added_model(request):
            return self._answer_other_model(sensor, request)
        try:  # Before the readings are stored, so that a refused request changes nothing.
            energy_j = sensor.energy.compute_charge(request.energy_level, request.energy_unit)
        except ValueError as error:
            fix = "repeat `joulefed sensor import` with that column, or correct the sensor's gauge"
            fault = ConnectionFault(FaultCause.UNKNOWN_GAUGE, f"sensor {sensor.sensor_id!r}: {error}", fix)
            self.faults.record_fault(sensor.sensor_id, fault)
            raise InputError(str(error)) from error
        self.faults.clear_fault(sensor.sensor_id)
        is_stored = self._job_readings.store_check_in(sensor, request, self._is_brief(sensor))
        if request.stored and not is_stored:
            request = replace(request, missing_bytes=UNKNOWN_MISSING_BYTES)
        check_in = self._build_check_in(sensor, request, energy_j)
        if has_other_model:
            check_in = replace(check_in, has_labels=False, has_other_model=True)
        decision = self.reports.answer_check_in(check_in)
        return replace(self._build_reply(sensor, decision), is_stored=is_stored)

    def _is_brief(self, sensor: SensorRecord) -> bool:
        """Return whether the gateway is overloaded, so that this check-in can get no job."""
        core = self.rounds.core
        return core.overload_interval_s > 0 and not core.is_job_known(sensor.sensor_id)

    def _can_offload_added_model(self, request: CheckInRequest) -> bool:
        """The layout of a sensor's firmware does not matter if its trainer has the gateway's channels."""
        return bool(self.models.added) and any(
            request.trainer_id == compute_trainer_id(runner.config.settings.trainer)
            and tuple(runner.trainer.channel_names) == tuple(self.readings.channel_names)
            for runner in self.models.list_runners()
        )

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
            check_in = replace(
                check_in,
                has_labels=False,
                has_other_model=True,
                excluded_model_bits=self._compute_excluded_bits(()),
            )
            self.reports.answer_check_in(check_in)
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
        runners = self.models.list_runners()
        has_new_readings = bool(request.recent_readings)
        trainable_ids = [
            runner.config.model_id
            for runner in runners
            if not runner.health.is_faulty(
                sensor.sensor_id, round_id, has_new_readings, self._is_brief(sensor)
            )
            and len(self._get_history(runner, sensor).times_s)
        ]
        histories = [runner.labels.get_training_history(sensor.plot_id) for runner in runners]
        return CheckIn(
            sensor_id=sensor.sensor_id,
            boot_count=request.boot_count,
            sequence=request.sequence,
            energy_j=energy_j,
            age_s=request.age_s,
            last_job_round_id=request.last_job_round_id,
            goodput_bps=request.goodput_bps,
            has_labels=DEFAULT_MODEL_ID in trainable_ids,
            profile=request.profile,
            missing_bytes=min(request.missing_bytes, self.config.max_readings_bytes),
            observation_tag=_compute_observation_tag(histories),
            battery=sensor.energy.describe_battery(request.energy_unit),
            excluded_model_bits=self._compute_excluded_bits(trainable_ids),
        )

    def _compute_excluded_bits(self, trainable_ids: Collection[int]) -> int:
        """A model that does not run here needs no bit: the gateway's declaration excludes it."""
        return sum(
            {get_model_bit(model_id) for model_id in self.models.added if model_id not in trainable_ids}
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
                self._receive_upload(sensor, request)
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
                runner = (
                    self._find_job_runner(sensor, request.round_id) if is_offload else self.models.default
                )
                if runner is not None:
                    self._select_observations(runner, sensor, request.round_id, is_offload)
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
            self._select_observations(self.models.default, sensor, request.round_id, is_offload=False)
        )
        model_slice = self._get_slice(sensor, request.round_id)
        context = self.models.default.jobs.find_context(request.round_id)
        if context is None:
            raise UnavailableError(f"the gateway has no hyperparameters of round_id={request.round_id} yet")
        hyperparameters = dict(context.hyperparameters) or None
        return SliceReply(
            status.version, sensor.blocks, model_slice.values.tobytes(), observations, hyperparameters
        )

    def _get_slice(self, sensor: SensorRecord, round_id: int) -> ModelSlice:
        runner = self.models.default
        model_slice = runner.cache.find_base_slice(runner.get_blocks(sensor))
        if model_slice is None:
            raise UnavailableError(f"the gateway is still fetching the model of round_id={round_id}")
        return model_slice

    def _find_job_runner(self, sensor: SensorRecord, round_id: int) -> ModelRunner | None:
        """Return the model of the sensor's offload, or ask the coordinator for it and return None."""
        model_id = self.rounds.core.find_job_model(sensor.sensor_id)
        if model_id is None and self.models.has_added_models():
            self.rounds.core.request_job_model(sensor.sensor_id)
            self.rounds.core_changes.notify_waiters()
            return None
        model_id = model_id or DEFAULT_MODEL_ID
        runner = self.models.find_runner(model_id)
        if runner is None and not self.models.is_starting(model_id):
            raise JobRefusedError(round_id, JobState.NOT_ASSIGNED, f"model_id={model_id} does not run here")
        return runner

    def _receive_upload(self, sensor: SensorRecord, request: ReadingsUpload) -> None:
        runner = self._find_job_runner(sensor, request.round_id)
        if runner is not None:
            self._queue_job(runner, sensor, request)
            return
        self._check_capacity(request.round_id)  # A refusal for the unknown model would cost another upload.
        self._job_readings.store_encoded(sensor, request.readings)
        self._deferred_uploads[sensor.sensor_id] = (sensor, request)

    def _queue_deferred_upload(self, sensor: SensorRecord, request: ReadingsUpload) -> None:
        round_id = request.round_id
        del self._deferred_uploads[sensor.sensor_id]
        try:
            if not self.rounds.is_open(round_id):
                raise JobRefusedError(round_id, JobState.LATE, "the round closed before the job started")
            runner = self._find_job_runner(sensor, round_id)
            if runner is None or runner.labels.is_key_pending:
                self._deferred_uploads[sensor.sensor_id] = (sensor, request)
            else:
                self._queue_job(runner, sensor, request)
        except JobRefusedError as error:
            self.delivery.set_job_status(sensor.sensor_id, error.status)
            self.reports.report_lost_job(round_id, sensor.sensor_id)

    def _queue_job(self, runner: ModelRunner, sensor: SensorRecord, request: ReadingsUpload) -> None:
        observations = self._select_observations(runner, sensor, request.round_id, is_offload=True)
        self._check_capacity(request.round_id)
        readings = self._job_readings.collect_readings(runner.trainer, sensor, request, observations.times_s)
        blocks = runner.get_blocks(sensor)
        labels = encode_observations(observations)
        runner.jobs.submit_job(OffloadedJob(self.rounds.status, sensor.sensor_id, blocks, readings, labels))
        self.rounds.core.record_upload(sensor.sensor_id)

    def _queue_update(self, sensor: SensorRecord, request: UpdateUpload, status: RoundStatus) -> None:
        runner = self.models.default  # Sensors train no other model.
        if request.base_version != status.version:
            detail = f"base_version={request.base_version}, expected {status.version}"
            raise JobRefusedError(request.round_id, JobState.STALE_MODEL, detail)
        try:
            if request.blocks != sensor.blocks:
                raise InputError("blocks differs from the sensor's slice")
            blocks = runner.get_blocks(sensor)
            delta = parse_values(request.delta, len(blocks), self.config.model.layout)
            table = runner.view.tensors
            base = self._get_slice(sensor, request.round_id) if table.has_statistics else None
            update = runner.jobs.clipper.clip_update(
                Update(blocks, delta, request.weight), base, table, status
            )
        except InputError as error:
            raise JobRefusedError(request.round_id, JobState.INVALID_UPDATE, str(error)) from error
        sample = sample_history(self._get_history(runner, sensor), sensor.sensor_id, request.round_id)
        self.delivery.add_update(
            request.round_id, status.version, sensor.sensor_id, update, sample.times_s, runner.view
        )

    def _get_history(
        self, runner: ModelRunner, sensor: SensorRecord, is_offload: bool = False
    ) -> Observations:
        history = runner.labels.get_training_history(sensor.plot_id)
        history = self._job_readings.select_covered(runner.trainer, sensor, history, is_offload)
        return NO_OBSERVATIONS if runner.find_obstacle(history.times_s) else history

    def _select_observations(
        self, runner: ModelRunner, sensor: SensorRecord, round_id: int, is_offload: bool
    ) -> Observations:
        if runner.labels.is_key_pending:
            raise UnavailableError("the coordinator has not yet accepted the gateway's label key")
        history = self._get_history(runner, sensor, is_offload)
        if len(history.times_s):
            sample = sample_history(history, sensor.sensor_id, round_id)
            runner.labels.record_use(sensor.plot_id, sample.times_s)
            return sample
        detail = f"plot_id={sensor.plot_id!r} has no observation for this sensor"
        raise JobRefusedError(round_id, JobState.NO_LABELS, detail)

    def _check_capacity(self, round_id: int) -> None:
        job_limit = self.declarer.get_job_limit(round_id)
        if self.count_unfinished_jobs(round_id) >= job_limit:
            raise JobRefusedError(round_id, JobState.NO_CAPACITY, f"the job queue is at capacity={job_limit}")


def _compute_observation_tag(histories: Iterable[Observations]) -> int:
    """Return a 16-bit digest of the times in `histories`. Their values must not affect it."""
    return zlib.crc32(b"".join(history.times_s.tobytes() for history in histories)) % 0xFFFF + 1
