"""A partition's profiles, reports, jobs and offers. Every replica derives the same ledger from the log.

    budget = reported energy - idle use since the measurement - charges of jobs that may run after it

A commit records updates, reports, losses and a plan, in that order. The owner must plan before it knows that
the commit succeeds, so it records the first three in a `trial`, which it keeps only then. Those three
therefore change columns only through `Table.write_rows`, which logs the old values.

A sensor runs at most one job in a round, but it can have had several offers: the owner replaces one when the
links change, without knowing whether it was handed over. So the sensor is charged the largest limit, and
keeps a slot at each gateway, until one holder can account for all. Only that holder knows whether to drop a
replacement, so through any other gateway or connection the sensor can get only the job that it was offered.
"""

import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import sort_keys
from joulefed.planner.ledger.batteries import BatteryTable, compute_standing_power
from joulefed.planner.ledger.charges import EXPIRY_ROUND_COUNT, ROUND_HISTORY_LENGTH, ChargeTable, ExpiryTable
from joulefed.planner.ledger.costs import compute_upload_bytes
from joulefed.planner.ledger.energy import EnergyTable
from joulefed.planner.ledger.tables import (
    UNDECLARED,
    FarmTable,
    GatewayTable,
    JobPhase,
    JobTable,
    ReportTable,
    SensorTable,
)
from joulefed.planner.table import Table, UndoLog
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
from joulefed.protocol.cohorts import find_standby
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import SensorProfile
from joulefed.protocol.models import MAX_MODEL_COUNT
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_energy import MQTT_BUDGET_J, MQTT_GOODPUT_BPS
from joulefed.protocol.settings import RoundSettings

DRAIN_HISTORY_LENGTH = 7
MAX_UNSORTED_FRACTION = 0.02  # Of the sensors. Most commits of a large partition declare a few.
_DEFAULT_PERIOD_S = RoundSettings(quorum=1).period_s
_PROFILE_FIELDS = SensorProfile.__struct_fields__
_EXPLAINED_FIELDS = DECISION_DTYPE[["sensor", "mode", "reason", "gateway", "budget_j"]]
_RUNNING, _OFFLOAD = JobPhase.RUNNING.value, Mode.OFFLOAD.value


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
    is_bound: Mask | None = None  # See `find_bound_sensors`. A forecast omits it, since a release ends it.


