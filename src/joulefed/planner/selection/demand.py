"""What each model of a round still needs (journal/several-models-plan.md).

A sensor's offload costs it the same for every model. So one plan chooses the jobs of all models, for the sum
of their quorums, and the counts here keep one model's surplus from hiding another's shortfall. A round that
trains one model has no `Demand`.
"""

import math
from collections.abc import Callable, Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from joulefed.planner import models as model_rules
from joulefed.planner.cohorts import find_scarce_models
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE, update_rate
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.candidates import Candidates
from joulefed.planner.selection.farm_limits import FarmLimits
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.reservations import choose_reservations
from joulefed.planner.selection.supply import Supply
from joulefed.planner.types import (
    Floats,
    Mask,
    ModelForecast,
    ModelQuota,
    PartitionForecast,
)

BACKOFF_ROUND_COUNT = 7  # A model whose jobs fail gets none in so many further rounds.
MIN_PRIORITY_SCALE = 0.05
# A farm serves a single model if its jobs are at most this fraction of that model's quorum.
MAX_WHOLE_FARM_FRACTION = 1 / 12


class Demand:
    """Lists and arrays are by model, in the order of `state.models`."""

    def __init__(
        self,
        state: RoundState,
        progress: Progress,
        candidates: Candidates,
        job_counts: Floats,
        peers: Sequence[PartitionForecast],
        now_s: float,
    ) -> None:
        """`candidates` must be priced for all due models. `job_counts` is as in `Supply`."""
        self.state = state
        self.models = models = state.models
        state.called_bits = find_scarce_models(state.ledger, state.spec, len(peers) + 1)
        self.farm_limits = FarmLimits(state, progress, peers, now_s)
        supply = Supply(state, progress, candidates, job_counts, now_s)
        self.own_forecasts = _forecast_models(state, progress, supply, self.farm_limits, now_s)
        partitions = model_rules.collect_forecasts(state.spec.round_id, models, peers)
        self._partition_count = 1 + len(partitions)
        parts_by_model = zip(self.own_forecasts, *partitions, strict=True)
        self.totals = [model_rules.sum_forecasts(parts) for parts in parts_by_model]
        self.farm_limits.raise_limits(self.totals)
        self.failing_bits = sum(
            model.bit for model in compress(models, model_rules.find_failing_models(self.totals))
        )
        is_pursued = np.array(model_rules.find_pursued_models(models, self.totals))
        is_pursued[0] |= not is_pursued.any()  # The rules of a single model then apply to the first.
        quorums = np.array([model.quorum for model in models])
        is_served = is_pursued & (self._get_totals("accepted_count") < quorums)
        self.is_served: Mask = is_served if is_served.any() else is_pursued
        self.served_bits = sum(model.bit for model in self.list_served())
        self.reservations = choose_reservations(models, self.totals, self.is_served, supply)

        self.pursued_quorum = int(quorums @ is_pursued)
        expected_counts = self._get_totals("expected_count")
        lossless_counts = self._get_totals("accepted_count") + self._get_totals("pending_count")
        self.variances = (lossless_counts - expected_counts).clip(0)
        margins = model_rules.MARGIN_SIGMA_COUNT * np.sqrt(self.variances)
        # The updates that the round needs, with those that no quorum needs and that it gets anyway.
        counts = np.where(is_pursued, np.maximum(quorums, expected_counts - margins), expected_counts)
        self.quorum = float(counts.sum())
        self.jobless_counts = (quorums - lossless_counts) * self.is_served
        self.committed_counts = np.array([own.expected_count for own in self.own_forecasts])
        # The other partitions' expected updates by their targets.
        self.peer_counts = self._get_totals("committed_count") - self.committed_counts
        self.added_counts = np.zeros(len(models))
        self.job_counts = np.array([np.count_nonzero(progress.models == model.index) for model in models])
        self.shares = self.compute_shares(None)
        # The updates that this partition should add. A forecast replaces them with its own.
        self.quotas = self.shares * (quorums + margins - expected_counts).clip(0) * self.is_served

    def compute_preferences(self, options: Options) -> list[tuple[int, float]]:
        """Return the bit of each model that few sensors have labels for, and a priority scale for those."""
        state = self.state
        gateway_bits = state.ledger.get_model_bits()[options.local_gateways]
        sensor_bits = gateway_bits & ~state.ledger.reports.excluded_model_bits[options.sensors]
        served = self.list_served()
        total_quorum = sum(model.quorum for model in served)
        preferences = []
        for model in served:
            sensor_count = int(np.count_nonzero(gateway_bits & model.bit))
            fraction = int(np.count_nonzero(sensor_bits & model.bit)) / max(sensor_count, 1)
            ratio = fraction * total_quorum / model.quorum
            if fraction < 1 / 2 and ratio < 1 and len(served) > 1:
                preferences.append((model.bit, max(ratio**2, MIN_PRIORITY_SCALE)))
        return preferences

    def compute_shares(self, plan_share: float | None) -> Floats:
        """Return this partition's part of each model's further jobs, if it has `plan_share` of all jobs."""
        # Each row has a model's possible jobs, and those of all models together.
        own, totals = (
            np.array([(item.possible_count, items[-1].joint_count) for item in items])
            for items in (self.own_forecasts, self.totals)
        )
        if not np.isfinite(totals).all():
            shares = np.full(len(own), 1 / self._partition_count if plan_share is None else plan_share)
            # A trial's farms can all be in this partition, or in others.
            shares[own[:, 0] == 0] = 0.0
            shares[(own[:, 0] == totals[:, 0]) & (own[:, 0] > 0) & np.isfinite(own[:, 0])] = 1.0
            return shares
        peers = totals - own
        if plan_share is None:
            plan_share = own[0, 1] / max(totals[0, 1], 1e-9)
        own_counts = plan_share * own[:, 0] / own[:, 1].clip(1e-9) + 1e-12
        peer_counts = (1 - plan_share) * peers[:, 0] / peers[:, 1].clip(1e-9)
        return np.asarray(own_counts / (own_counts + peer_counts))

    def count_stable_needs(self) -> Floats:
        """Return the further jobs here that each quorum needs if none is lost.

        `shares` rests on the peers' older counts, so the partitions' shares can add up to far less than 1.
        A partition's part of the jobs so far and the possible ones together does not change with their age.
        """
        own, totals = (
            np.array([(item.known_count, item.accepted_count + item.pending_count) for item in items]).T
            for items in (self.own_forecasts, self.totals)
        )
        is_competitor = totals[0] <= totals[0][:, None]
        shares = (own[0] + is_competitor @ own[1]) / (totals[0] + is_competitor @ totals[1]).clip(1e-9)
        needs = shares * np.array([model.quorum for model in self.models]) - own[1]
        return np.asarray(
            np.maximum(needs.clip(None, self.jobless_counts), self.shares * self.jobless_counts)
        )

    def list_job_quotas(self, count_jobs: Callable[[int], float]) -> list[tuple[ModelQuota, int]]:
        """Return each served model's further jobs here, the scarcest first. It gets `count_jobs(quorum)`."""
        quotas = []
        for position in self._get_totals("possible_count").argsort(kind="stable").tolist():
            own_count, total_count = (
                item.accepted_count + item.pending_count + item.possible_count
                for item in (self.own_forecasts[position], self.totals[position])
            )
            share = own_count / max(total_count, 1) if total_count < math.inf else 1 / self._partition_count
            model = self.models[position]
            job_count = int(self.job_counts[position] + self.added_counts[position])
            if self.is_served[position]:
                quotas.append((model, math.ceil(count_jobs(model.quorum) * share - 1e-9) - job_count))
        return quotas

    def build_forecasts(self) -> tuple[ModelForecast, ...]:
        """Return this partition's forecasts, with the jobs that plans have added since."""
        return tuple(
            replace(
                own,
                pending_count=own.pending_count + int(count),
                expected_count=own.expected_count + own.success_rate * count,
                committed_count=committed_count + own.success_rate * count,
                possible_count=max(own.possible_count - count, 0),
                capped_count=max(own.capped_count - count, 0),
            )
            for own, count, committed_count in zip(
                self.own_forecasts, self.added_counts.tolist(), self.committed_counts.tolist(), strict=True
            )
        )

    def count_complete_models(self, peers: Sequence[PartitionForecast]) -> int:
        """Return how many models have their quorums now, which may be later than this object's counts."""
        state, ledger = self.state, self.state.ledger
        indexes = [model.index for model in self.models]
        accepted_models = ledger.jobs.model[ledger.find_accepted_sensors()]
        counts = np.bincount(accepted_models, minlength=max(indexes) + 1)[indexes]
        for forecasts in model_rules.collect_forecasts(state.spec.round_id, self.models, peers):
            counts += [forecast.accepted_count for forecast in forecasts]
        return int(np.count_nonzero(counts >= [model.quorum for model in self.models]))

    def learn_round(self) -> None:
        """Keep which models have failed, and which farms have trained each."""
        state = self.state
        ledger, failures = state.ledger, state.statistics.failed_round_numbers
        for model in self.models:
            if model.bit & self.failing_bits and not _is_backed_off(state, model.model_id):
                failures[model.model_id] = ledger.round_number
        sensors = ledger.find_accepted_sensors()
        cells = ledger.sensors.farm[sensors], ledger.jobs.model[sensors]
        state.history.farms.served_round_numbers[cells] = ledger.round_number

    def list_served(self) -> list[ModelQuota]:
        return list(compress(self.models, self.is_served))

    def _get_totals(self, name: str) -> Floats:
        return np.array([getattr(total, name) for total in self.totals], np.float64)


