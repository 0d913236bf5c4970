"""A partition's profiles, reports, jobs and offers. Every replica derives the same ledger from the log.

    budget = reported energy - idle use since the measurement - charges of jobs that may run after it

A commit records updates, reports, losses and a plan, in that order. The owner must plan before it may change
anything, so it records the first three in a `trial`, plans and checks on the result, and rolls back.

A sensor runs at most one job in a round, but it can have had several offers: the owner replaces one when the
links change or the sensor appears at another gateway, without knowing whether it was handed over. So the
sensor is charged the largest limit, and keeps a slot at each gateway, until one holder can account for all.
"""

import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from joulefed.planner.ledger.batteries import BatteryTable, compute_standing_power
from joulefed.planner.ledger.charges import EXPIRY_ROUND_COUNT, ROUND_HISTORY_LENGTH, ChargeTable, ExpiryTable
from joulefed.planner.ledger.energy import EnergyTable, Measurements
from joulefed.planner.ledger.tables import (
    UNDECLARED,
    FarmTable,
    GatewayTable,
    JobPhase,
    JobTable,
    ReportTable,
    SensorTable,
)
from joulefed.planner.table import Columns, Table
from joulefed.planner.types import (
    DECISION_DTYPE,
    OFFER_DTYPE,
    SEQUENCE_BITS,
    Floats,
    Indexes,
    Mask,
    Plan,
    Records,
    Reports,
    RoundSpec,
)
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import SensorProfile
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.settings import RoundSettings

DRAIN_HISTORY_LENGTH = 7
_DEFAULT_PERIOD_S = RoundSettings(quorum=1).period_s
_PROFILE_FIELDS = SensorProfile.__struct_fields__
_EXPLAINED_FIELDS = DECISION_DTYPE[["sensor", "mode", "reason", "gateway", "budget_j"]]
_RUNNING = JobPhase.RUNNING.value


class Balances(NamedTuple):
    """The ledger's entries for some sensors at one time. Every array has one row per sensor."""

    sensors: Indexes
    budget_j: Floats  # Before the reserve is subtracted; NaN without a report.
    measured_at_s: Floats
    goodput_bps: Floats  # (n, slot_count)
    has_labels: Mask
    relays: Indexes  # The gateway that relayed the report; -1 if unknown.
    missing_bytes: Indexes
    cost_scales: Floats  # Multiplies the declared cost of a job.
    is_last_resort: Mask


