"""Constructors of DECISION_DTYPE records."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from joulefed.planner.options import Options
from joulefed.planner.types import DECISION_DTYPE, Floats, Indexes, Records
from joulefed.protocol.outcomes import DecisionReason, Mode

NO_JOBS: Records = np.empty(0, DECISION_DTYPE)
# NumPy copies opaque rows with memcpy, but structured rows field by field, which is several times slower.
_OPAQUE_ROW = np.dtype((np.void, DECISION_DTYPE.itemsize))


def build_sit_outs(sensors: Indexes, budget_j: Floats, reasons: ArrayLike, poll_at_s: ArrayLike) -> Records:
    return _build_records(sensors, Mode.SIT_OUT.value, reasons, -1, 0.0, budget_j, poll_at_s, np.inf)


def build_local_jobs(options: Options, rows: Indexes, wake_at_s: ArrayLike, finish_at_s: Floats) -> Records:
    return _build_records(
        options.sensors[rows],
        Mode.LOCAL.value,
        DecisionReason.FASTEST.value,
        options.local_gateways[rows],
        options.local_j[rows],
        options.budget_j[rows],
        wake_at_s,
        finish_at_s,
    )


def build_offloads(
    options: Options, rows: Indexes, slots: Indexes, wake_at_s: ArrayLike, finish_at_s: Floats
) -> Records:
    return _build_records(
        options.sensors[rows],
        Mode.OFFLOAD.value,
        DecisionReason.FASTEST.value,
        options.gateways[rows, slots],
        options.offload_j[rows, slots],
        options.budget_j[rows],
        wake_at_s,
        finish_at_s,
        options.offload_bytes[rows, slots],
    )


def concatenate_decisions(parts: Sequence[Records]) -> Records:
    if len(parts) == 1:
        return parts[0]
    return np.concatenate([part.view(_OPAQUE_ROW) for part in (NO_JOBS, *parts)]).view(DECISION_DTYPE)


def overwrite_decisions(decisions: Records, rows: Indexes | slice, replacements: Records) -> None:
    decisions.view(_OPAQUE_ROW)[rows] = replacements.view(_OPAQUE_ROW)


def keep_best_jobs(jobs: Records, priorities: Floats, job_count: int) -> Records:
    """Return the `job_count` jobs with the lowest `priorities`, in their original order."""
    if len(jobs) <= job_count:
        return jobs
    return jobs.take(np.sort(priorities.argsort(kind="stable")[:job_count]))


def _build_records(sensors: Indexes, *columns: ArrayLike) -> Records:
    """`columns` are in the order of the fields. Further fields are 0."""
    records = np.zeros(len(sensors), DECISION_DTYPE)
    for name, column in zip(DECISION_DTYPE.names or (), (sensors, *columns), strict=False):
        records[name] = column
    return records
