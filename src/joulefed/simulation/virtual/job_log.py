"""Every job and offer that the coordinator committed in one round, as the measures need them."""

import numpy as np

from joulefed.planner.arrays import build_records, concatenate_records
from joulefed.planner.types import Floats, Indexes, Records, Reports
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.reporting.measures import JOB_DTYPE, Outcome
from joulefed.simulation.virtual.sensor_state import SensorState


class JobLog:
    """It keeps its own record of reports and slots, so that it does not trust the planner's ledger."""

    def __init__(self, state: SensorState, gateway_count: int) -> None:
        self._state = state
        self._parts: list[Records] = [np.empty(0, JOB_DTYPE)]
        # The gateways at which each sensor has a slot, or -1. A farm's gateways have consecutive indexes.
        self._slot_gateways = np.full((len(state.relay_gateways), MAX_GATEWAYS_PER_FARM), -1, np.int32)
        self._released_counts = np.zeros(gateway_count + 1, np.int64)  # The last is for gateway -1.

    def record_reports(self, reports: Reports, sent_s: Floats) -> None:
        """`sent_s` is by gateway."""
        state, rows, sensors = self._state, reports.rows, reports.rows["sensor"].copy()
        state.recorded_j[sensors], state.recorded_age_s[sensors] = rows["energy_j"], rows["age_s"]
        state.recorded_sent_s[sensors] = sent_s[rows["gateway"]]
        self._free_slots(reports.releases)

    def add_jobs(self, jobs: Records, capacities: Indexes, *, is_offer: bool = False) -> None:
        """Add firm jobs, hand-overs or offers. Each replaces its sensor's offer at the same gateway."""
        sensors = jobs["sensor"].copy()
        gateways = jobs["gateway"].copy()
        is_offload = jobs["mode"] == Mode.OFFLOAD.value
        columns = gateways % MAX_GATEWAYS_PER_FARM
        has_slot = is_offload & (self._slot_gateways[sensors, columns] == gateways)
        self._parts.append(
            build_records(
                JOB_DTYPE,
                len(jobs),
                sensor=sensors,
                gateway=gateways,
                mode=jobs["mode"],
                outcome=Outcome.CANCELLED.value,
                capacity=np.where(has_slot, np.iinfo(np.int32).max, capacities[gateways]),
                reported_j=self._state.recorded_j[sensors],
                measured_s=self._state.recorded_sent_s[sensors] - self._state.recorded_age_s[sensors],
                reported_s=self._state.recorded_sent_s[sensors],
                ended_s=-np.inf if is_offer else np.inf,
                budget_j=jobs["budget_j"],
                estimated_j=jobs["limit_j" if is_offer else "estimated_j"],
            )
        )
        np.add.at(self._released_counts, gateways[has_slot], 1)
        self._parts[-1]["released_count"] = self._released_counts[gateways]
        # An offer that crosses the report of a hand-over has the same slot, and the gateway drops it.
        self._slot_gateways[sensors[is_offload], columns[is_offload]] = gateways[is_offload]

    def get_jobs(self) -> Records:
        """Return JOB_DTYPE rows. `ended_s` is infinite for those that a sensor may have been told to run."""
        return concatenate_records(self._parts)

    def _free_slots(self, sensors: Indexes) -> None:
        np.add.at(self._released_counts, self._slot_gateways[sensors], 1)
        self._slot_gateways[sensors] = -1
