"""The ledger's columns. Farms, gateways and sensors are the row indexes."""

from enum import IntEnum

import numpy as np

from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import DecisionReason

UNDECLARED = np.iinfo(np.int32).min

# Indexed by DecisionReason.
_REASONS = np.arange(max(DecisionReason) + 1)
_IS_WAITING = np.isin(
    _REASONS, (DecisionReason.STANDBY, DecisionReason.AWAITING_PLAN, DecisionReason.QUORUM_UNREACHABLE)
)
_IS_UNUSED = _IS_WAITING | np.equal(_REASONS, DecisionReason.NOT_NEEDED)


class FarmTable(Table):
    # (farm_count, slot_count); -1 for a slot without a declared gateway.
    gateways: Indexes = add_column("i8", -1, 1)


class GatewayTable(Table):
    farm: Indexes = add_column("i8", -1)
    slot: Indexes = add_column("i8", 0)
    capacity: Indexes = add_column("i8", 0)
    core_count: Indexes = add_column("i8", 1)
    job_cpu_s: Floats = add_column("f8", 0.0)
    max_readings_bytes: Indexes = add_column("i8", 0)  # 0 for no limit.
    # These three are 0 if they are unknown.
    sensor_count: Indexes = add_column("i8", 0)
    slice_parameter_count: Indexes = add_column("i8", 0)
    backhaul_bps: Floats = add_column("f8", 0.0)
    position: Floats = add_column("f8", np.nan)  # See protocol/cohorts.py.
    is_disabled: Mask = add_column("?", False)  # Revoked or without labels, so no link to it counts.
    job_count: Indexes = add_column("i8", 0)  # Offloads of the newest round, offered ones included.
    previous_job_count: Indexes = add_column("i8", 0)
    contact_at_s: Floats = add_column("f8", -np.inf)  # Of the last report, update or declaration.
    report_number: Indexes = add_column("i8", 0)  # The highest; see `Reports`.
    numbered_at_s: Floats = add_column("f8", -np.inf)  # When that report was first recorded.
    previous_numbered_at_s: Floats = add_column("f8", -np.inf)  # That report was sent after this time.
    hold_until_s: Floats = add_column("f8", 0.0)  # The latest that it was told. It explains late updates.
    takes_offers: Mask = add_column("?", False)  # As its last report in the newest round said.
    is_on_standby: Mask = add_column(
        "?", False
    )  # Outside the newest round's cohort, and silent in that round.

    def count_free_slots(self) -> Indexes:
        """Return how many more offloads each gateway may be assigned in this round."""
        counts: Indexes = np.maximum(self.capacity - self.job_count, 0)
        return counts

    def count_siblings(self) -> Indexes:
        """Return how many other gateways can serve jobs in each gateway's farm."""
        is_enabled = ~self.is_disabled
        farm_counts = np.bincount(self.farm + 1, is_enabled).astype(np.int64)
        counts: Indexes = farm_counts[self.farm + 1] - is_enabled
        return counts


class SensorTable(Table):
    farm: Indexes = add_column("i8", 0)
    train_j: Floats = add_column("f8", 0.0)
    train_s: Floats = add_column("f8", 0.0)
    tx_power_w: Floats = add_column("f8", 0.0)
    rx_power_w: Floats = add_column("f8", 0.0)
    idle_power_w: Floats = add_column("f8", 0.0)
    message_j: Floats = add_column("f8", 0.0)
    storage_j: Floats = add_column("f8", 0.0)
    raw_bytes: Floats = add_column("f8", 0.0)
    slice_bytes: Floats = add_column("f8", 0.0)
    profile_tag: Indexes = add_column("u4", 0)  # As `SensorProfile.compute_tag` returns it.
    has_profile: Mask = add_column("?", True)  # False while the recorded one is disputed.


