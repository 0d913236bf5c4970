"""The sensors that compete for jobs: those that wait, and a prediction of those still to check in."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.budget import Balances
from joulefed.planner.fairness import choose_overdue_sensors
from joulefed.planner.greedy import Pool
from joulefed.planner.ledger.energy import compute_full_level, estimate_drain_risks
from joulefed.planner.options import Options
from joulefed.planner.round_state import CheckInBatch, RoundState
from joulefed.planner.standby import MIN_INTERVAL_S
from joulefed.planner.table import Table, add_column
from joulefed.planner.tally import Tally
from joulefed.planner.types import Floats, Indexes, Mask

# A scale multiplies a sensor's prices, and its airtime in the order of service.
OVERDUE_SCALE = 1e-3  # Also the range of the random tie-break between equal sensors.
NEW_OBSERVATION_SCALE = 0.9
# While energy is scarce, it is cheap in a full store, which turns its harvest away.
FULL_STORE_SCALE = 0.2
BROWNOUT_PRICE = 10.0  # In multiples of the sensor's `storage_j`.
FARM_PRIOR_COUNT = 2.0  # The weight, in check-ins, of the whole fleet's evidence on one farm.
# A fleet without history has this multiple of the quorum, or of the sensors seen so far if that is more. Too
# high an estimate is corrected by polls, whereas too low an estimate fills the channels with slow uploads.
FLEET_PER_QUORUM = 4.0
FLEET_PER_ARRIVAL = 1.3
MAX_SAMPLES_PER_ARRIVAL = 200


class Candidate(NamedTuple):
    """The rows of the arrays of shape (field_count, n) that this module calls values."""

    gateway: Floats
    offload_airtime_s: Floats
    local_airtime_s: Floats
    offload_j: Floats
    local_j: Floats
    budget_j: Floats
    age_s: Floats
    scale: Floats


class PricedPool(NamedTuple):
    """A price is a job's energy plus the expected loss from a brown-out, times the sensor's scale."""

    pool: Pool
    local_prices: Floats
    offload_prices: Floats


class CandidateTable(Table):
    # At the last check-in. Before the first of this round, as if any job were affordable.
    values: Floats = add_column("f8", np.nan, len(Candidate._fields))
    scale: Floats = add_column("f8", 1.0)  # Without a new observation.


class Candidates:
    """A sensor is expected with its last link and its usual harvest, corrected by its farm's check-ins."""

    def __init__(self, state: RoundState) -> None:
        self._state, self._table = state, CandidateTable()
        self._change_sums = np.zeros((3, state.fleet.farms.row_count))  # Count, log of cost ratio, joules.
        # The median over rounds ignores a one-time loss, such as a frost.
        past_rates = np.sort(state.statistics.drain_rates or [[0.0]], axis=0)
        self._drain_rates: Floats = past_rates[(len(past_rates) - 1) // 2]
        reserve_j, period_s = np.array([state.spec.settings.reserve_j]), state.spec.settings.period_s
        self.has_drains = bool(
            self._drain_rates[0] and estimate_drain_risks(self._drain_rates, reserve_j, period_s)[0]
        )
        self.add_declared_sensors()

        ledger, spec, table = state.ledger, state.spec, state.fleet.sensors
        sensors = (state.sensors.is_known & ~np.isnan(ledger.reports.energy_j)).nonzero()[0]
        balances = ledger.get_balances(sensors, spec.opened_at_s)
        harvest_j = np.maximum(ledger.energy.income_w + table.idle_power_w, 0.0) * spec.settings.period_s
        budget_j = np.minimum(
            balances.budget_j + harvest_j[sensors], np.maximum(table.storage_j[sensors], balances.budget_j)
        )
        options = self._predict_options(balances, budget_j, state.fleet.gateways.down_at_s == np.inf)
        overdue = choose_overdue_sensors(state, options.limit_to_budget(spec.settings.reserve_j))
        self._table.scale[overdue] *= OVERDUE_SCALE
        self._table.values[sensors] = self._pack_predictions(options).T

    def add_declared_sensors(self) -> None:
        old_count, sensor_count = self._table.row_count, self._state.sensors.row_count
        self._table.ensure_rows(sensor_count)
        self._table.scale[old_count:] += OVERDUE_SCALE * hash_to_unit_interval(
            np.arange(old_count, sensor_count), self._state.salt
        )

    def find_overdue_rows(self, sensors: Indexes) -> Indexes:
        return (self._table.scale[sensors] < 1).nonzero()[0]

    def pack_batch(self, batch: CheckInBatch) -> Floats:
        """Return the values of the sensors of `batch`."""
        scales = self._table.scale[batch.options.sensors]
        scales[batch.has_new_observation] *= NEW_OBSERVATION_SCALE
        return _pack_values(batch.options, scales, batch.now_s)

    def record_batch(self, batch: CheckInBatch, values: Floats) -> None:
        self._add_changes(self._change_sums, batch, values)
        self._table.values[batch.options.sensors] = values.T

    def build_pool(self, tally: Tally, batch_values: Floats) -> PricedPool:
        """Return every sensor that may still get a job, beginning with the waiting ones."""
        state, batch, waiting = self._state, tally.batch, tally.waiting
        values, rows = self._read_values(waiting.sensors), state.find_jobless_rows(batch.options)
        values[:, len(waiting.sensors) - len(rows) :] = batch_values[:, rows]
        # A poll that is overdue is expected to stay away as long again.
        parts = [(waiting.sensors, values, batch.now_s + np.abs(waiting.poll_at_s - batch.now_s))]
        if not batch.has_window_ended:
            has_report = ~np.isnan(self._table.values[:, 0][tally.missing_sensors])
            parts.append(self._predict_sensors(batch, batch_values, tally.missing_sensors[has_report]))
            parts.append(self._sample_sensors(tally, batch_values, int(np.count_nonzero(~has_report))))
        return self.price_sensors(*(np.concatenate(columns, axis=-1) for columns in zip(*parts, strict=True)))

    def price_sensors(self, sensors: Indexes, values: Floats, ready_at_s: Floats) -> PricedPool:
        columns, table = Candidate._make(values), self._state.fleet.sensors
        local_j, offload_j, train_s = columns.local_j, columns.offload_j, table.train_s[sensors]
        scales = price_scales = columns.scale
        if self.has_drains:
            rates, loss_j = self._drain_rates, BROWNOUT_PRICE * table.storage_j[sensors]
            risk_j = loss_j * estimate_drain_risks(rates, columns.budget_j - offload_j, columns.age_s)
            scales = scales * (1 + risk_j / (offload_j + 1e-9))
            offload_j = offload_j + risk_j
            local_j = local_j + loss_j * estimate_drain_risks(
                rates, columns.budget_j - local_j, columns.age_s + train_s
            )
        elif self._state.was_energy_scarce:  # The price of a drain already favors full stores.
            is_full = columns.budget_j >= compute_full_level(table.storage_j[sensors])
            price_scales = scales * np.where(is_full, FULL_STORE_SCALE, 1.0)
        gateways = columns.gateway.astype(np.int64)
        pool = Pool(gateways, columns.offload_airtime_s, columns.local_airtime_s, train_s, ready_at_s, scales)
        return PricedPool(pool, local_j * price_scales, offload_j * price_scales)

    def _predict_options(self, balances: Balances, budget_j: Floats, is_live: Mask) -> Options:
        unlimited = balances._replace(budget_j=np.full(len(budget_j), 1e30))
        return self._state.build_opening_options(unlimited, is_live)._replace(budget_j=budget_j)

    def _pack_predictions(self, options: Options) -> Floats:
        spec = self._state.spec
        return _pack_values(
            options, self._table.scale[options.sensors], spec.opened_at_s - spec.settings.period_s
        )

    def _read_values(self, sensors: Indexes) -> Floats:
        return np.ascontiguousarray(self._table.values.take(sensors, axis=0).T)

    def _add_changes(self, sums: Floats, batch: CheckInBatch, values: Floats) -> None:
        """Add how the first check-ins of `batch` differ from the same sensors' last ones."""
        if not len(rows := batch.is_first.nonzero()[0]):
            return
        sensors = batch.options.sensors[rows]
        old, new = Candidate._make(self._read_values(sensors)), Candidate._make(values.take(rows, axis=1))
        rows = (old.offload_j + new.offload_j < np.inf).nonzero()[0]
        farms = self._state.fleet.sensors.farm[sensors[rows]]
        np.add.at(sums[0], farms, 1.0)
        np.add.at(sums[1], farms, np.log((new.offload_j[rows] + 1e-9) / (old.offload_j[rows] + 1e-9)))
        np.add.at(sums[2], farms, (new.budget_j - old.budget_j)[rows])

    def _predict_sensors(
        self, batch: CheckInBatch, batch_values: Floats, sensors: Indexes
    ) -> tuple[Indexes, Floats, Floats]:
        state, sums = self._state, self._change_sums.copy()
        self._add_changes(sums, batch, batch_values)
        fleet_changes = sums[1:].sum(axis=1, keepdims=True) / (sums[0].sum() + FARM_PRIOR_COUNT)
        log_ratios, changes_j = (sums[1:] + FARM_PRIOR_COUNT * fleet_changes) / (sums[0] + FARM_PRIOR_COUNT)
        values, farms = self._read_values(sensors), state.fleet.sensors.farm[sensors]
        columns, ratios = Candidate._make(values), np.exp(log_ratios)[farms]
        # The sensors of a gateway that has failed since the opening will come through another.
        if not (is_live := batch.liveness.find_live_gateways(batch.evidence_at_s)).all():
            rows = (~is_live[columns.gateway.astype(np.int64)]).nonzero()[0]
            balances = state.ledger.get_balances(sensors[rows], state.spec.opened_at_s)
            values[:, rows] = self._pack_predictions(
                self._predict_options(balances, columns.budget_j[rows], is_live)
            )
        columns.budget_j[:] += changes_j[farms]
        columns.offload_j[:] *= ratios
        spendable_j = columns.budget_j - state.spec.settings.reserve_j
        for airtime_s, cost_j in (
            (columns.offload_airtime_s, columns.offload_j),
            (columns.local_airtime_s, columns.local_j),
        ):
            airtime_s[:] = np.where(cost_j <= spendable_j, airtime_s * ratios, np.inf)
        remaining_s = batch.arrivals.estimate_remaining_window(state.get_elapsed_time(batch.now_s))
        return sensors, values, batch.now_s + remaining_s * hash_to_unit_interval(sensors, state.salt + 1)

    def _sample_sensors(
        self, tally: Tally, batch_values: Floats, known_count: int
    ) -> tuple[Indexes, Floats, Floats]:
        """Return copies of check-ins, for `known_count` sensors without a report and for the unknown ones."""
        state, batch, arrivals = self._state, tally.batch, tally.batch.arrivals
        elapsed_s = state.get_elapsed_time(batch.now_s)
        count, remaining_s = known_count, arrivals.estimate_remaining_window(elapsed_s)
        if batch.expects_unknown_sensors:
            ratio = _estimate_unknown_ratio(tally)
            count, remaining_s = count + round(ratio * arrivals.unknown_count), ratio * elapsed_s
        if not count or not arrivals.arrived_count:
            return batch.options.sensors[:0], batch_values[:, :0], np.empty(0)
        earlier = state.sensors.has_arrived.nonzero()[0]
        sensors = np.concatenate((earlier, batch.options.sensors))
        random = np.random.default_rng(abs(state.salt))
        sources = random.integers(len(sensors), size=count)
        values = np.concatenate((self._read_values(earlier), batch_values), axis=1).take(sources, axis=1)
        # A few check-ins say little about where the other sensors are.
        if len(gateways := (state.fleet.gateways.farm >= 0).nonzero()[0]):
            prior_count = FARM_PRIOR_COUNT * len(gateways)
            moved_count = int(count * prior_count / (prior_count + len(sensors)))
            Candidate._make(values).gateway[:moved_count] = random.choice(gateways, moved_count)
        Candidate._make(values).scale[:] *= 1 + OVERDUE_SCALE * random.random(count)
        return sensors[sources], values, batch.now_s + remaining_s * random.random(count)


def _pack_values(options: Options, scales: Floats, now_s: float) -> Floats:
    gateways, airtime_s, offload_j = options.get_home_offloads()
    age_s = np.maximum(now_s - options.measured_at_s, 0.0)
    return np.array(
        (
            np.maximum(gateways, 0),
            airtime_s,
            options.local_airtime_s,
            offload_j,
            options.local_j,
            options.budget_j,
            age_s,
            scales,
        )
    )


def _estimate_unknown_ratio(tally: Tally) -> float:
    """Return the sensors to come per sensor seen, for a fleet whose size is not known yet."""
    state, arrivals = tally.state, tally.batch.arrivals
    sample_s = state.get_elapsed_time(tally.batch.evidence_at_s) - arrivals.first_arrival_s
    is_measured = sample_s > MIN_INTERVAL_S
    counts = [peer.arrived_count if peer.round_id == state.spec.round_id else 0 for peer in tally.peers]
    total_count = arrivals.arrived_count + sum(
        count if count or is_measured else arrivals.arrived_count for count in counts
    )
    growth = max(FLEET_PER_QUORUM * state.spec.quorum / total_count, FLEET_PER_ARRIVAL)
    if is_measured and sample_s < arrivals.window_s:
        growth = min(growth, arrivals.window_s / sample_s)
    return min(growth - 1, MAX_SAMPLES_PER_ARRIVAL)
