"""The ledger's open round, with the owner's estimates for it."""

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.estimates.arrivals import Arrivals
from joulefed.planner.estimates.contacts import Contacts
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, History
from joulefed.planner.estimates.sensors import SensorPredictor
from joulefed.planner.ledger.energy import SHORTFALL_GRID_J, estimate_drain_risks
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Mask, RoundSpec

FORECAST_FRACTION = 1 / 3  # Of a round: the part in which only the forecast sets the quota.
# Polls, and recomputations of the forecast, are this far apart, or this fraction of the elapsed time as long
# as that leaves four more.
MIN_INTERVAL_S = 1.5
MIN_INTERVAL_FRACTION = 0.08
MAX_ANNOUNCEMENT_LEAD_S = 30.0
TIE_BREAK_FRACTION = 1e-3  # The range of the random factor that orders equal sensors.
MIN_DRAIN_PROBABILITY = 0.01  # Per period, of a loss beyond the reserve. Less is a gauge's noise.


class RoundSensors(Table):
    priority_scale: Floats = add_column("f8", 1.0)  # Multiplies the price, and the airtime in the ranking.
    second_poll_at_s: Floats = add_column("f8", -np.inf)  # Follows the poll that the gateway chose.
    is_in_next_forecast: Mask = add_column("?", False)


class RoundState:
    """It can be built at any time of a round, so a successor needs nothing but the ledger."""

    def __init__(self, ledger: Ledger, history: History, spec: RoundSpec, seed: int, now_s: float) -> None:
        self.ledger, self.history, self.statistics, self.spec = ledger, history, history.statistics, spec
        settings = spec.settings
        # A contact since then belongs to this round.
        self.started_at_s = spec.opened_at_s - min(MAX_ANNOUNCEMENT_LEAD_S, settings.period_s / 2)
        self.limit_at_s = spec.opened_at_s + settings.close_after_s
        self.floor_start_s = FORECAST_FRACTION * settings.close_after_s  # Elapsed; see policies/quotas.py.
        self.step_s = min(MIN_INTERVAL_S, MIN_INTERVAL_FRACTION * settings.close_after_s)
        self.salt = seed * 1_000_003 + spec.round_id
        scarce_number = self.statistics.scarce_round_number
        self.was_energy_scarce = bool(
            scarce_number and ledger.round_number - scarce_number <= CYCLE_ROUND_COUNT
        )
        # The median over rounds ignores a one-time loss, such as a frost.
        past_rates = np.sort(ledger.drain_rates or [[0.0]], axis=0)
        self.drain_rates: Floats = past_rates[(len(past_rates) - 1) // 2]
        self.has_drains = bool(
            self.drain_rates[0]
            and estimate_drain_risks(self.drain_rates, np.array([settings.reserve_j]), settings.period_s)[0]
            > MIN_DRAIN_PROBABILITY
        )
        self.safe_headroom_j = 0.0  # The spare energy beyond the reserve that a drain rarely exceeds.
        if self.has_drains:
            is_likely = self.drain_rates * settings.period_s > MIN_DRAIN_PROBABILITY
            self.safe_headroom_j = max(SHORTFALL_GRID_J[is_likely].max() - settings.reserve_j, 0.0)
        self.sensors = RoundSensors()
        self.arrivals = Arrivals(ledger, self.statistics, self.salt)
        self.contacts = Contacts(ledger, history, spec, now_s)
        self.predictor = SensorPredictor(ledger, history, self.arrivals, spec)
        self.add_declared_rows()

    def add_declared_rows(self) -> None:
        old_count, sensor_count = self.sensors.row_count, self.ledger.sensors.row_count
        self.contacts.table.ensure_rows(self.ledger.gateways.row_count)
        if old_count < sensor_count:
            self.arrivals.table.ensure_rows(sensor_count)
            self.sensors.ensure_rows(sensor_count)
            draws = hash_to_unit_interval(np.arange(old_count, sensor_count), self.salt)
            self.sensors.priority_scale[old_count:] += TIE_BREAK_FRACTION * draws

    def get_elapsed_time(self, now_s: float) -> float:
        return max(now_s - self.spec.opened_at_s, 0.0)

    def compute_min_interval(self, now_s: float) -> float:
        backoff_s = min(MIN_INTERVAL_FRACTION * self.get_elapsed_time(now_s), (self.limit_at_s - now_s) / 4)
        return max(self.step_s, backoff_s)

    def round_to_steps(self, times_s: Floats) -> Floats:
        """Messages that are due together share a request, a commit and a plan."""
        opened_at_s = self.spec.opened_at_s
        return opened_at_s + self.step_s * np.rint((times_s - opened_at_s) / self.step_s)
