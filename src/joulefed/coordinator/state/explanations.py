"""Decisions and the state of a round as sentences, for `explain`, `status` and the dashboard. No I/O."""

import msgspec
import numpy as np

from joulefed.coordinator.log.records import View
from joulefed.planner.estimates.arrivals import DEFAULT_WINDOW_S
from joulefed.planner.ledger.costs import compute_costs
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import JobPhase
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase

REPORT_DELAY_S = 10.0  # A gateway may collect check-ins for so long.
# Fractions of the deadline.
MIN_WARNING_FRACTION = 0.1
MAX_WAKE_FRACTION = 0.75
ASSIGNMENT_WARNING_FRACTION = 0.5
MIN_REPORTED_COST_SCALE = 1.01

ACTIONS = {Mode.SIT_OUT: "sits out", Mode.LOCAL: "assigned a local job", Mode.OFFLOAD: "assigned an offload"}
CAUSES = {
    DecisionReason.FASTEST: "it is among the first to finish",
    DecisionReason.FAIRNESS: "it is among those that have waited longest",
    DecisionReason.TOP_UP: "the round needed more jobs",
    DecisionReason.LOW_ENERGY: "no job fits its budget",
    DecisionReason.NO_CAPACITY: "only an offload fits its budget and the deadline, and its gateways are full",
    DecisionReason.DEADLINE: "no job that fits its budget would finish by the deadline",
    DecisionReason.NOT_NEEDED: "the round did not need it",
    DecisionReason.STANDBY: "it is on standby to replace a lost job",
    DecisionReason.AWAITING_PLAN: "the plan is made once the other sensors have woken",
    DecisionReason.QUORUM_UNREACHABLE: "the fleet cannot reach the quorum, so a job would waste energy",
    DecisionReason.NO_LABELS: "its gateway has no usable observations, readings or trainer for it",
    DecisionReason.NO_LINK: "it has no link to a running gateway",
    DecisionReason.ROUND_NOT_OPEN: "it checked in while no round was open",
    DecisionReason.UNREGISTERED: "it has not sent its profile",
    DecisionReason.LAYOUT_MISMATCH: "it states another model layout or trainer than the cluster's",
    DecisionReason.QUARANTINED: "its farm is in quarantine",
    DecisionReason.STALE_REPORT: "its report predates a restore, or its counters have gone back",
    DecisionReason.LAST_RESORT: (
        "it is a last resort: its battery is below a fifth and is not recovering, "
        "so it trains only if the round would otherwise be lost"
    ),
}


class Explanation(msgspec.Struct, frozen=True):
    """A sensor's last report and decision. A cost is None if the sensor has no link."""

    round_id: int
    reported_j: float
    report_age_s: float
    budget_j: float
    local_j: float | None
    offload_j: float | None
    mode: int
    reason: int
    gateway: int
    cost_scale: float  # Learned over declared cost, at least 1. `local_j` and `offload_j` include it.
    decided_budget_j: float  # At the decision; NaN if unknown.
    previous_round_id: int  # Of the last decision in an earlier round; 0 if there is none.
    previous_mode: int
    previous_reason: int
    previous_budget_j: float
    has_offer: bool = False


def explain_sensor(ledger: Ledger, sensor: int, now_s: float) -> Explanation:
    balances, table = ledger.get_balances(np.array([sensor]), now_s), ledger.reports
    costs = compute_costs(ledger, balances, np.ones(ledger.gateways.row_count, bool))
    has_link = costs.local_j.min() < np.inf
    return Explanation(
        round_id=table.decided_round_id.item(sensor),
        reported_j=table.energy_j.item(sensor),
        report_age_s=now_s - table.measured_at_s.item(sensor),
        budget_j=balances.budget_j.item(),
        local_j=float(costs.local_j.min()) if has_link else None,
        offload_j=float(costs.offload_j.min()) if has_link else None,
        cost_scale=balances.cost_scales.item(),
        has_offer=ledger.spec is not None and ledger.jobs.phase.item(sensor) == JobPhase.OFFERED,
        **{
            name: getattr(table, name).item(sensor)
            for name in table.COLUMNS.keys() & Explanation.__struct_fields__
        },
    )


