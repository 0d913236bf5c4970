"""What the fleet's processes tell the demo, over one socket pair each."""

import asyncio
from collections import defaultdict
from enum import IntEnum
from typing import Any

import msgspec
from msgspec import field

from joulefed.protocol.messages import Decision
from joulefed.simulation.reporting.measures import Outcome

LENGTH_BYTES = 4


class Stage(IntEnum):
    """The steps from a sensor's wake-up to its saved update."""

    CHECK_IN = 0
    JOB = 1
    COMMIT = 2


class JobRecord(msgspec.Struct, array_like=True):
    """A job as its sensor saw it. The fields mean the same as in JOB_DTYPE."""

    round_id: int
    sensor_id: str
    decision: Decision
    reported_j: float
    measured_s: float
    reported_s: float
    charge: float
    started_s: float
    ended_s: float
    actual_j: float = 0.0
    outcome: Outcome = Outcome.CANCELLED  # Applies only if no gateway reports the update as saved.


class Usage(msgspec.Struct, array_like=True):
    """What devices have used in one round, apart from their jobs. The fields are those of RoundResult."""

    message_energy_j: float = 0.0
    wake_count: int = 0
    sensor_message_count: int = 0
    backhaul_request_count: int = 0
    first_reply_job_count: int = 0

    def add_usage(self, other: "Usage") -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


class Report(msgspec.Struct, omit_defaults=True):
    """What has happened in one process since its last report."""

    error: str | None = None
    declared_gateway_count: int = 0
    is_flush: bool = False
    jobs: list[JobRecord] = []
    usage: dict[int, Usage] = field(default_factory=lambda: defaultdict(Usage))  # By round id.
    cell_energy_j: dict[int, float] = {}  # What primary cells hold, by the sensor's index in the fleet.
    saved_updates: list[tuple[int, str]] = []  # (round_id, sensor_id)
    job_models: list[tuple[int, str, int]] = []  # (round_id, sensor_id, model_id), except for model 0.
    held_versions: list[tuple[int, int, float]] = []  # (gateway, version, real Unix time)
    # (gateway, time, the highest capacity that the coordinator can hold from then on)
    capacities: list[tuple[int, float, int]] = []
    processing_delays_s: list[tuple[Stage, float]] = []  # Time beyond what the scenario prescribes.


class Start(msgspec.Struct, tag=True):
    origin_monotonic_s: float


class Flush(msgspec.Struct, tag=True):
    """Asks for a report that also has the unfinished jobs."""


Command = Start | Flush


def write_message(writer: asyncio.StreamWriter, message: Report | Command) -> None:
    payload = msgspec.msgpack.encode(message)
    if not writer.is_closing():
        writer.write(len(payload).to_bytes(LENGTH_BYTES) + payload)


async def read_message(reader: asyncio.StreamReader, message_type: object) -> Any:
    """Return the next message, or None once the other process has ended."""
    try:
        payload = await reader.readexactly(int.from_bytes(await reader.readexactly(LENGTH_BYTES)))
    except (asyncio.IncompleteReadError, ConnectionError):
        return None
    return msgspec.msgpack.decode(payload, type=message_type)


class Reporter:
    """Holds the report that the devices of one process are filling."""

    def __init__(self, writer: asyncio.StreamWriter) -> None:
        self.report = Report()
        self._writer = writer

    def send_report(self) -> None:
        report, self.report = self.report, Report()
        if report != self.report:
            write_message(self._writer, report)
