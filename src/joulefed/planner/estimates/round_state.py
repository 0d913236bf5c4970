"""The ledger's open round, with the owner's estimates for it."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.cohorts import find_active_farms
from joulefed.planner.estimates.arrivals import Arrivals
from joulefed.planner.estimates.contacts import Contacts
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, History
from joulefed.planner.estimates.sensors import SensorPredictor
from joulefed.planner.ledger.energy import SHORTFALL_GRID_J, estimate_drain_risks
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.models import order_models
from joulefed.planner.policies.parameters import POLICIES
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, RoundSpec

FORECAST_FRACTION = 1 / 3  # Of a round: the part in which only the forecast sets the quota.
# Polls, and recomputations of the forecast, are this far apart, or this fraction of the elapsed time as long
# as that leaves four more.
MIN_INTERVAL_S = 1.5
MIN_INTERVAL_FRACTION = 0.08
MAX_WINDOW_FRACTION = 0.5  # Of the deadline: no policy waits for a longer wake window.
ROUNDING_MARGIN_J = 1e-9  # Keeps `cost <= budget - reserve` true in any order of evaluation.
TIE_BREAK_FRACTION = 1e-3  # The range of the random factor that orders equal sensors.
MIN_DRAIN_PROBABILITY = 0.01  # Per period, of a loss beyond the reserve. Less is a gauge's noise.
# In place of a model's index; see selection/allocation.py.
NO_MODEL = -1
SURPLUS = -2  # Of a sensor.
SPLIT = -3  # Of a farm.


class RoundSensors(Table):
    priority_scale: Floats = add_column("f8", 1.0)  # Multiplies the price, and the airtime in the ranking.
    second_poll_at_s: Floats = add_column("f8", -np.inf)  # Follows the poll that the gateway chose.
    is_in_next_forecast: Mask = add_column("?", False)
    model: Indexes = add_column("i1", NO_MODEL)  # The index of the model that it is allocated to.


class RoundFarms(Table):
    model: Indexes = add_column("i1", NO_MODEL)  # The one that all of its jobs are allocated to.


class Reservation(NamedTuple):
    """What the models in `barred_bits` must leave to another; see selection/reservations.py."""

    model_bit: int
    barred_bits: int
    slot_farms: Indexes  # All of their slots.
    sensor_farms: Indexes  # Their sensors that can offload for the model.


class RoundState:
    """It can be built at any time of a round, so a successor needs nothing but the ledger."""

    def __init__(self, ledger: Ledger, history: History, spec: RoundSpec, seed: int, now_s: float) -> None:
        self.ledger, self.history, self.statistics, self.spec = ledger, history, history.statistics, spec
        settings, self.policy = spec.settings, POLICIES[spec.settings.policy]
        self.opened_at_s, self.reserve_j = spec.opened_at_s, settings.reserve_j + ROUNDING_MARGIN_J
        self.limit_at_s = spec.opened_at_s + settings.close_after_s
        self.floor_start_s = FORECAST_FRACTION * settings.close_after_s  # Elapsed; see policies/quotas.py.
        # Until then, a partition without check-ins may still supply any count of updates.
        self.peer_wait_s = (
            self.floor_start_s if self.policy.has_forecast else MAX_WINDOW_FRACTION * settings.deadline_s
        )
        self.step_s = min(MIN_INTERVAL_S, MIN_INTERVAL_FRACTION * settings.close_after_s)
        self.salt = seed * 1_000_003 + spec.round_id
        self.was_energy_scarce = (
            ledger.round_number <= (self.statistics.scarce_round_number or -np.inf) + CYCLE_ROUND_COUNT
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
        self.models = order_models(spec.list_models(), spec.round_id)
        self.due_bits = sum(model.bit for model in self.models)
        self.local_bits = sum(model.bit for model in self.models if model.is_local)
        self.preferences: list[tuple[int, float]] = []  # See `Demand.compute_preferences`.
        self.failing_bits = 0  # The jobs of these models say nothing about the others' success.
        self.quorum: float = spec.quorum  # See `Demand.quorum`.
        self.pending_gateways: Indexes = np.zeros(0, np.int64)  # Their batches wait for the coordinator.
        self.sensors = RoundSensors()
        self.farms = RoundFarms(ledger.farms.row_count)
        sensors = ledger.jobs.phase.nonzero()[0]
        self.farms.model[ledger.sensors.farm[sensors]] = ledger.jobs.model[sensors]
        self.contacts = Contacts(ledger, history, spec, now_s)
        self.arrivals = Arrivals(ledger, self.statistics, self.salt, self._find_active_sensors())
        self.is_farm_overdue: Mask = np.zeros(0, bool)  # For the next round, once this one has closed.
        self.called_bits = 0  # The gateways of these models take part in the next round.
        self.predictor = SensorPredictor(ledger, history, self.arrivals, spec)
        self.max_farm_size = int(np.bincount(ledger.sensors.farm).max(initial=0)) - ledger.sensors.row_count
        self.add_declared_rows()
        self.update_job_costs()
        self.reset_availability()

    def record_senders(self, senders: Indexes) -> None:
        """A report in an open round ends its farm's standby."""
        if not self.contacts.table.is_active[senders].all():
            self.arrivals.record_joins(self._find_active_sensors())

    def _find_active_sensors(self) -> Mask:
        """Update which gateways take part in the round, and return which sensors do."""
        ledger, table = self.ledger, self.contacts.table
        is_called = self.history.gateways.called_round_number == ledger.round_number
        is_farm_active = find_active_farms(ledger, is_called)
        table.is_active[:] = np.append(is_farm_active, True)[ledger.gateways.farm]
        is_active: Mask = is_farm_active[ledger.sensors.farm]
        return is_active

    def set_availability(self, is_live: Mask, slot_counts: Indexes) -> None:
        """Set what each gateway can take. If a farm's are all down, one is back when a sensor is heard."""
        farms = self.ledger.gateways.farm + 1
        self.is_live: Mask = is_live | (np.bincount(farms, is_live)[farms] == 0)
        self.slot_counts: Indexes = slot_counts * self.policy.allows_offload

    def get_job_cpu_times(self, gateways: Indexes, model_indexes: Indexes) -> Floats:
        """The arguments are broadcast against each other."""
        by_model_s, default_s = self.ledger.model_job_cpu_s, self.ledger.gateways.job_cpu_s[gateways]
        if not len(by_model_s):
            return default_s + np.zeros(model_indexes.shape)
        job_cpu_s = by_model_s[gateways.clip(0, len(by_model_s) - 1), model_indexes]
        return np.where((job_cpu_s > 0) & (gateways < len(by_model_s)), job_cpu_s, default_s)

    def update_job_costs(self) -> None:
        """Set each gateway's mean CPU time of a new job, and the parameters that it sends at a time."""
        ledger, table = self.ledger, self.ledger.gateways
        self.job_cpu_s: Floats = table.job_cpu_s
        self.batch_parameter_counts: Indexes = table.slice_parameter_count
        if not self.spec.models:
            return
        indexes = np.array([model.index for model in self.models])
        sizes = np.array([model.parameter_count for model in self.models])
        sizes = np.where(sizes > 0, sizes, table.slice_parameter_count[:, None])
        # A gateway without a model of its own may get any that it can serve.
        farm_models = np.append(self.farms.model, NO_MODEL)[table.farm, None]
        is_served = np.where(
            farm_models >= 0, farm_models == indexes, ledger.get_model_bits()[:, None] >> indexes & 1
        )
        weights = is_served * np.array([model.quorum for model in self.models]) + 1e-9
        job_cpu_s = self.get_job_cpu_times(np.arange(table.row_count)[:, None], indexes)
        self.job_cpu_s = np.average(job_cpu_s, axis=1, weights=weights)
        mean_counts = np.average(sizes, axis=1, weights=weights).round().astype(np.int64)
        self.batch_parameter_counts = np.where(
            farm_models[:, 0] == SPLIT, (sizes * is_served).sum(axis=1), mean_counts
        )

    def reset_availability(self) -> None:
        """Set what the gateways can take in a round without jobs."""
        table = self.ledger.gateways
        self.served_bits = self.due_bits  # The models that get further jobs.
        self.reservations: list[Reservation] = []
        self.set_availability(table.contact_at_s >= self.history.gateways.failed_at_s, table.capacity)

    def find_barred_bits(self, farms: Indexes, offload_bits: Indexes) -> tuple[Indexes, Indexes]:
        """Return the models that sensors of `farms` may not offload for, and those that they may not train.

        `offload_bits` has the models that each could offload for otherwise.
        """
        slot_bits = np.zeros(len(farms), np.int64)
        sensor_bits = np.zeros(len(farms), np.int64)
        for item in self.reservations:
            slot_bits |= item.barred_bits * np.isin(farms, item.slot_farms)
            is_reserved = np.isin(farms, item.sensor_farms) & (offload_bits & item.model_bit != 0)
            sensor_bits |= item.barred_bits * is_reserved
        return slot_bits | sensor_bits, sensor_bits

    def find_heard_gateways(self) -> Mask:
        return self.ledger.gateways.takes_offers | (self.ledger.gateways.contact_at_s >= self.opened_at_s)

    def get_heard_time(self, now_s: float) -> float:
        """Return the elapsed time until which the check-ins of all gateways that are up are known."""
        return self.get_elapsed_time(self.contacts.get_heard_time(now_s))

    def add_declared_rows(self) -> None:
        old_count, sensor_count = self.sensors.row_count, self.ledger.sensors.row_count
        old_gateway_count = self.contacts.table.row_count
        self.contacts.table.ensure_rows(self.ledger.gateways.row_count)
        self.contacts.table.is_active[old_gateway_count:] = True
        self.farms.ensure_rows(self.ledger.farms.row_count)
        if not self.spec.models or old_gateway_count < self.contacts.table.row_count:
            self.update_job_costs()
        if old_count < sensor_count:
            self.arrivals.table.ensure_rows(sensor_count)
            self.sensors.ensure_rows(sensor_count)
            self.max_farm_size += sensor_count - old_count  # An upper bound.
            draws = hash_to_unit_interval(np.arange(old_count, sensor_count), self.salt)
            self.sensors.priority_scale[old_count:] += TIE_BREAK_FRACTION * draws

    def get_elapsed_time(self, now_s: float) -> float:
        return max(now_s - self.spec.opened_at_s, 0.0)

    def get_late_fraction(self, now_s: float) -> float:
        """From 0 to 1 over the second third of the round: the doubt that a jobless sensor will still poll."""
        return min(max(self.get_elapsed_time(now_s) / self.floor_start_s - 1, 0), 1)

    def compute_min_interval(self, now_s: float) -> float:
        backoff_s = min(MIN_INTERVAL_FRACTION * self.get_elapsed_time(now_s), (self.limit_at_s - now_s) / 4)
        return max(self.step_s, backoff_s)

    def round_to_steps(self, times_s: Floats) -> Floats:
        """Messages that are due together share a request, a commit and a plan."""
        return self.opened_at_s + self.step_s * np.rint((times_s - self.opened_at_s) / self.step_s)
