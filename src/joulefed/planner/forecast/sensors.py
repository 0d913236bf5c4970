"""Predicts the options and arrival times of the sensors that have not checked in yet."""

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.forecast.drains import DrainModel
from joulefed.planner.forecast.option_table import OptionTable, read_ledger_options
from joulefed.planner.greedy import Pool
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Floats, Indexes

# The probability of affording an option, by whether the last report could pay for it.
AFFORDABILITY_PRIORS = np.array([0.5, 1.0])
FLEET_PRIOR_COUNT = 2.0  # Weight of those priors, in check-ins.
GATEWAY_PRIOR_COUNT = 4.0  # Weight of the whole fleet's evidence on one gateway, in check-ins.


class SensorForecast:
    """Starts from the last reports, and corrects them by how this round's check-ins have changed."""

    def __init__(self, state: RoundState, drains: DrainModel) -> None:
        self._state = state
        self._has_report = state.sensors.is_known & ~np.isnan(state.ledger.reports.energy_j)
        sensors, opened_at_s = self._has_report.nonzero()[0], state.spec.opened_at_s
        self.affordable = read_ledger_options(state, sensors, opened_at_s)
        # The last reports as they stood at the last opening, with every option that the links allow.
        last_opening_s = opened_at_s - state.spec.settings.period_s
        balances = state.ledger.get_balances(sensors, last_opening_s)
        options = state.build_opening_options(balances._replace(budget_j=np.full(len(sensors), 1e30)))
        self._linked = OptionTable(state.sensors.row_count)
        self._linked.store_options(options)
        budget_j = state.ledger.reports.energy_j[sensors]
        self._linked.store_release_times(options._replace(budget_j=budget_j), drains, last_opening_s)
        self.first_options = OptionTable(state.sensors.row_count)
        all_sensors = np.arange(state.sensors.row_count)
        self._arrival_draws = hash_to_unit_interval(all_sensors, state.salt + 1)
        self._energy_draws = hash_to_unit_interval(all_sensors, state.salt + 2)
        self._uncounted: list[Indexes] = []
        gateway_count = state.fleet.gateways.row_count
        # By mode (offload, local) and cell = 2 * gateway + whether the last report could pay.
        self._trial_counts = np.zeros((2, 2 * gateway_count))
        self._success_counts = np.zeros((2, 2 * gateway_count))
        self._link_counts = np.zeros(gateway_count)
        self._link_log_ratios = np.zeros(gateway_count)

    def record_first_check_ins(self, options: OptionTable, sensors: Indexes) -> None:
        self.first_options.copy_rows(options, sensors)
        self._uncounted.append(sensors)

    def build_pools(self, now_s: float, scales: Floats, unknown_ratio: float) -> list[Pool]:
        """Return the sensors to come, among them `unknown_ratio` times the unknown sensors seen so far."""
        state, arrivals = self._state, self._state.arrivals
        elapsed_s = state.get_elapsed_time(now_s)
        if state.has_window_ended(now_s):
            return []
        remaining_s = arrivals.estimate_remaining_window(elapsed_s)
        missing = (state.sensors.is_known & ~state.sensors.has_arrived).nonzero()[0]
        has_report = self._has_report[missing]
        pools = [self._predict_from_reports(missing[has_report], now_s, remaining_s, scales)]
        if arrivals.arrived_count and not has_report.all():
            pools.append(
                self._sample_sensors(state.fleet.sensors.farm[missing[~has_report]], now_s, remaining_s)
            )
        if state.expects_unknown_sensors(now_s):
            farms = self._sample_unknown_farms(round(unknown_ratio * arrivals.unknown_count))
            pools.append(self._sample_sensors(farms, now_s, unknown_ratio * elapsed_s))
        return pools

    def _predict_from_reports(
        self, sensors: Indexes, now_s: float, remaining_s: float, scales: Floats
    ) -> Pool:
        self._count_check_ins()
        ready_at_s = now_s + remaining_s * self._arrival_draws[sensors]
        pool = self._linked.build_pool(self._state, sensors, ready_at_s, scales[sensors])
        link_ratios = np.exp(self._link_log_ratios / np.maximum(self._link_counts, 1))[pool.gateways]
        draws = self._energy_draws[sensors]
        for mode, airtime_s in enumerate((pool.offload_airtime_s, pool.local_airtime_s)):
            successes, trials = (
                self._success_counts[mode].reshape(-1, 2),
                self._trial_counts[mode].reshape(-1, 2),
            )
            fleet_rates = successes.sum(0) + FLEET_PRIOR_COUNT * AFFORDABILITY_PRIORS
            fleet_rates /= trials.sum(0) + FLEET_PRIOR_COUNT
            rates = (successes + GATEWAY_PRIOR_COUNT * fleet_rates) / (trials + GATEWAY_PRIOR_COUNT)
            airtime_s *= link_ratios
            airtime_s[draws > rates.take(self._get_cells(sensors, mode))] = np.inf
        return pool

    def _count_check_ins(self) -> None:
        if not self._uncounted:
            return
        sensors, self._uncounted = np.concatenate(self._uncounted), []
        sensors = sensors[sensors < len(self._has_report)]
        sensors = sensors[self._has_report[sensors]]
        first, cell_count = self.first_options, self._trial_counts.shape[1]
        for mode, (old_s, new_s) in enumerate(
            (
                (self._linked.offload_airtime_s[sensors], first.offload_airtime_s[sensors]),
                (self._linked.local_airtime_s[sensors], first.local_airtime_s[sensors]),
            )
        ):
            cells, is_kept = self._get_cells(sensors, mode), old_s + new_s < np.inf
            self._trial_counts[mode] += np.bincount(cells, old_s < np.inf, cell_count)
            self._success_counts[mode] += np.bincount(cells, is_kept, cell_count)
            rows = (is_kept & (old_s > 0) & (new_s > 0)).nonzero()[0]
            gateways, log_ratios = cells[rows] >> 1, np.log(new_s[rows] / old_s[rows])
            self._link_counts += np.bincount(gateways, minlength=cell_count // 2)
            self._link_log_ratios += np.bincount(gateways, log_ratios, cell_count // 2)

    def _get_cells(self, sensors: Indexes, mode: int) -> Indexes:
        airtime_s = (self.affordable.offload_airtime_s, self.affordable.local_airtime_s)[mode]
        cells: Indexes = 2 * self._linked.gateway[sensors] + (airtime_s[sensors] < np.inf)
        return cells

    def _sample_unknown_farms(self, sensor_count: int) -> Indexes:
        """Return `sensor_count` farms, in proportion to their unknown sensors so far plus two."""
        state = self._state
        seen_farms = state.fleet.sensors.farm[state.sensors.has_arrived & ~state.sensors.is_known]
        counts = np.bincount(seen_farms, minlength=state.fleet.farms.row_count)
        # A farm that stays silent while the others report probably has no sensors.
        silent_weight = np.exp(1 - len(seen_farms) / np.count_nonzero(counts))
        totals: Floats = ((counts + 2.0) * np.where(counts, 1.0, silent_weight)).cumsum()
        quantiles: Floats = (np.arange(sensor_count) + 0.5) * totals[-1] / max(sensor_count, 1)
        return totals.searchsorted(quantiles)

    def _sample_sensors(self, farms: Indexes, now_s: float, remaining_s: float) -> Pool:
        """Return one sensor per element of `farms`, copied from a check-in, preferably of the same farm."""
        state, fleet = self._state, self._state.fleet
        arrived = state.sensors.has_arrived.nonzero()[0]
        arrived = arrived[fleet.sensors.farm[arrived].argsort()]
        starts = fleet.sensors.farm[arrived].searchsorted(np.arange(fleet.farms.row_count + 1))
        counts = np.diff(starts)[farms]
        source, choice, slot, arrival = np.random.default_rng(abs(state.salt)).random((4, len(farms)))
        is_own_farm = source * (counts + GATEWAY_PRIOR_COUNT) < counts
        positions = np.where(is_own_farm, starts[farms] + choice * counts, choice * len(arrived))
        ready_at_s, scales = now_s + remaining_s * arrival, 1 + 1e-3 * source
        pool = self.first_options.build_pool(state, arrived[positions.astype(np.int64)], ready_at_s, scales)
        slot_counts = np.count_nonzero(fleet.farms.gateways >= 0, axis=1)[farms]
        any_gateways = np.maximum(fleet.farms.gateways[farms, (slot * slot_counts).astype(np.int64)], 0)
        return pool._replace(gateways=np.where(is_own_farm, pool.gateways, any_gateways))
