"""The sensors that may still get a job: those that wait, and a prediction of those still to check in."""

from collections.abc import Sequence

import numpy as np

from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import TIE_BREAK_FRACTION, RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.unknown_sensors import draw_unknown_sensors
from joulefed.planner.types import Floats, Indexes, PartitionForecast

MIN_PROBABILITY = 0.05  # A sensor that is less likely to check in is left out.


class Candidates:
    """One row per sensor without a job.

    The first `arrived_count` have checked in. Up to `known_count` follow the missing ones, with predicted
    links and budgets. The rest are copies of check-ins, which stand for sensors that have never reported.
    """

    def __init__(
        self, state: RoundState, progress: Progress, peers: Sequence[PartitionForecast], now_s: float
    ) -> None:
        ledger, arrivals, relays = state.ledger, state.arrivals, state.ledger.reports.relay
        has_arrived = arrivals.table.wake_s < np.inf
        is_jobless = (ledger.jobs.phase <= JobPhase.OFFERED.value) & (relays >= 0)
        arrived = (is_jobless & has_arrived).nonzero()[0]
        missing = (is_jobless & arrivals.table.is_known & ~has_arrived).nonzero()[0]
        self.arrived_count, self.known_count = len(arrived), len(arrived) + len(missing)
        random = np.random.default_rng(abs(state.salt))
        copies, copy_farms, remaining_s, self.is_complete = draw_unknown_sensors(state, peers, random, now_s)
        copy_count = len(copies)
        balances = ledger.get_balances(np.concatenate((arrived, missing, copies)), now_s)
        state.predictor.predict_balances(balances, slice(len(arrived), self.known_count), now_s)
        ledger.merge_mqtt_reports(balances)
        if len(blocked := progress.find_blocked_sensors()):
            balances.goodput_bps[np.isin(balances.sensors, blocked)] = 0.0
        farms = ledger.sensors.farm.take(balances.sensors)
        farms[self.known_count :] = copy_farms
        copy_slots = ledger.gateways.slot[relays[copies]]
        balances.relays[self.known_count :] = ledger.farms.gateways[copy_farms, copy_slots]
        self.options = options = Options(state, balances, now_s, farms)
        options.priority_scales[self.known_count :] *= 1 + TIE_BREAK_FRACTION * random.random(copy_count)

        heard_s = progress.heard_at_s - state.opened_at_s
        probabilities, wake_s = arrivals.predict_check_ins(missing, relays, heard_s)
        if (retry_s := state.contacts.table.retry_end_at_s - now_s).max() > 0:
            rows = ((retry_s := retry_s[relays[missing]]) > 0).nonzero()[0]
            probabilities[rows] = arrivals.estimate_return_probability()
            wake_s[rows] = state.get_elapsed_time(now_s) + retry_s[rows] * random.random(len(rows))
        poll_at_s = _predict_polls(state, arrived, progress.heard_at_s, now_s)
        # The next request of each, and its probability. That is 0 if it cannot get a job then.
        self.ready_at_s = np.concatenate(
            (poll_at_s, state.opened_at_s + wake_s, now_s + remaining_s * random.random(copy_count))
        )
        self.probabilities: Floats = np.concatenate(
            (1.0 * (poll_at_s < state.limit_at_s), probabilities, np.ones(copy_count))
        )
        is_counted = options.is_feasible & progress.is_live.take(options.local_gateways)
        rows = (~is_counted | options.is_last_resort | (self.probabilities <= MIN_PROBABILITY)).nonzero()[0]
        self.probabilities[rows], self.ready_at_s[rows] = 0.0, np.inf


def _predict_polls(state: RoundState, sensors: Indexes, heard_at_s: Floats, now_s: float) -> Floats:
    """Return the next request at which each of the arrived `sensors` could be given a job."""
    reports = state.ledger.reports
    poll_at_s = reports.poll_at_s.take(sensors)
    rows = (poll_at_s < now_s).nonzero()[0]
    sensors, past_s = sensors[rows], poll_at_s[rows]
    # An offer that the gateway holds may have been handed over since its last report.
    has_offer = state.ledger.jobs.phase[sensors] == JobPhase.OFFERED.value
    earliest_at_s = np.where(has_offer, heard_at_s[reports.relay[sensors]], now_s)
    next_s = np.where(past_s < earliest_at_s, state.sensors.second_poll_at_s[sensors], past_s)
    # A poll that is overdue is expected to stay away as long again.
    poll_at_s[rows] = earliest_at_s + np.abs(np.maximum(next_s, past_s) - earliest_at_s)
    return poll_at_s
