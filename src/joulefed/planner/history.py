"""What the planner has learned from earlier rounds."""

from typing import ClassVar, NamedTuple

import msgspec
import numpy as np

from joulefed.planner.table import Table
from joulefed.planner.types import Floats, Indexes
from joulefed.protocol.outcomes import DecisionReason


class SensorHistory(Table):
    """One row per sensor. A round number counts the rounds that this partition has opened."""

    COLUMNS: ClassVar = {
        "seen_round_number": ("i8", 0),
        "arrival_s": ("f4", np.inf),
        "served_round_number": ("i8", 0),
        "decided_round_id": ("i8", 0),
        "mode": ("i1", 0),
        "reason": ("i1", DecisionReason.ROUND_NOT_OPEN.value),
        "gateway": ("i4", -1),
    }
    seen_round_number: Indexes  # Of the last check-in or declaration.
    arrival_s: Floats  # Of the first check-in since the newest opening, which may follow the round's end.
    served_round_number: Indexes  # Of the last update in a published version, or the first declaration.
    decided_round_id: Indexes
    mode: Indexes
    reason: Indexes
    gateway: Indexes


class JobSuccessRates(NamedTuple):
    """Probabilities that a job passes a stage."""

    upload: float = 0.9  # The gateway does not report the offload as lost.
    gateway: float = 0.99  # Such an offload yields an update.
    local: float = 0.9


class Statistics(msgspec.Struct):
    """Partition-wide values that persist between rounds."""

    seed: int
    round_number: int = 0
    round_id: int = 0
    opened_at_s: float | None = None
    drain_rates: list[list[float]] = []  # Of the newest rounds; see forecast/drains.py.
    wake_windows_s: list[float] = []  # Of the newest rounds, oldest first.
    close_delay_s: float | None = None  # Of the last published round.
    survival: JobSuccessRates = JobSuccessRates()
    reachable_count: float | None = None  # Forecast of the next round's updates.
    sustainable_count: float = 0.0  # The part of it that following rounds could reach as well.