class Ledger:
    def __init__(self) -> None:
        self.round_id = 0
        self.round_number = 0  # Counts the rounds that this partition has opened.
        self.drain_rates: list[list[float]] = []  # Of the newest rounds; see energy.py.
        self.spec: RoundSpec | None = None  # From a round's announcement until its end.
        self.accepted_count = 0
        self.farms = FarmTable()
        self.gateways = GatewayTable(1)  # So that a masked lookup of gateway -1 is always in range.
        self.expiries = ExpiryTable(ROUND_HISTORY_LENGTH)
        self.sensors = SensorTable()
        self.reports = ReportTable()
        self.charges = ChargeTable()
        self.jobs = JobTable()
        self.energy = EnergyTable()
        self.batteries = BatteryTable()
        self._undo_log: list[tuple[Table, Indexes, Columns]] | None = None

    def get_sensor_tables(self) -> dict[str, Table]:
        return {
            name: getattr(self, name)
            for name in ("sensors", "reports", "charges", "jobs", "energy", "batteries")
        }

    def get_tables(self) -> dict[str, Table]:
        return {
            "farms": self.farms,
            "gateways": self.gateways,
            "expiries": self.expiries,
        } | self.get_sensor_tables()

    @property
    def farm_count(self) -> int:
        return int(np.count_nonzero(self.farms.gateways[:, 0] >= 0))

    @contextmanager
    def trial(self) -> Iterator[None]:
        """Undo the `record_updates`, `record_reports` and `record_lost_jobs` of the block when it ends."""
        self._undo_log, accepted_count = [], self.accepted_count
        self._save_rows(np.arange(self.gateways.row_count), self.gateways)
        try:
            yield
        finally:
            for table, rows, columns in reversed(self._undo_log):
                table.write_rows(rows, columns)
            self._undo_log, self.accepted_count = None, accepted_count

    def _save_rows(self, rows: Indexes, *tables: Table) -> None:
        if self._undo_log is not None:
            self._undo_log += [(table, rows, table.read_rows(rows)) for table in tables]

    # Declarations

    def declare_gateways(self, gateways: Records) -> None:
        """Insert or replace `gateways` (GATEWAY_DTYPE)."""
        self._upsert_rows(self.gateways, gateways, gateways["gateway"])
        self.farms.ensure_width("gateways", int(gateways["slot"].max(initial=0)) + 1)
        self.reports.ensure_width("goodput_bps", self.farms.gateways.shape[1])
        self.farms.gateways[gateways["farm"], gateways["slot"]] = gateways["gateway"]

    def declare_sensors(self, rows: Records) -> None:
        """Insert or replace `rows` (SENSOR_DTYPE). A sensor is declared before its first report."""
        sensors, reports = rows["sensor"].copy(), self.reports
        for table in self.get_sensor_tables().values():
            table.ensure_rows(int(sensors.max(initial=-1)) + 1)
        self.dispute_profiles(sensors[self.find_changed_profiles(rows)])
        self.energy.cost_scale[
            sensors[self.find_changed_profiles(rows, "train_j", "tx_power_w", "rx_power_w")]
        ] = 1
        self._upsert_rows(self.sensors, rows, sensors)
        self.sensors.has_profile[sensors] = True
        self.update_profile_tags(sensors)
        new = sensors[reports.seen_round_number[sensors] == UNDECLARED]
        reports.seen_round_number[new] = reports.served_round_number[new] = self.round_number

    def find_changed_profiles(self, rows: Records, *names: str) -> Mask:
        """Return which of `rows` (SENSOR_DTYPE) change a recorded field of `names`; by default, any."""
        changes = [
            getattr(self.sensors, name)[rows["sensor"]] != rows[name] for name in names or _PROFILE_FIELDS
        ]
        return np.asarray(np.any(changes, axis=0))

    def update_profile_tags(self, sensors: Indexes) -> None:
        profiles = np.column_stack([getattr(self.sensors, name)[sensors] for name in _PROFILE_FIELDS])
        self.sensors.profile_tag[sensors] = list(map(zlib.crc32, profiles.astype("<f8")))

    def dispute_profiles(self, sensors: Indexes) -> None:
        """Require `sensors` to declare themselves again. Their jobs stay charged, but are not repeated."""
        self.sensors.has_profile[sensors] = self.reports.has_labels[sensors] = False
        self.jobs.is_withdrawn[sensors] = True

    def find_silent_sensors(self, since_s: float) -> Indexes:
        """Return the sensors without a measurement since `since_s`, once their jobs have expired too."""
        seen = self.reports.seen_round_number
        sensors = (seen < self.round_number - EXPIRY_ROUND_COUNT).nonzero()[0]
        is_silent: Mask = (seen[sensors] != UNDECLARED) & ~(self.reports.measured_at_s[sensors] >= since_s)
        return sensors[is_silent]

    def forget_sensors(self, sensors: Indexes) -> None:
        """Free the indexes of silent `sensors` for other sensors."""
        for table in self.get_sensor_tables().values():
            table.reset_rows(sensors)

    def _upsert_rows(self, table: Table, rows: Records, indexes: Indexes) -> None:
        table.ensure_rows(int(indexes.max(initial=-1)) + 1)
        self.farms.ensure_rows(int(rows["farm"].max(initial=-1)) + 1)
        table.write_records(indexes, rows)

    # Rounds

    def open_round(self, spec: RoundSpec) -> None:
        """Record the announcement of `spec`, whose opening may be in the future."""
        self.spec, self.round_id, self.round_number = spec, spec.round_id, self.round_number + 1
        self.expiries.record_round(spec)
        self.jobs.reset_rows(slice(None))
        self.reports.woke_at_s[:] = self.reports.poll_at_s[:] = np.inf
        self.gateways.previous_job_count[:] = self.gateways.job_count
        self.gateways.job_count[:], self.gateways.takes_offers[:] = 0, False
        self.gateways.hold_until_s[:] = 0.0

    def end_round(self, is_published: bool) -> None:
        """End the round, if there is one. Its offers can still be resolved."""
        spec, self.spec, self.accepted_count = self.spec, None, 0
        if spec is None:
            return
        reports, jobs = self.reports, self.jobs
        if is_published:
            served = (jobs.phase == JobPhase.ACCEPTED.value).nonzero()[0]
            reports.served_round_number[served] = self.round_number
            reports.served_observation_tag[served] = jobs.observation_tag[served]
        for reason in (DecisionReason.STANDBY, DecisionReason.AWAITING_PLAN):
            reports.reason[reports.reason == reason.value] = DecisionReason.NOT_NEEDED.value

        # Costs are learned from the jobs that have started, not from the limits that were charged.
        assigned_j = jobs.estimated_j * (jobs.phase >= _RUNNING)
        pending_j = np.where(reports.pending_j > 0, reports.pending_j - (jobs.charge_j - assigned_j), 0.0)
        measurements = Measurements(
            reports.energy_j,
            reports.measured_at_s,
            reports.boot_count,
            pending_j,
            assigned_j,
            self.sensors.storage_j,
            self.sensors.idle_power_w,
        )
        rates = self.energy.learn_round(measurements, spec.opened_at_s, spec.settings.period_s)
        if rates is not None:
            self.drain_rates = [*self.drain_rates, rates.tolist()][-DRAIN_HISTORY_LENGTH:]

    # Reports

    def get_balances(self, sensors: Indexes, now_s: float) -> Balances:
        """Return what new jobs of `sensors` may rely on. Such a job would replace an offer of this round."""
        table = self.reports
        return Balances(
            sensors,
            self.get_budgets(sensors, now_s),
            table.measured_at_s[sensors],
            table.goodput_bps.take(sensors, axis=0),
            table.has_labels[sensors],
            table.relay[sensors].astype(np.int64),
            table.missing_bytes[sensors],
            self.get_cost_scales(sensors),
            self.find_last_resorts(sensors),
        )

    def get_budgets(self, sensors: Indexes, now_s: float) -> Floats:
        table = self.reports
        offered_j = self.jobs.charge_j[sensors] * (self.jobs.phase[sensors] < _RUNNING)
        # A clock that steps back must not credit energy.
        age_s = np.maximum(now_s - table.measured_at_s[sensors], table.age_s[sensors])
        idle_j = self.sensors.idle_power_w[sensors] * age_s
        budget_j: Floats = (
            table.energy_j[sensors] - np.maximum(table.pending_j[sensors] - offered_j, 0) - idle_j
        )
        return budget_j

    def get_cost_scales(self, sensors: Indexes) -> Floats:
        return self.energy.estimate_cost_scales(sensors, self.reports.boot_count[sensors])

    def find_last_resorts(self, sensors: Indexes) -> Mask:
        """Return which of `sensors` may get a job only if the round would otherwise be lost."""
        return self.batteries.find_last_resorts(sensors, self.sensors.idle_power_w)

    def compute_standing_power(self, sensors: Indexes) -> Floats:
        table, period_s = self.sensors, self.expiries.period_s[-1]
        period_s = period_s if period_s < np.inf else _DEFAULT_PERIOD_S
        return compute_standing_power(table.idle_power_w[sensors], table.message_j[sensors], period_s)

    def compare_counters(self, rows: Records, now_s: float) -> tuple[Indexes, Mask]:
        """Return the step of the counters in each of `rows` (REPORT_DTYPE), and which rows are outdated.

        A negative step comes from a delayed copy or from an erased device. Such a report counts only once the
        recorded one has expired.
        """
        sensors = rows["sensor"].copy()
        steps: Indexes = (rows["boot_count"] - self.reports.boot_count[sensors]) << 32
        steps += rows["sequence"] - self.reports.sequence[sensors]
        if (is_outdated := steps < 0).any():
            expired_round_ids = self.expiries.find_expired_rounds(now_s - rows["age_s"], rows["age_s"])
            is_outdated &= self.reports.recorded_round_id[sensors] >= expired_round_ids
        return steps, is_outdated

    def record_reports(self, reports: Reports, now_s: float) -> None:
        self._record_senders(reports, now_s)
        if len(reports.releases):
            self._release_offers(reports.releases)
        if len(reports.rows):
            self._record_check_ins(reports.rows, reports.goodput_bps, now_s)
        if len(reports.hand_overs):
            self._record_hand_overs(reports.hand_overs)

    def _record_senders(self, reports: Reports, now_s: float) -> None:
        table, senders, numbers = self.gateways, reports.senders, reports.report_numbers
        table.contact_at_s[senders] = table.contact_at_s[reports.rows["gateway"]] = now_s
        table.takes_offers[senders] = reports.takes_offers
        if not len(numbers):
            return
        reconnected = senders[numbers >> SEQUENCE_BITS > table.report_number[senders] >> SEQUENCE_BITS]
        table.numbered_at_s[senders[numbers > table.report_number[senders]]] = now_s
        table.report_number[senders] = numbers
        if len(reconnected):
            # The earlier connection may have handed these over, so the new one gets them but cannot release.
            offered = (self.jobs.phase == JobPhase.OFFERED.value).nonzero()[0]
            offered = offered[np.isin(self.jobs.holder[offered], reconnected)]
            self._save_rows(offered, self.charges)
            self.charges.resolver[offered] = -1
            self.charges.report_number[offered] = table.report_number[self.jobs.holder[offered]]

    def _record_check_ins(self, rows: Records, goodput_bps: Floats, now_s: float) -> None:
        table, sensors = self.reports, rows["sensor"].copy()
        self._save_rows(sensors, table, self.charges, self.batteries)
        steps, is_outdated = self.compare_counters(rows, now_s)
        table.seen_round_number[sensors] = self.round_number
        will_poll, requested_at_s = rows["poll_after_s"] < MAX_QUANTITY, now_s - rows["waited_s"]
        table.poll_at_s[sensors] = np.where(will_poll, now_s + rows["poll_after_s"], np.inf)
        if self.spec:  # A report may hold the final check-in of a sensor that woke after the previous close.
            requested_at_s[~will_poll & (requested_at_s < self.spec.opened_at_s)] = np.inf
        table.woke_at_s[sensors] = np.minimum(table.woke_at_s[sensors], requested_at_s)
        # The recorded report may not describe the device that sends an outdated one.
        table.has_labels[sensors] = (rows["has_labels"] != 0) & ~is_outdated
        if is_outdated.any():
            kept = (~is_outdated).nonzero()[0]
            rows, goodput_bps, sensors, steps = rows[kept], goodput_bps[kept], sensors[kept], steps[kept]

        # A poll may repeat the measurement while its links and labels have changed.
        slot_count = min(table.goodput_bps.shape[1], goodput_bps.shape[1])
        for slot, column in enumerate(table.goodput_bps.T):
            column[sensors] = goodput_bps[:, slot] if slot < slot_count else 0.0
        table.relay[sensors], table.missing_bytes[sensors] = rows["gateway"], rows["missing_bytes"]
        tags = np.where(rows["observation_tag"], rows["observation_tag"], table.observation_tag[sensors])
        is_first = table.served_observation_tag[sensors] == -1
        table.observation_tag[sensors], table.served_observation_tag[sensors[is_first]] = tags, tags[is_first]
        if len(repeated := (steps == 0).nonzero()[0]):
            # A repetition never adds energy. It can show less, if the device was erased since.
            np.minimum.at(table.energy_j, sensors[repeated], rows["energy_j"][repeated])
            rows = rows.compress(steps != 0)
        if len(rows):
            self._record_measurements(rows, now_s)

    def _record_measurements(self, rows: Records, now_s: float) -> None:
        table, sensors, measured_at_s = self.reports, rows["sensor"].copy(), now_s - rows["age_s"]
        pending_j = self.charges.settle_charges(
            sensors,
            np.maximum(
                rows["last_job_round_id"], self.expiries.find_expired_rounds(measured_at_s, rows["age_s"])
            ),
            self.expiries.find_ended_rounds(now_s, rows["age_s"] + rows["max_delay_s"]),
        )
        table.energy_j[sensors] = self.batteries.record_reports(
            rows,
            elapsed_s=measured_at_s - table.measured_at_s[sensors],
            job_j=table.pending_j[sensors] - pending_j,
            standing_w=self.compute_standing_power(sensors),
            storage_j=self.sensors.storage_j[sensors],
        )
        table.pending_j[sensors], table.age_s[sensors] = pending_j, rows["age_s"]
        table.measured_at_s[sensors], table.recorded_round_id[sensors] = measured_at_s, self.round_id
        table.last_job_round_id[sensors] = rows["last_job_round_id"]
        table.boot_count[sensors], table.sequence[sensors] = rows["boot_count"], rows["sequence"]

    # Jobs and offers

    def record_plan(self, plan: Plan, now_s: float) -> None:
        """Record `plan`, which answers the reports that were recorded at `now_s`."""
        table, charges, decisions = self.reports, self.charges, plan.decisions
        for rows in (plan.terms, plan.assignments):
            np.maximum.at(self.gateways.hold_until_s, rows["gateway"], rows["hold_until_s"])
        if len(plan.offers):
            sensors, holders = plan.offers["sensor"].copy(), plan.offers["holder"]
            is_sole_holder = (self.jobs.update_slots[sensors] == 0) | (charges.resolver[sensors] == holders)
            self._assign_jobs(sensors, plan.offers, plan.offers["limit_j"])
            self.jobs.phase[sensors] = JobPhase.OFFERED.value
            charges.offer_bits[sensors] |= 1
            charges.resolver[sensors] = np.where(is_sole_holder, holders, -1)
            charges.report_number[sensors] = self.gateways.report_number[holders]
        if len(plan.assignments):
            sensors = plan.assignments["sensor"].copy()
            self._assign_jobs(sensors, plan.assignments, plan.assignments["estimated_j"])
            charges.resolver[sensors] = -1
            self._start_jobs(sensors)
        sensors = decisions["sensor"].copy()
        has_job, poll_at_s = self.jobs.phase[sensors] >= _RUNNING, table.poll_at_s[sensors]
        poll_at_s = np.where(poll_at_s > now_s, poll_at_s, decisions["wake_at_s"])
        table.poll_at_s[sensors] = np.where(has_job, np.inf, poll_at_s)
        table.record_decisions(decisions.compress(~has_job), self.round_id)

    def record_updates(self, sensors: Indexes, now_s: float, gateways: Indexes | None = None) -> None:
        """Record the accepted updates of the distinct `sensors`, by default from their jobs' gateways."""
        self.gateways.contact_at_s[self.jobs.gateway[sensors] if gateways is None else gateways] = now_s
        self.accepted_count += self._end_jobs(sensors, JobPhase.ACCEPTED, now_s)

    def record_lost_jobs(self, sensors: Indexes, now_s: float) -> None:
        """Record that the jobs of `sensors` will yield no update. Their energy and slots stay charged."""
        self._end_jobs(sensors, JobPhase.LOST, now_s)

    def get_jobs(self, sensors: Indexes, dtype: np.dtype[np.void] = DECISION_DTYPE) -> Records:
        """Return the jobs or offers of `sensors` as rows of `dtype`."""
        jobs = np.zeros(len(sensors), dtype)
        jobs["sensor"] = sensors
        for name in JobTable.COLUMNS.keys() & (dtype.names or ()):
            jobs[name] = getattr(self.jobs, name)[sensors]
        return jobs

    def find_repeated_jobs(self, sensors: Indexes) -> Mask:
        """Return which of `sensors` must be answered with the job that they already have."""
        return (self.jobs.phase[sensors] >= _RUNNING) & ~self.jobs.is_withdrawn[sensors]

    def find_jobs_at(self, sensors: Indexes, gateways: Indexes) -> Mask:
        """Return whether each of `sensors` has had a job or offer of the newest round at its gateway."""
        has_job: Mask = self.jobs.update_slots[sensors] >> self.gateways.slot[gateways] & 1 != 0
        has_job &= self.gateways.farm[gateways] == self.sensors.farm[sensors]
        return has_job

    def find_releasable_offers(
        self, sensors: Indexes, round_ids: Indexes, senders: Indexes, report_numbers: Indexes
    ) -> Mask:
        """Return which of `sensors` have an offer from an earlier reply on the same connection."""
        charges, offer_numbers = self.charges, self.charges.report_number[sensors]
        is_valid = charges.find_offers(sensors) & (charges.job_round_ids[sensors, -1] == round_ids)
        is_valid &= (charges.resolver[sensors] == senders) | (self.jobs.holder[sensors] == senders)
        is_valid &= offer_numbers >> SEQUENCE_BITS == report_numbers >> SEQUENCE_BITS
        return np.asarray(is_valid & (offer_numbers < report_numbers))

    def find_undelivered_offers(self, holders: Indexes) -> Records:
        """Return the recorded offers (OFFER_DTYPE) that answer the newest reports of `holders`.

        There are some if such a report is a retry, or the first of a new connection. They omit the offers
        that a new profile or a lower capacity has overtaken.
        """
        jobs, table = self.jobs, self.gateways
        numbers = np.full(table.row_count, -1)
        numbers[holders] = table.report_number[holders]
        sensors = (jobs.phase == JobPhase.OFFERED.value).nonzero()[0]
        sensors = sensors[self.charges.report_number[sensors] == numbers[jobs.holder[sensors]]]
        offers = self.get_jobs(
            sensors[self.reports.has_labels[sensors] & ~jobs.is_withdrawn[sensors]], OFFER_DTYPE
        )
        is_full = (table.job_count > table.capacity)[offers["gateway"]] & (
            offers["mode"] == Mode.OFFLOAD.value
        )
        return offers.compress(~is_full & ~table.is_disabled[offers["gateway"]])

    def find_earlier_charges(self, sensors: Indexes) -> tuple[Indexes, Floats]:
        """Return each sensor's newest charged round before this one, and its pending charges up to that."""
        older_ids, newest_ids = self.charges.job_round_ids[sensors, -2:].T
        round_ids = np.where(newest_ids == self.round_id, older_ids, newest_ids)
        return round_ids, self.reports.pending_j[sensors] - self.jobs.charge_j[sensors]

    def count_started_jobs(self) -> tuple[int, int]:
        """Return how many jobs of the newest round have started, and how many of those are offloads."""
        modes = self.jobs.mode * (self.jobs.phase >= _RUNNING)
        return int(np.count_nonzero(modes)), int(np.count_nonzero(modes == Mode.OFFLOAD.value))

    def find_new_offloads(self, jobs: Records) -> Mask:
        """Return which of `jobs` need a slot that their sensor does not have yet."""
        is_new: Mask = self.jobs.offload_slots[jobs["sensor"]] >> self.gateways.slot[jobs["gateway"]] & 1 == 0
        is_new &= jobs["mode"] == Mode.OFFLOAD.value
        return is_new

    def _assign_jobs(self, sensors: Indexes, rows: Records, limits_j: Floats) -> None:
        jobs, is_new_offload = self.jobs, self.find_new_offloads(rows)
        self.charges.append_charges(sensors[jobs.update_slots[sensors] == 0], self.round_id)
        slot_bits = 1 << self.gateways.slot[rows["gateway"]]
        np.add.at(self.gateways.job_count, rows["gateway"][is_new_offload], 1)
        jobs.offload_slots[sensors] |= slot_bits * is_new_offload
        jobs.update_slots[sensors] |= slot_bits
        jobs.is_withdrawn[sensors] = False
        jobs.write_records(sensors, rows)
        self._change_charges(sensors, np.maximum(jobs.charge_j[sensors], limits_j))

    def _change_charges(self, sensors: Indexes, charge_j: Floats) -> None:
        """Change the newest charge of `sensors`, which is pending."""
        costs_j, pending_j = self.charges.job_costs_j[:, -1], self.reports.pending_j
        pending_j[sensors] = np.maximum(pending_j[sensors] - costs_j[sensors], 0.0) + charge_j
        costs_j[sensors] = charge_j
        self.jobs.charge_j[sensors] = charge_j * (self.jobs.update_slots[sensors] != 0)

    def _start_jobs(self, sensors: Indexes) -> None:
        """Record that `sensors`, which have had a job or an offer in this round, were told to run one."""
        jobs = self.jobs
        self.charges.offer_bits[sensors] &= 0xFE
        jobs.phase[sensors] = np.maximum(jobs.phase[sensors], _RUNNING)
        jobs.observation_tag[sensors] = self.reports.observation_tag[sensors]
        self.reports.poll_at_s[sensors] = np.inf
        self.reports.record_decisions(self.get_jobs(sensors, _EXPLAINED_FIELDS), self.round_id)

    def _record_hand_overs(self, rows: Records) -> None:
        sensors, jobs = rows["sensor"].copy(), self.jobs
        self._save_rows(sensors, jobs, self.charges, self.reports, self.energy)
        self.charges.offer_bits[sensors] &= 0xFE
        rows, sensors = rows.compress(is_current := ~rows["is_of_earlier_round"]), sensors[is_current]
        jobs.write_records(sensors, rows)
        jobs.estimated_j[sensors] = costs_j = np.minimum(rows["estimated_j"], jobs.charge_j[sensors])
        is_resolved = self.charges.resolver[sensors] >= 0
        self._change_charges(sensors[is_resolved], costs_j[is_resolved])
        self.charges.resolver[sensors] = -1
        # The gateway priced the upload from the check-in that it reports with the hand-over.
        is_incremental = (rows["mode"] == Mode.OFFLOAD.value) & (
            rows["gateway"] == self.reports.relay[sensors]
        )
        jobs.upload_limit_bytes[sensors] = self.reports.missing_bytes[sensors] * is_incremental
        if self.spec is None:  # `end_round` did not know of these jobs.
            self.energy.spent_j[sensors] += costs_j * (jobs.phase[sensors] < _RUNNING)
        self._start_jobs(sensors)

    def _release_offers(self, sensors: Indexes) -> None:
        """Release the offer behind the newest charge of `sensors`, which may be of an earlier round."""
        jobs, sensors = self.jobs, sensors[self.charges.find_offers(sensors)]
        self._save_rows(sensors, jobs, self.charges, self.reports)
        jobs.phase[sensors] = JobPhase.NONE.value
        sensors = sensors[self.charges.resolver[sensors] >= 0]
        self._change_charges(sensors, np.zeros(len(sensors)))
        self.charges.remove_newest_charges(sensors)
        gateways = self.farms.gateways.take(self.sensors.farm[sensors], axis=0)
        has_slot = jobs.offload_slots[sensors, None] >> np.arange(gateways.shape[1]) & 1 != 0
        np.subtract.at(self.gateways.job_count, gateways[has_slot], 1)
        jobs.offload_slots[sensors] = jobs.update_slots[sensors] = 0

    def _end_jobs(self, sensors: Indexes, phase: JobPhase, now_s: float) -> int:
        """Return how many jobs enter `phase`. An update overrides a loss, and either implies a hand-over."""
        jobs, previous = self.jobs, self.jobs.phase[sensors]
        is_final = (previous == JobPhase.ACCEPTED.value) | (previous == phase.value)
        sensors = sensors[(jobs.update_slots[sensors] != 0) & ~is_final]
        self._save_rows(sensors, jobs)
        if len(offered := sensors[jobs.phase[sensors] < _RUNNING]):
            self._save_rows(offered, self.charges, self.reports)
            jobs.wake_at_s[offered] = now_s
            self._start_jobs(offered)
        jobs.phase[sensors], jobs.ended_at_s[sensors] = phase.value, now_s
        return len(sensors)