def _is_backed_off(state: RoundState, model_id: int) -> bool:
    failed_round_number = state.statistics.failed_round_numbers.get(model_id, -math.inf)
    return state.ledger.round_number <= failed_round_number + BACKOFF_ROUND_COUNT


def _forecast_models(
    state: RoundState, progress: Progress, supply: Supply, farm_limits: FarmLimits, now_s: float
) -> list[ModelForecast]:
    is_pending = progress.is_running & ~progress.is_due
    is_live = progress.is_live.take(progress.gateways)
    if state.get_elapsed_time(now_s) < state.floor_start_s:
        # A gateway reports a lost offload, so an overdue one may be delayed. One that is down may return.
        is_pending |= progress.is_running & ~(is_live & progress.is_local)
    is_heard = state.ledger.gateways.contact_at_s[progress.gateways] >= progress.due_at_s
    is_trial = progress.is_due & (is_heard | ~progress.is_running)
    prior_rate = max(progress.offload_rate, DEFAULT_SUCCESS_RATE)  # Earlier losses may have ended.
    forecasts = []
    joint_bits = 0
    for position, model in enumerate(state.models):
        is_own = progress.models == model.index
        joint_bits |= model.bit
        accepted_count = int(np.count_nonzero(progress.is_accepted & is_own))
        expected_count = accepted_count + float(progress.success_rates @ is_own)
        success_rate = update_rate(prior_rate, progress.is_accepted[is_trial & is_own])
        # Losses are known before the held updates, so they bound the rate even if all other jobs succeed.
        is_not_lost = (progress.is_running | progress.is_accepted)[is_own]
        success_rate = min(success_rate, update_rate(1.0, is_not_lost))
        forecast = ModelForecast(
            accepted_count=accepted_count,
            pending_count=int(np.count_nonzero(is_pending & is_own)),
            expected_count=expected_count,
            committed_count=expected_count,
            possible_count=supply.count_jobs(model.bit),
            joint_count=supply.count_jobs(joint_bits),
            joint_offload_count=supply.count_jobs(joint_bits & ~state.local_bits),
            farm_count=farm_limits.farm_counts.item(position),
            capped_count=farm_limits.count_capped_jobs(position, supply),
            pair_counts=tuple(supply.count_jobs(model.bit | other.bit) for other in state.models[:position]),
            success_rate=0.0 if _is_backed_off(state, model.model_id) else success_rate,
            known_count=float(supply.count_known_jobs(model.bit).sum()),
        )
        forecasts.append(forecast)
    return forecasts