class ReportTable(Table):
    """Each sensor's newest report and decisions. A round number counts the partition's rounds."""

    boot_count: Indexes = add_column("i4", -1)
    sequence: Indexes = add_column("i4", -1)
    last_job_round_id: Indexes = add_column("i8", 0)
    recorded_round_id: Indexes = add_column("i8", 0)
    energy_j: Floats = add_column("f8", np.nan)  # The reported charge, or the allowance of a cell.
    measured_at_s: Floats = add_column("f8", np.nan)
    age_s: Floats = add_column("f8", 0.0)  # Of the measurement, when it was recorded.
    pending_j: Floats = add_column("f8", 0.0)  # Charges of the jobs that may run after the measurement.
    has_labels: Mask = add_column("?", False)  # False also if the sensor may get no job for another reason.
    excluded_model_bits: Indexes = add_column("u2", 0)  # The models to which `has_labels` does not apply.
    relay: Indexes = add_column("i4", -1)
    missing_bytes: Indexes = add_column("i4", 0)
    goodput_bps: Floats = add_column("f8", 0.0, 1)  # By slot.
    observation_tag: Indexes = add_column("i4", 0)
    # Of an MQTT sensor: the bit of each slot that has reported labels for it, by its last two rounds.
    mqtt_slots: Indexes = add_column("i4", 0)
    previous_mqtt_slots: Indexes = add_column("i4", 0)

    seen_round_number: Indexes = add_column("i4", UNDECLARED)  # Of the last check-in or first declaration.
    woke_at_s: Floats = add_column("f8", np.inf)  # The first request since the newest announcement.
    report_delay_s: Floats = add_column("f4", 0.0)  # How long that request waited to be reported.
    poll_at_s: Floats = add_column("f8", np.inf)  # The next request of a sensor that waits for a job.
    # Of the last update in a published version; before one, of the first declaration and the first report.
    served_round_number: Indexes = add_column("i4", 0)
    served_observation_tag: Indexes = add_column("i4", -1)

    decided_round_id: Indexes = add_column("i8", 0)
    mode: Indexes = add_column("i1", 0)
    reason: Indexes = add_column("i1", DecisionReason.ROUND_NOT_OPEN.value)
    gateway: Indexes = add_column("i4", -1)
    decided_budget_j: Floats = add_column("f4", np.nan)
    # The last decision of an earlier round than `decided_round_id`.
    previous_round_id: Indexes = add_column("i8", 0)
    previous_mode: Indexes = add_column("i1", 0)
    previous_reason: Indexes = add_column("i1", DecisionReason.ROUND_NOT_OPEN.value)
    previous_budget_j: Floats = add_column("f4", np.nan)

    def record_decisions(self, decisions: Records, round_id: int) -> None:
        sensors = decisions["sensor"].copy()
        is_first = self.decided_round_id[sensors] != round_id
        first = sensors[is_first]
        self.write_rows(
            first,
            previous_round_id=self.decided_round_id[first],
            previous_mode=self.mode[first],
            previous_reason=self.reason[first],
            previous_budget_j=self.decided_budget_j[first],
            decided_round_id=round_id,
        )
        # A poll after the round has closed does not replace that round's decision. Nor does the poll at which
        # a sensor's wait runs out of time: it could have trained when it first asked.
        reasons = decisions["reason"]
        recorded = self.reason[sensors]
        is_wait_over = (reasons == DecisionReason.DEADLINE.value) & _IS_WAITING[recorded]
        is_unreachable = recorded == DecisionReason.QUORUM_UNREACHABLE.value
        is_wait_over |= (reasons == DecisionReason.NOT_NEEDED.value) & is_unreachable
        is_kept = is_first | ~(is_wait_over | (reasons == DecisionReason.ROUND_NOT_OPEN.value))
        if not is_kept.all():
            decisions = decisions.compress(is_kept)
            sensors = sensors[is_kept]
        self.write_records(sensors, decisions)
        self.write_rows(sensors, decided_budget_j=decisions["budget_j"])

    def finalize_reasons(self, round_id: int, is_published: bool) -> None:
        """Give each sensor that could have trained in `round_id`, and got no job, the round's outcome."""
        is_unused = _IS_UNUSED[self.reason] & (self.decided_round_id == round_id)
        reason = DecisionReason.NOT_NEEDED if is_published else DecisionReason.QUORUM_UNREACHABLE
        self.reason[is_unused] = reason.value


class JobPhase(IntEnum):
    NONE = 0
    OFFERED = 1
    RUNNING = 2  # From here on, the sensor gets no other job in the round.
    ACCEPTED = 3
    LOST = 4


class JobTable(Table):
    """Each sensor's newest job or offer in the newest round."""

    phase: Indexes = add_column("i1", JobPhase.NONE.value)
    mode: Indexes = add_column("i1", 0)
    reason: Indexes = add_column("i1", 0)
    model: Indexes = add_column("i1", 0)  # Its index.
    gateway: Indexes = add_column("i4", -1)
    estimated_j: Floats = add_column("f8", 0.0)
    budget_j: Floats = add_column("f8", 0.0)
    upload_limit_bytes: Indexes = add_column("i4", 0)
    wake_at_s: Floats = add_column("f8", np.inf)
    ended_at_s: Floats = add_column("f8", np.inf)  # When the update or the loss was recorded.
    observation_tag: Indexes = add_column("i4", 0)  # The sensor's, when the job started.
    is_withdrawn: Mask = add_column("?", False)  # Priced with an earlier profile, so it is not repeated.
    # Only for an offer.
    holder: Indexes = add_column("i4", -1)
    limit_j: Floats = add_column("f8", 0.0)
    priority_scale: Floats = add_column("f4", 0.0)
    headroom_j: Floats = add_column("f4", 0.0)
    # These cover the replaced offers too, since any of them may have been handed over.
    charge_j: Floats = add_column("f8", 0.0)
    model_bits: Indexes = add_column("i4", 0)  # The models that the update may be for.
    update_slots: Indexes = add_column("i4", 0)  # Has the bit of each gateway that may send the update,
    offload_slots: Indexes = add_column("i4", 0)  # and here for each whose `job_count` includes the job.
