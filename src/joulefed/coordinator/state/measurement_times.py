"""Whether a measurement certainly follows a restore or an offer's deadline, and the time since the last one.

Each of these frees energy, so none may rest on the arrival time less `age_s` alone: that omits the
report's time in transit, and the clock may have stepped.
"""

import math
from collections.abc import Sequence

import numpy as np

from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.reports import ResolvedCheckIns
from joulefed.coordinator.state.rounds import ANNOUNCEMENT_LEAD_S, OVERDUE_POLL_S
from joulefed.planner.ledger.charges import EXPIRY_ROUND_COUNT
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import DecisionReason

MAX_STALE_POLLING_S = 16.0


def invalidate_delay_bounds(ledger: Ledger, rows: Records, now_s: float, clock_stepped_at_s: float) -> None:
    """Make `max_delay_s` infinite in the `rows` (REPORT_DTYPE) that must settle no offer.

    A round that was announced before the clock's last step may really have all of its duration left then.
    """
    ended_at_s = clock_stepped_at_s + ANNOUNCEMENT_LEAD_S + ledger.expiries.deadline_s.max()
    rows["max_delay_s"][now_s - rows["max_delay_s"] - rows["age_s"] < ended_at_s] = np.inf


def bound_elapsed_times(
    ledger: Ledger, rows: Records, now_s: float, clock_stepped_at_s: float, period_s: float
) -> None:
    """Set `max_elapsed_s` in `rows` (REPORT_DTYPE). Before the clock's last step, only rounds show time."""
    sensors = rows["sensor"].copy()
    round_counts = np.minimum(
        ledger.round_id - ledger.reports.recorded_round_id[sensors], ledger.round_number
    )
    has_stepped = ledger.batteries.counted_until_s[sensors] < clock_stepped_at_s
    bounds_s = max(now_s - clock_stepped_at_s, 0.0) + (round_counts + 1) * period_s
    rows["max_elapsed_s"] = np.where(has_stepped, bounds_s, 0.0)


def find_stale_reports(
    ledger: Ledger,
    view: View,
    requests: Sequence[ResolvedCheckIns],
    rows: Records,
    report_rows: Indexes,
    now_s: float,
) -> tuple[Mask, Mask]:
    """Return which `rows` may have been measured before the restore, and which of those sensors should poll.

    A poll can bring a new measurement, and the gateway's current report bounds the time of its next.
    `report_rows` has the index in `rows` for each check-in of `requests`, or -1.
    """
    restored_at_s = view.control.restored_at_s
    is_stale: Mask = now_s - rows["age_s"] < restored_at_s
    # After that many rounds, the charges that the restore has dropped would have expired.
    if restored_at_s == -math.inf or ledger.round_number > EXPIRY_ROUND_COUNT:
        return is_stale, np.zeros_like(is_stale)
    is_repeated = ledger.compare_counters(rows, now_s)[0] == 0
    is_stale |= is_repeated & (ledger.reports.measured_at_s[rows["sensor"]] < restored_at_s)
    bounds_s = [_bound_send_time(ledger, view, request) for request in requests]
    sent_after_s = np.full(len(rows) + 1, now_s)  # The last entry is for index -1.
    np.minimum.at(sent_after_s, report_rows, np.repeat(bounds_s, [item.check_in_count for item in requests]))
    is_stale |= sent_after_s[:-1] - rows["age_s"] < restored_at_s
    return is_stale, is_stale.copy()


def choose_stale_poll_times(ledger: Ledger, sensors: Indexes, now_s: float, restored_at_s: float) -> Floats:
    """Return when `sensors` poll after a stale report. Those that never measure again back off and stop."""
    woke_at_s = np.maximum(
        ledger.reports.woke_at_s[sensors], ledger.spec.opened_at_s if ledger.spec else now_s
    )
    poll_at_s: Floats = now_s + np.maximum(now_s - woke_at_s, OVERDUE_POLL_S)
    if spec := ledger.spec:  # A sensor sleeps until its poll, even through the next opening.
        poll_at_s[poll_at_s >= spec.opened_at_s + spec.settings.close_after_s] = np.inf
    reports = ledger.reports
    has_polled = (reports.decided_round_id[sensors] == ledger.round_id) & (
        reports.reason[sensors] == DecisionReason.STALE_REPORT.value
    )
    is_unchanged = has_polled & (reports.measured_at_s[sensors] < restored_at_s)
    poll_at_s[is_unchanged & (now_s - woke_at_s >= MAX_STALE_POLLING_S)] = np.inf
    return poll_at_s


def _bound_send_time(ledger: Ledger, view: View, request: ResolvedCheckIns) -> float:
    """Return a time before which `request` was not sent."""
    table, gateway, number = ledger.gateways, request.gateway, request.report_number
    if number == 0:  # Reports without a `sequence` count as ordered.
        return float(table.contact_at_s[gateway])
    # A restore's version equals its round id. A sender without it may have addressed the former cluster.
    if request.min_version < min(view.control.restored_round_id, view.round.version):
        return -math.inf
    if number < table.report_number[gateway]:
        return view.control.restored_at_s
    times_s = table.numbered_at_s if number > table.report_number[gateway] else table.previous_numbered_at_s
    return max(float(times_s[gateway]), view.control.restored_at_s)
