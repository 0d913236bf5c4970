"""The record of one run, which is the checker's only input.

Times are real seconds on the machine's monotonic clock, which no injected clock skew affects.
"""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from joulefed.protocol.messages import Reply, Request
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.sensor_messages import JobStatus
from joulefed.protocol.settings import ModelLayout, RoundSettings

SLICE_DECAY = 0.05


class Exchange(msgspec.Struct, array_like=True, gc=False):
    """One attempt of one request. `reply` is None if the outcome is unknown."""

    farm_id: str
    gateway_id: str
    replica: str
    request: Request
    sent_at_s: float
    reply: Reply | None = None
    received_at_s: float = float("inf")


class RoundOutcome(msgspec.Struct):
    """A round as the operator's API lists it."""

    round_id: int
    phase: RoundPhase
    version: int
    quorum: int
    update_count: int
    source_version: int | None = None  # Set if the round is a rollback.
    farm_count: int = 0
    assigned_count: int = 0


class DeviceSensor(msgspec.Struct):
    """A reference sensor, whose update is `last_reading - SLICE_DECAY * slice`."""

    blocks: list[int]
    last_reading: float
    job_statuses: list[tuple[float, JobStatus]] = []  # From each answer to a check-in, with its time.
    power_loss_count: int = 0
    decided_at_s: float = 0.0  # When it last got a decision, as opposed to the gateway's interim answer.


class History(msgspec.Struct):
    settings: RoundSettings
    layout: ModelLayout
    time_scale: float
    replica_count: int
    exchanges: list[Exchange] = []
    rounds: list[RoundOutcome] = []
    models: dict[int, bytes] = {}  # By version: float32 (block_count, block_size).
    # By replica and batch marker: when an fsync of a file that contains the marker first returned.
    sync_times_s: dict[str, dict[bytes, float]] = {}
    may_expire: bool = False  # Whether retention can delete a round during the run.
    requested_rollbacks: list[int] = []  # The source version of each.
    confirmed_rollbacks: list[int] = []
    device_sensors: dict[str, DeviceSensor] = {}
    nonce_digests: list[bytes] = []  # Of the key and the nonce of each OSCORE encryption.

    def select_exchanges(self, request_type: type, reply_type: type = object) -> Iterator[Exchange]:
        """Yield the exchanges with these message types."""
        for exchange in self.exchanges:
            if isinstance(exchange.request, request_type) and isinstance(exchange.reply, reply_type):
                yield exchange


def save_history(path: Path, history: History) -> None:
    path.write_bytes(msgspec.msgpack.encode(history))


def load_history(path: Path) -> History:
    return msgspec.msgpack.decode(path.read_bytes(), type=History)
