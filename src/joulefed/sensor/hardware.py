"""What the reference sensor needs from a device, or from a model of one. Durations are scaled seconds."""

from typing import NamedTuple, Protocol, runtime_checkable

import msgspec

from joulefed.protocol.messages import Decision, SensorProfile
from joulefed.protocol.sensor_energy import EnergyUnit
from joulefed.protocol.sensor_messages import CheckInReply, JobState


class JobLostError(Exception):
    """Raised by the hardware during a job. The sensor abandons the job and sleeps until the next round."""


class PowerLossError(Exception):
    """Raised by any method of the hardware. The sensor loses its memory, waits for power, and boots."""


class EnergyMeasurement(NamedTuple):
    level: float
    age_s: float
    last_job_round_id: int  # Round of the last job that ended before the measurement; 0 if none.
    unit: EnergyUnit = EnergyUnit.JOULES


class PersistentState(msgspec.Struct, frozen=True):
    """Everything that must survive a brown-out."""

    boot_count: int = 0
    started_round_id: int = 0  # Round of the last job that started. Its budget covers one attempt only.
    key_generations: dict[str, int] = {}  # By gateway: the highest that has authenticated itself.


class SensorHardware(Protocol):
    async def wait_for_power(self) -> None:
        """Return when the sensor can boot. It then checks in at once."""

    def load_state(self) -> PersistentState: ...

    def save_state(self, state: PersistentState) -> None:
        """Store `state` atomically and durably. Called once per boot and once per job."""

    async def sleep(self, duration_s: float) -> None: ...

    async def sleep_until_round(self, round_id: int, opening_after_s: float) -> None:
        """Sleep for `opening_after_s`, which is negative if overdue, plus an offset in the wake window.

        It is called again with the same `round_id` if that round has not opened by then.
        """

    def get_profile(self) -> SensorProfile: ...

    def measure_energy(self) -> EnergyMeasurement: ...

    def measure_goodput(self) -> dict[str, float]:
        """Return the bits per second to each gateway in reach, net of retries."""

    def read_readings(self) -> bytes:
        """Return the encoded readings of a job: at most `raw_bytes` of the profile."""

    def get_oldest_reading_time(self) -> int:
        """Return the Unix time of the first row of `read_readings`, or 0 if it is unknown."""

    def read_recent_readings(self) -> bytes:
        """Return at most MAX_RECENT_READINGS_BYTES of encoded readings for the forecast, or no bytes."""

    async def send_message(self) -> None:
        """Called before each small request, which costs `message_j` with its reply."""

    async def transmit_bytes(self, gateway_id: str, byte_count: int) -> None:
        """Called at the start of the reserved airtime. The upload is sent when it returns."""

    async def receive_bytes(self, gateway_id: str, byte_count: int) -> None:
        """Called when the slice has been fetched, at the start of the reserved airtime."""

    async def power_training(self) -> None:
        """Called before a local training pass, which costs `train_j`."""

    def record_reply(self, reply: CheckInReply) -> None:
        """Called with the answer to each check-in, which has the time and the last job's state."""

    def start_job(self, round_id: int, decision: Decision) -> None:
        """Called when the sensor receives its assignment, before it sleeps for `decision.wait_s`."""

    def end_job(self, round_id: int, state: JobState) -> None:
        """Called once per `start_job`. `state` is RECEIVED, a refusal, or UNKNOWN for an aborted job."""


@runtime_checkable
class IncrementalHardware(Protocol):
    """The optional part of a SensorHardware that lets it send only the readings that a gateway lacks."""

    def count_upload_bytes(self, gateway_id: str, payload_bytes: int) -> int:
        """Return the bytes that the radio sends for `payload_bytes` of encoded readings."""


@runtime_checkable
class SharedSourceHardware(Protocol):
    """The optional part of a SensorHardware whose source of readings can have those of another farm."""

    def needs_farm_id(self) -> bool:
        """Called before each check-in at a gateway that may name its farm."""

    def set_farm_id(self, farm_id: str | None) -> None:
        """Called with the gateway's answer, which is None for a release before 0.4.0."""


@runtime_checkable
class WithdrawingHardware(Protocol):
    """The optional part of a SensorHardware that can find out later that a value was wrong."""

    def get_withdrawals(self) -> dict[str, bytes]:
        """Return, by gateway id, the encoded readings that it may still have to delete."""

    def confirm_withdrawal(self, gateway_id: str) -> None:
        """Called when the gateway has none of the values of its withdrawal."""