class Ledger:
    def __init__(self) -> None:
        self.round_id = 0
        self.round_number = 0  # Counts the rounds that this partition has opened.
        self.drain_rates: list[list[float]] = []  # Of the newest rounds; see energy.py.
        self.spec: RoundSpec | None = None  # From a round's announcement until its end.
        self.accepted_count = 0
        # Disabled only for new jobs. The coordinator sets them before each plan, and no checkpoint has them.
        self.quarantined_gateways: Indexes = np.empty(0, np.int64)
        # Likewise, by gateway: the models that it may serve, and its CPU time for a job of each model index.
        self.model_bits: Indexes = np.empty(0, np.int32)
        self.model_job_cpu_s: Floats = np.empty((0, MAX_MODEL_COUNT))  # 0 stands for `job_cpu_s`.
        self.farms = FarmTable()
        self.gateways = GatewayTable(1)  # So that a masked lookup of gateway -1 is always in range.
        self.expiries = ExpiryTable(ROUND_HISTORY_LENGTH)
        self.sensors = SensorTable()
        self.reports = ReportTable()
        self.charges = ChargeTable()
        self.jobs = JobTable()
        self.energy = EnergyTable()
        self.batteries = BatteryTable()
        # The first sensors in the order of their farms, and the offset of each farm's first.
        self._sensors_by_farm: Indexes = np.empty(0, np.int64)
        self._farm_offsets: list[int] = []

    def get_tables(self) -> dict[str, Table]:
        return {name: value for name, value in vars(self).items() if isinstance(value, Table)}

    def get_sensor_tables(self) -> tuple[Table, ...]:
        return (self.sensors, self.reports, self.charges, self.jobs, self.energy, self.batteries)

    @property
    def farm_count(self) -> int:
        return int(np.count_nonzero(self.farms.gateways[:, 0] >= 0))

    @contextmanager
    def trial(self) -> Iterator[None]:
        """Undo the block's `record_updates`, `record_reports` and `record_lost_jobs`. Trials may nest."""
        outer_log, accepted_count, undo_log = self.jobs.undo_log, self.accepted_count, UndoLog()
        self._set_undo_log(undo_log)
        try:
            yield
        finally:
            if self.jobs.undo_log is undo_log:
                for column, rows, values in reversed(undo_log):
                    column[rows] = values
                self._set_undo_log(outer_log)
                self.accepted_count = accepted_count

    def keep_trial(self) -> None:
        """End the trial without undoing it."""
        self._set_undo_log(None)

    def _set_undo_log(self, undo_log: UndoLog | None) -> None:
        for table in self.get_tables().values():
            table.undo_log = undo_log

    # Declarations

    def declare_gateways(self, gateways: Records) -> None:
        """Insert or replace `gateways` (GATEWAY_DTYPE)."""
        self._upsert_rows(self.gateways, gateways, gateways["gateway"])
        self.farms.ensure_width("gateways", int(gateways["slot"].max(initial=0)) + 1)
        self.reports.ensure_width("goodput_bps", self.farms.gateways.shape[1])
        self.farms.gateways[gateways["farm"], gateways["slot"]] = gateways["gateway"]

    def get_model_bits(self) -> Indexes:
        """Return `model_bits` for every gateway. One that it does not cover yet may serve any model."""
        if (missing_count := self.gateways.row_count - len(self.model_bits)) > 0:
            all_bits = np.full(missing_count, 2**MAX_MODEL_COUNT - 1, np.int32)
            self.model_bits = np.append(self.model_bits, all_bits)
        return self.model_bits

    def declare_sensors(self, rows: Records) -> None:
        """Insert or replace `rows` (SENSOR_DTYPE). A sensor is declared before its first report."""
        sensors, reports = rows["sensor"].copy(), self.reports
        for table in self.get_sensor_tables():
            table.ensure_rows(int(sensors.max(initial=-1)) + 1)
        self.dispute_profiles(sensors[self.find_changed_profiles(rows)])
        has_new_costs = self.find_changed_profiles(rows, "train_j", "tx_power_w", "rx_power_w")
        self.energy.reset_costs(sensors[has_new_costs])
        if (sensors[self.sensors.farm[sensors] != rows["farm"]] < len(self._sensors_by_farm)).any():
            self._sensors_by_farm = self._sensors_by_farm[:0]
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
        """Return the sensors without a new report since `since_s`, once their jobs have expired too."""
        seen = self.reports.seen_round_number
        sensors = (seen < self.round_number - EXPIRY_ROUND_COUNT).nonzero()[0]
        reported_at_s = self.reports.measured_at_s[sensors] + self.reports.age_s[sensors]
        is_silent: Mask = (seen[sensors] != UNDECLARED) & ~(reported_at_s >= since_s)
        return sensors[is_silent]

    def forget_sensors(self, sensors: Indexes) -> None:
        """Free the indexes of silent `sensors` for other sensors."""
        for table in self.get_sensor_tables():
            table.reset_rows(sensors)
        self._sensors_by_farm = self._sensors_by_farm[:0]

    def _upsert_rows(self, table: Table, rows: Records, indexes: Indexes) -> None:
        table.ensure_rows(int(indexes.max(initial=-1)) + 1)
        self.farms.ensure_rows(int(rows["farm"].max(initial=-1)) + 1)
        table.write_records(indexes, rows)

    def _cover_farms(self, farms: set[int]) -> Indexes:
        """Return distinct sensors that include those of `farms`, and few others."""
        sensor_count = self.sensors.row_count
        if len(self._sensors_by_farm) < (1 - MAX_UNSORTED_FRACTION) * sensor_count:
            self._sensors_by_farm = sort_keys(self.sensors.farm)
            self._farm_offsets = [0, *np.bincount(self.sensors.farm).cumsum().tolist()]
        order = self._sensors_by_farm
        offsets = self._farm_offsets
        parts = [order[offsets[farm] : offsets[farm + 1]] for farm in farms if farm + 1 < len(offsets)]
        return np.concatenate([*parts, np.arange(len(order), sensor_count)])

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
        self.gateways.is_on_standby[:] = (
            find_standby(spec.cohort, self.gateways.position) if spec.cohort else False
        )

    def end_round(self, is_published: bool) -> None:
        """End the round, if there is one. Its offers can still be resolved."""
        spec, self.spec, self.accepted_count = self.spec, None, 0
        if spec is None:
            return
        reports, jobs = self.reports, self.jobs
        if is_published:
            served = self.find_accepted_sensors()
            reports.served_round_number[served] = self.round_number
            reports.served_observation_tag[served] = jobs.observation_tag[served]
        reports.finalize_reasons(self.round_id, is_published)
        rates = self.energy.learn_round(reports, self.sensors, jobs, self.batteries, spec)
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

    def merge_mqtt_reports(self, balances: Balances) -> None:
        """Add the links and labels that an MQTT sensor's other gateways have reported to `balances`.

        The result serves only counts: a gateway runs a job only in answer to its own check-in.
        """
        table, sensors = self.reports, balances.sensors
        rows = find_mqtt_reports(table.boot_count[sensors], table.energy_j[sensors]).nonzero()[0]
        if len(sensors := sensors[rows]):
            slots = table.mqtt_slots[sensors] | table.previous_mqtt_slots[sensors]
            has_link = slots[:, None] >> np.arange(table.goodput_bps.shape[1]) & 1
            balances.goodput_bps[rows], balances.has_labels[rows] = has_link * MQTT_GOODPUT_BPS, slots != 0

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

    def get_job_budgets(self, sensors: Indexes, now_s: float) -> Floats:
        """Return what the started jobs of `sensors` may cost: the budgets before those jobs' own charges."""
        own_j = self.jobs.charge_j[sensors] * ~self.find_settled_jobs(sensors)
        budget_j: Floats = self.get_budgets(sensors, now_s) + own_j
        return budget_j

    def find_settled_jobs(self, sensors: Indexes) -> Mask:
        """Return which of `sensors` have a report that reflects their job of the newest round."""
        return self.reports.last_job_round_id[sensors] >= self.round_id

    def get_cost_scales(self, sensors: Indexes) -> Floats:
        return self.energy.estimate_cost_scales(sensors, self.reports.boot_count[sensors], self.batteries)

    def get_upload_bytes(self, sensors: Indexes, gateways: Indexes) -> Floats:
        """Return the size of each sensor's offload to its gateway, by the recorded reports."""
        raw_bytes, table = self.sensors.raw_bytes[sensors], self.reports
        return compute_upload_bytes(raw_bytes, table.missing_bytes[sensors], gateways == table.relay[sensors])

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
        recorded one has expired, or if a gateway has made it for an MQTT sensor in the newest round.
        """
        sensors = rows["sensor"].copy()
        steps: Indexes = (rows["boot_count"] - self.reports.boot_count[sensors]) << 32
        steps += rows["sequence"] - self.reports.sequence[sensors]
        if (is_outdated := steps < 0).any():
            expired_round_ids = self.expiries.find_expired_rounds(now_s, rows["age_s"])
            is_outdated &= self.reports.recorded_round_id[sensors] >= expired_round_ids
            is_mqtt = find_mqtt_reports(rows["boot_count"], rows["energy_j"])
            is_outdated &= ~(is_mqtt & (rows["sequence"] == self.round_id))
        return steps, is_outdated

    def record_reports(self, reports: Reports, now_s: float) -> Mask:
        """Return which of `reports.rows` are outdated."""
        self._record_senders(reports, now_s)
        if len(reports.releases):
            self._release_offers(reports.releases)
        is_outdated = self._record_check_ins(*reports[:2], now_s) if len(reports.rows) else np.empty(0, bool)
        if len(reports.hand_overs):
            self._record_hand_overs(reports.hand_overs)
        return is_outdated

    def _record_senders(self, reports: Reports, now_s: float) -> None:
        table, senders, numbers = self.gateways, reports.senders, reports.report_numbers
        table.write_rows(np.append(senders, reports.rows["gateway"]), contact_at_s=now_s)
        table.write_rows(senders, takes_offers=reports.takes_offers)
        if self.spec:
            heard = np.append(senders, reports.rows["gateway"])
            # A gateway that joins the round has held its check-ins until now.
            table.write_rows(heard[table.is_on_standby[heard]], is_on_standby=False, hold_until_s=now_s)
        if not len(numbers):
            return
        reconnected = senders[numbers >> SEQUENCE_BITS > table.report_number[senders] >> SEQUENCE_BITS]
        advanced = senders[numbers > table.report_number[senders]]
        table.write_rows(advanced, previous_numbered_at_s=table.numbered_at_s[advanced], numbered_at_s=now_s)
        table.write_rows(senders, report_number=numbers)
        # The earlier connection may have handed these over, so the new one gets them but cannot release.
        if len(held := self.find_held_offers(reconnected)):
            numbers = table.report_number[self.jobs.holder[held]]
            self.charges.write_rows(held, resolver=-1, report_number=numbers)

    def _record_check_ins(self, rows: Records, goodput_bps: Floats, now_s: float) -> Mask:
        table, sensors = self.reports, rows["sensor"].copy()
        steps, is_outdated = self.compare_counters(rows, now_s)
        will_poll, requested_at_s = rows["poll_after_s"] < MAX_QUANTITY, now_s - rows["waited_s"]
        if self.spec:  # A report may hold the final check-in of a sensor that woke after the previous close.
            requested_at_s[~will_poll & (requested_at_s < self.spec.opened_at_s)] = np.inf
        is_earliest = requested_at_s < table.woke_at_s[sensors]
        table.write_rows(sensors[is_earliest], report_delay_s=rows["waited_s"][is_earliest])
        table.write_rows(
            sensors,
            seen_round_number=self.round_number,
            poll_at_s=np.where(will_poll, now_s + rows["poll_after_s"], np.inf),
            woke_at_s=np.minimum(table.woke_at_s[sensors], requested_at_s),
            # The recorded report may not describe the device that sends an outdated one.
            has_labels=(rows["has_labels"] != 0) & ~is_outdated,
            excluded_model_bits=rows["excluded_model_bits"],
        )
        if is_outdated.any():
            kept = (~is_outdated).nonzero()[0]
            rows, goodput_bps, sensors, steps = rows[kept], goodput_bps[kept], sensors[kept], steps[kept]

        self._record_mqtt_slots(rows, steps != 0)
        # A poll may repeat the measurement while its links and labels have changed.
        links_bps = np.zeros((len(rows), table.goodput_bps.shape[1]))
        links_bps[:, : goodput_bps.shape[1]] = goodput_bps[:, : links_bps.shape[1]]
        tags = np.where(rows["observation_tag"], rows["observation_tag"], table.observation_tag[sensors])
        table.write_rows(sensors, goodput_bps=links_bps, observation_tag=tags)
        table.write_rows(sensors, relay=rows["gateway"], missing_bytes=rows["missing_bytes"])
        is_first = table.served_observation_tag[sensors] == -1
        table.write_rows(sensors[is_first], served_observation_tag=tags[is_first])
        if len(repeated := (steps == 0).nonzero()[0]):
            # A repetition never adds energy. It can show less, if the device was erased since.
            energy_j = np.minimum(table.energy_j[sensors[repeated]], rows["energy_j"][repeated])
            table.write_rows(sensors[repeated], energy_j=energy_j)
            rows = rows.compress(steps != 0)
        if len(rows):
            self._record_measurements(rows, now_s)
        return is_outdated

    def _record_mqtt_slots(self, rows: Records, is_new: Mask) -> None:
        if (is_mqtt := find_mqtt_reports(rows["boot_count"], rows["energy_j"])).any():
            table, rows, is_new = self.reports, rows.compress(is_mqtt), is_new[is_mqtt]
            sensors, bits = rows["sensor"].copy(), 1 << self.gateways.slot[rows["gateway"]]
            slots = table.mqtt_slots[sensors]
            table.write_rows(
                sensors,
                previous_mqtt_slots=np.where(is_new, slots, table.previous_mqtt_slots[sensors]) & ~bits,
                mqtt_slots=np.where(is_new, 0, slots & ~bits) | bits * (rows["has_labels"] != 0),
            )

    def _record_measurements(self, rows: Records, now_s: float) -> None:
        table, sensors, age_s = self.reports, rows["sensor"].copy(), rows["age_s"].copy()
        pending_j = self.charges.settle_charges(
            sensors,
            np.maximum(rows["last_job_round_id"], self.expiries.find_expired_rounds(now_s, age_s)),
            self.expiries.find_ended_rounds(now_s, age_s + rows["max_delay_s"]),
        )
        job_j = table.pending_j[sensors] - pending_j
        energy_j = self.batteries.record_reports(
            rows,
            elapsed_s=self.batteries.advance_times(rows, now_s),
            job_j=job_j,
            standing_w=self.compute_standing_power(sensors),
            storage_j=self.sensors.storage_j[sensors],
        )
        table.write_records(sensors, rows[["boot_count", "sequence", "last_job_round_id"]])
        table.write_rows(sensors, energy_j=energy_j, pending_j=pending_j, recorded_round_id=self.round_id)
        table.write_rows(sensors, measured_at_s=now_s - age_s, age_s=age_s)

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
        if len(repeated := self.find_repeated_jobs(sensors).nonzero()[0]):
            self._record_repeated_jobs(decisions.take(repeated), now_s)
        has_job, poll_at_s = self.jobs.phase[sensors] >= _RUNNING, table.poll_at_s[sensors]
        poll_at_s = np.where(poll_at_s > now_s, poll_at_s, decisions["wake_at_s"])
        table.poll_at_s[sensors] = np.where(has_job, np.inf, poll_at_s)
        table.record_decisions(decisions.compress(~has_job), self.round_id)

    def record_updates(
        self,
        sensors: Indexes,
        now_s: float,
        gateways: Indexes | None = None,
        model_indexes: Indexes | None = None,
    ) -> None:
        """Record the accepted updates of the distinct `sensors`, by default with their jobs' values.

        `model_indexes` is by sensor.
        """
        if model_indexes is not None:
            # The update of a replaced offer can overtake its hand-over, which has the mode and price.
            self.jobs.write_rows(sensors, model=model_indexes)
        senders = self.jobs.gateway[sensors] if gateways is None else gateways
        self.gateways.write_rows(senders, contact_at_s=now_s)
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
        if "model" in (dtype.names or ()):  # A local job is of model 0, whichever model its update has.
            jobs["model"] *= jobs["mode"] == _OFFLOAD
        return jobs

    def find_repeated_jobs(self, sensors: Indexes) -> Mask:
        """Return which of `sensors` must be answered with the job that they already have."""
        return (self.jobs.phase[sensors] >= _RUNNING) & ~self.jobs.is_withdrawn[sensors]

    def find_bound_sensors(self, sensors: Indexes) -> Mask:
        """Return which of `sensors` may have heard of their offer, and so may get no other job."""
        jobs = self.jobs
        is_bound: Mask = (jobs.update_slots[sensors] != 0) & (jobs.phase[sensors] < _RUNNING)
        is_bound &= self.charges.resolver[sensors] != self.reports.relay[sensors]
        if len(bound := sensors[is_bound]):
            is_bound[is_bound] = ~self.find_obsolete_offers(bound) | self.find_settled_jobs(bound)
        return is_bound

    def find_obsolete_offers(self, sensors: Indexes) -> Mask:
        """Return whose offers a new profile, a lower capacity or a disabled gateway has overtaken."""
        jobs, table, gateways = self.jobs, self.gateways, self.jobs.gateway[sensors]
        is_full = (table.job_count > table.capacity)[gateways] & (jobs.mode[sensors] == _OFFLOAD)
        is_obsolete: Mask = is_full | table.is_disabled[gateways] | jobs.is_withdrawn[sensors]
        return is_obsolete

    def find_accepted_sensors(self) -> Indexes:
        return np.flatnonzero(self.jobs.phase == JobPhase.ACCEPTED.value)

    def find_jobs_at(self, sensors: Indexes, gateways: Indexes, model_indexes: Indexes | int = 0) -> Mask:
        """Return which of `sensors` have had a job or offer of the newest round at that gateway and model."""
        has_job: Mask = self.jobs.update_slots[sensors] >> self.gateways.slot[gateways] & 1 != 0
        has_job &= self.jobs.model_bits[sensors] >> model_indexes & 1 != 0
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

    def find_releasable_jobs(self, sensors: Indexes, round_ids: Indexes, senders: Indexes) -> Mask:
        """Return whose newest charge is a job of `round_ids`, and has not left `senders` for a sibling."""
        is_valid = ~self.charges.find_offers(sensors) & (self.charges.job_round_ids[sensors, -1] == round_ids)
        return np.asarray(is_valid & (self.reports.relay[sensors] == senders))

    def find_held_offers(self, holders: Indexes) -> Indexes:
        """Return the sensors, in order, with an offer at one of `holders`. It reads only their farms."""
        if not (len(holders) and (self.jobs.phase == JobPhase.OFFERED.value).any()):
            return holders[:0]
        sensors = self._cover_farms(set(self.gateways.farm[holders].tolist()))
        sensors = sensors[self.jobs.phase[sensors] == JobPhase.OFFERED.value]
        is_holder = np.bincount(holders, minlength=self.gateways.row_count) > 0
        return np.sort(sensors[is_holder[self.jobs.holder[sensors]]])

    def find_undelivered_offers(self, holders: Indexes) -> Records:
        """Return the recorded offers (OFFER_DTYPE) that answer the newest reports of `holders`.

        There are some if such a report is a retry, or the first of a new connection. None is obsolete.
        """
        jobs, table, sensors = self.jobs, self.gateways, self.find_held_offers(holders)
        sensors = sensors[self.charges.report_number[sensors] == table.report_number[jobs.holder[sensors]]]
        sensors = sensors[self.reports.has_labels[sensors] & ~self.find_obsolete_offers(sensors)]
        return self.get_jobs(sensors, OFFER_DTYPE)

    def get_earlier_charges(self, sensors: Indexes) -> tuple[Indexes, Indexes, Floats]:
        """Return the `min_job_round_id`, `pending_round_id` and `pending_j` of offers to `sensors`."""
        table, (older_ids, newest_ids) = self.reports, self.charges.job_round_ids.take(sensors, axis=0).T[-2:]
        round_ids = np.where(newest_ids == self.round_id, older_ids, newest_ids)
        pending_j = np.maximum(table.pending_j[sensors] - self.jobs.charge_j[sensors], 0.0)
        return table.last_job_round_id[sensors], round_ids, pending_j

    def count_started_jobs(self) -> tuple[int, int]:
        """Return how many jobs of the newest round have started, and how many of those are offloads."""
        modes = self.jobs.mode * (self.jobs.phase >= _RUNNING)
        return int(np.count_nonzero(modes)), int(np.count_nonzero(modes == _OFFLOAD))

    def count_model_jobs(self) -> Indexes:
        """Return how many jobs of the newest round have started, by model index."""
        return np.bincount(self.jobs.model[self.jobs.phase >= _RUNNING], minlength=MAX_MODEL_COUNT)

    def find_new_offloads(self, jobs: Records) -> Mask:
        """Return which of `jobs` need a slot that their sensor does not have yet."""
        is_new: Mask = self.jobs.offload_slots[jobs["sensor"]] >> self.gateways.slot[jobs["gateway"]] & 1 == 0
        is_new &= jobs["mode"] == _OFFLOAD
        return is_new

    def _assign_jobs(self, sensors: Indexes, rows: Records, limits_j: Floats) -> None:
        jobs, is_new_offload = self.jobs, self.find_new_offloads(rows)
        self.charges.append_charges(sensors[jobs.update_slots[sensors] == 0], self.round_id)
        slot_bits = 1 << self.gateways.slot[rows["gateway"]]
        np.add.at(self.gateways.job_count, rows["gateway"][is_new_offload], 1)
        jobs.offload_slots[sensors] |= slot_bits * is_new_offload
        jobs.update_slots[sensors] |= slot_bits
        jobs.model_bits[sensors] |= 1 << rows["model"]
        jobs.is_withdrawn[sensors] = False
        jobs.write_records(sensors, rows)
        self._change_charges(sensors, np.maximum(jobs.charge_j[sensors], limits_j))

    def _change_charges(self, sensors: Indexes, charge_j: Floats) -> None:
        """Change the newest charge of `sensors`, which is pending."""
        costs_j = self.charges.job_costs_j.take(sensors, axis=0)
        pending_j = np.maximum(self.reports.pending_j[sensors] - costs_j[:, -1], 0.0) + charge_j
        costs_j[:, -1] = charge_j
        self.reports.write_rows(sensors, pending_j=pending_j)
        self.charges.write_rows(sensors, job_costs_j=costs_j)
        self.jobs.write_rows(sensors, charge_j=charge_j * (self.jobs.update_slots[sensors] != 0))

    def _record_repeated_jobs(self, decisions: Records, now_s: float) -> None:
        """Charge the prices that `decisions` raise, and count the unaffordable jobs as lost.

        A job without a link may still run: each gateway reports only its own link to an MQTT sensor.
        """
        jobs, sensors = self.jobs, decisions["sensor"].copy()
        is_withheld = decisions["reason"] == DecisionReason.LOW_ENERGY.value
        is_withheld &= (self.reports.poll_at_s[sensors] < np.inf) & ~self.find_settled_jobs(sensors)
        if is_withheld.any():
            self.record_lost_jobs(sensors[is_withheld], now_s)
        if len(raised := decisions.compress(decisions["estimated_j"] > jobs.estimated_j[sensors])):
            sensors = raised["sensor"].copy()
            jobs.write_records(sensors, raised[["estimated_j", "budget_j", "upload_limit_bytes"]])
            self._change_charges(sensors, np.maximum(jobs.charge_j[sensors], raised["estimated_j"]))
            self.charges.resolver[sensors] = -1  # A late hand-over must not lower this charge.

    def _start_jobs(self, sensors: Indexes) -> None:
        """Record that `sensors`, which have had a job or an offer in this round, were told to run one."""
        phases, tags = np.maximum(self.jobs.phase[sensors], _RUNNING), self.reports.observation_tag[sensors]
        self.charges.confirm_offers(sensors)
        self.jobs.write_rows(sensors, phase=phases, observation_tag=tags)
        self.reports.write_rows(sensors, poll_at_s=np.inf)
        self.reports.record_decisions(self.get_jobs(sensors, _EXPLAINED_FIELDS), self.round_id)

    def _record_hand_overs(self, rows: Records) -> None:
        self.charges.confirm_offers(rows["sensor"].copy())
        rows, jobs = rows.compress(~rows["is_of_earlier_round"]), self.jobs
        sensors = rows["sensor"].copy()
        rows["estimated_j"] = costs_j = np.minimum(rows["estimated_j"], jobs.charge_j[sensors])
        is_accepted = jobs.phase[sensors] == JobPhase.ACCEPTED.value  # Its update has shown the model.
        rows["model"][is_accepted] = jobs.model[sensors[is_accepted]]
        jobs.write_records(sensors, rows)
        is_resolved = self.charges.resolver[sensors] >= 0
        self._change_charges(sensors[is_resolved], costs_j[is_resolved])
        # A sibling that runs the job may already have been told the model of a later offer.
        is_known = is_resolved & (self.charges.resolver[sensors] == rows["gateway"])
        jobs.write_rows(sensors[is_known], model_bits=1 << rows["model"][is_known])
        self.charges.write_rows(sensors, resolver=-1)
        # A limit from the recorded report may exceed the priced one. `repeat_jobs` then raises the price.
        stated_bytes = rows["upload_limit_bytes"]
        upload_bytes = np.where(stated_bytes, stated_bytes, self.get_upload_bytes(sensors, rows["gateway"]))
        jobs.write_rows(sensors, upload_limit_bytes=upload_bytes * (rows["mode"] == _OFFLOAD))
        if self.spec is None:  # `end_round` did not know of these jobs.
            spent_j = self.energy.spent_j[sensors] + costs_j * (jobs.phase[sensors] < _RUNNING)
            self.energy.write_rows(sensors, spent_j=spent_j)
        self._start_jobs(sensors)

    def _release_offers(self, sensors: Indexes) -> None:
        """Release the offer behind the newest charge of `sensors`, which may be of an earlier round.

        A sibling may have delivered a decision's job, so that stays charged, like an unresolved offer.
        """
        is_offer = self.charges.find_offers(sensors)
        undelivered = sensors[~is_offer & (self.charges.resolver[sensors] < 0)]
        self.charges.write_rows(undelivered, offer_bits=self.charges.offer_bits[undelivered] | 1, resolver=-1)
        jobs, sensors = self.jobs, sensors[is_offer & (self.jobs.phase[sensors] < _RUNNING)]
        jobs.write_rows(sensors, phase=JobPhase.NONE.value)
        sensors = sensors[self.charges.resolver[sensors] >= 0]
        self._change_charges(sensors, np.zeros(len(sensors)))
        self.charges.remove_newest_charges(sensors)
        gateways = self.farms.gateways.take(self.sensors.farm[sensors], axis=0)
        gateways = gateways[jobs.offload_slots[sensors, None] >> np.arange(gateways.shape[1]) & 1 != 0]
        job_counts = self.gateways.job_count[gateways] - np.bincount(gateways)[gateways]
        self.gateways.write_rows(gateways, job_count=job_counts)
        jobs.write_rows(sensors, offload_slots=0, update_slots=0, model_bits=0)

    def _end_jobs(self, sensors: Indexes, phase: JobPhase, now_s: float) -> int:
        """Return how many jobs enter `phase`. An update overrides a loss, and either implies a hand-over."""
        jobs, previous = self.jobs, self.jobs.phase[sensors]
        is_final = (previous == JobPhase.ACCEPTED.value) | (previous == phase.value)
        sensors = sensors[(jobs.update_slots[sensors] != 0) & ~is_final]
        if len(offered := sensors[jobs.phase[sensors] < _RUNNING]):
            jobs.write_rows(offered, wake_at_s=now_s)
            self._start_jobs(offered)
        jobs.write_rows(sensors, phase=phase.value, ended_at_s=now_s)
        return len(sensors)


def find_mqtt_reports(boot_counts: Indexes, energy_j: Floats) -> Mask:
    return np.asarray((boot_counts == 0) & (energy_j == MQTT_BUDGET_J))