def describe_sensor(
    sensor: Explanation, reserve_j: float, has_saved_update: bool, is_silent: bool
) -> tuple[str, tuple[str, ...]]:
    """Return the summary of `sensor`, and the notes on it."""
    cheapest_j = min(
        (cost_j for cost_j in (sensor.local_j, sensor.offload_j) if cost_j is not None), default=0.0
    )

    def describe_decision(round_id: int, mode: int, reason: int, budget_j: float) -> str:
        cause = CAUSES[DecisionReason(reason)]
        # The costs are the current ones, which a better link may have lowered since the decision.
        if reason == DecisionReason.LOW_ENERGY and budget_j - reserve_j < cheapest_j:
            spendable = _format_energy(budget_j - reserve_j) if budget_j > reserve_j else "nothing"
            cause = f"{spendable} is left after the {reserve_j:g} J reserve; "
            cause += f"the cheapest job needs {_format_energy(cheapest_j)}"
        prefix = f"Round {round_id}" if round_id else "Before the first round"
        return f"{prefix}: {ACTIONS[Mode(mode)]}, because {cause}."

    summary = describe_decision(sensor.round_id, sensor.mode, sensor.reason, sensor.decided_budget_j)
    if sensor.mode != Mode.SIT_OUT:
        summary += " Its update was saved." if has_saved_update else " It has no saved update."
    notes = []
    if is_silent:
        notes.append(summary)
        summary = f"Silent: it has not checked in since round {sensor.round_id}."
    elif sensor.previous_round_id:
        notes.append(
            describe_decision(
                sensor.previous_round_id,
                sensor.previous_mode,
                sensor.previous_reason,
                sensor.previous_budget_j,
            )
        )
    if sensor.has_offer:
        notes.append("Its gateway holds an offer for it, and hands that job over if its check-in affords it.")
    if sensor.cost_scale >= MIN_REPORTED_COST_SCALE:
        notes.append(
            f"Its costs are learned from its reports and restarts: {sensor.cost_scale:.2f} times the "
            f"declared ones ({cheapest_j:.3g} J instead of {cheapest_j / sensor.cost_scale:.3g} J)."
        )
    return summary, tuple(notes)


def _format_energy(energy_j: float) -> str:
    return f"{energy_j:.3g} J" if energy_j >= 0.001 else f"{1000 * energy_j:.3g} mJ"


def find_round_warning(view: View, now_s: float) -> str | None:
    """Return why the open round is likely to be abandoned; None if it is not, or while sensors still wake."""
    entry = view.round
    counts = view.sum_counts()
    deadline_s = entry.settings.deadline_s
    elapsed_s = now_s - entry.opened_at_s
    forecasts = [head.forecast for head in view.heads]
    window_s = max(forecast.wake_window_s for forecast in forecasts) or DEFAULT_WINDOW_S
    wake_end_s = min(window_s + REPORT_DELAY_S, MAX_WAKE_FRACTION * deadline_s)
    if entry.phase is not RoundPhase.OPEN or elapsed_s < max(wake_end_s, MIN_WARNING_FRACTION * deadline_s):
        return None
    quorum = min(state.quorum for state in entry.due_models.values())  # One model suffices to publish.
    if not counts.check_in_count:
        return "No sensor has checked in."
    is_forecast_current = all(forecast.round_id == entry.round_id for forecast in forecasts)
    if is_forecast_current:
        # `tallied_counts` includes each known sensor that has yet to check in, until the stream of them ends.
        reachable_count = sum(
            max(forecast.reachable_count, forecast.lossless_count, forecast.tallied_counts[1])
            for forecast in forecasts
        )
        if counts.update_count <= reachable_count < quorum:
            # It is no bound: it omits gateways that seem to be down, and it lags behind `counts`.
            expected = "1 update is" if round(reachable_count) == 1 else f"{reachable_count:,.0f} updates are"
            return (
                f"About {expected} expected unless more gateways or sensors report, "
                f"and the quorum is {quorum:,}."
            )
        # Each commit renews the forecast, which allows for the jobs that are yet to be assigned.
        is_forecast_current = now_s - max(forecast.created_at_s for forecast in forecasts) < wake_end_s
    is_assignment_overdue = elapsed_s > ASSIGNMENT_WARNING_FRACTION * deadline_s and not is_forecast_current
    if is_assignment_overdue and counts.assigned_count < quorum:
        assigned = "1 job is" if counts.assigned_count == 1 else f"{counts.assigned_count:,} jobs are"
        return f"Only {assigned} assigned, and the quorum is {quorum:,}."
    return None
