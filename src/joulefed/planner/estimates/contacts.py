"""What each gateway's silence means.

A gateway that holds terms is silent on purpose: it *defers* its check-ins until the time that the terms name.
Any other relays them at once, so its silence shows that nothing has happened, or that it is down. No clock
alone decides which, since a gateway that nothing was asked of is silent too. It counts as down only on
evidence: a missed report, an overdue offload, or a sensor that has left it for a sibling.

When the partition itself stalls, as in a failover, every gateway falls silent together. That silence is no
evidence, and neither is the partial backlog of the seconds after it. If it lasts from the announcement until
after the opening, each gateway's first report has waited since then, and the *backlog* follows in its second.
"""

import math

import numpy as np

from joulefed.planner.estimates.history import History
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, RoundSpec
from joulefed.protocol.sensor_timing import MAX_RETRY_DELAY_S

OVERDUE_AFTER_S = 1.2  # A message is overdue this long after its predicted arrival.
MIN_MISSED_MESSAGE_COUNT = 5  # A silence is a stall only if it lacks this many expected messages.
RECOVERY_S = 6.0  # Gateways reconnect and resend their backlog within this time.
MAX_RECOVERY_FRACTION = 0.1  # Of a round, which must leave time to replace jobs that were really lost.


class ContactTable(Table):
    """One row per gateway: its newest report, and what the reply asked of it."""

    is_active: Mask = add_column("?", False)  # Its farm takes part in the round.
    reported_at_s: Floats = add_column("f8", -np.inf)
    report_at_s: Floats = add_column("f8", -np.inf)
    report_by_s: Floats = add_column("f8", np.inf)
    hold_until_s: Floats = add_column("f8", 0.0)
    # Of large batches: when the last one is thought to have left, and the earliest time for the next.
    batch_sent_at_s: Floats = add_column("f8", -np.inf)
    next_batch_at_s: Floats = add_column("f8", -np.inf)
    retry_end_at_s: Floats = add_column("f8", -np.inf)  # Sensors that an outage turned away return by then.
    has_stale_report: Mask = add_column("?", False)  # Its first report, which has yet to arrive, is old.
    backlog_end_at_s: Floats = add_column("f8", -np.inf)  # Its second report arrives by then.


class Contacts:
    """The contacts of one round."""

    def __init__(self, ledger: Ledger, history: History, spec: RoundSpec, now_s: float) -> None:
        self._ledger, self._history, self._opened_at_s = ledger, history, spec.opened_at_s
        self.table = table = ContactTable(ledger.gateways.row_count)
        self._min_silence_s = 1.0 + spec.settings.batch_interval_s
        self._recovery_s = min(RECOVERY_S, MAX_RECOVERY_FRACTION * spec.settings.close_after_s)
        self.contact_at_s = float(ledger.gateways.contact_at_s.max(initial=spec.opened_at_s))
        self._stalled_at_s, self._recovered_at_s = self.contact_at_s, -math.inf
        self._is_stalled = False
        self._has_reports = False
        self.restart_end_at_s = -math.inf  # After such an outage, the other partitions are back by then.
        table.reported_at_s[ledger.gateways.takes_offers] = min(now_s, spec.opened_at_s)
        self.takeover_end_at_s = -math.inf  # By then, the batches that waited for the predecessor are known.
        if self.contact_at_s > spec.opened_at_s:  # After a takeover, the predecessor's terms are unknown.
            self.takeover_end_at_s = now_s + self._recovery_s
            end_at_s = spec.opened_at_s + (history.statistics.close_delay_s or 0.0)
            table.hold_until_s[:] = np.minimum(end_at_s, ledger.gateways.hold_until_s)
            table.report_at_s[ledger.gateways.takes_offers] = (now_s + end_at_s) / 2

    def record_messages(self, missed_count: float, now_s: float) -> None:
        """Note the ledger's contacts since the last call. `missed_count` messages were expected meanwhile."""
        contacts_s = self._ledger.gateways.contact_at_s
        contacts_s = contacts_s[contacts_s > self.contact_at_s]
        is_silent = contacts_s.min(initial=now_s) - self.contact_at_s > self._min_silence_s
        self._is_stalled = is_silent and missed_count >= MIN_MISSED_MESSAGE_COUNT
        if len(contacts_s):
            if self._is_stalled and now_s >= self._recovered_at_s:
                self._stalled_at_s, self._recovered_at_s = self.contact_at_s, now_s + self._recovery_s
            self.contact_at_s, self._is_stalled = float(contacts_s.max()), False

    def record_overload(self, now_s: float) -> None:
        """Reports wait behind batches, so the time counts as a stall."""
        if now_s >= self._recovered_at_s:
            self._stalled_at_s = now_s - self._recovery_s
        self._recovered_at_s = now_s + self._recovery_s

    def record_reports(self, senders: Indexes, now_s: float) -> None:
        """The reply to `senders` sets their next report's times again, if it has terms."""
        table, gateways, past = self.table, self._ledger.gateways, self._history.gateways
        if not self._has_reports and len(senders):
            self._record_first_reports(senders, now_s)
        stale = senders[table.has_stale_report[senders]]
        table.has_stale_report[senders] = False
        past.took_offers[senders] = gateways.takes_offers[senders]
        # Every gateway that takes offers answers the announcement, at about the time that the first one does.
        is_awaited = (past.took_offers | table.has_stale_report) & ~gateways.takes_offers
        is_awaited &= gateways.contact_at_s >= past.failed_at_s
        # While gateways are still reconnecting, the others are not overdue.
        is_awaited &= ((table.report_by_s == np.inf) | (len(stale) > 0)) & table.is_active
        table.report_at_s[is_awaited] = table.report_by_s[is_awaited] = now_s
        table.report_by_s[stale] = self._opened_at_s
        table.backlog_end_at_s[senders] = -np.inf
        table.backlog_end_at_s[stale] = now_s + self._recovery_s
        late = senders[table.report_by_s[senders].clip(self._opened_at_s) < now_s - self._recovery_s]
        table.retry_end_at_s[late] = now_s + min(now_s - self._opened_at_s, MAX_RETRY_DELAY_S) / 2
        table.reported_at_s[senders] = now_s
        table.report_at_s[senders], table.report_by_s[senders] = -np.inf, np.inf

    def _record_first_reports(self, senders: Indexes, now_s: float) -> None:
        table = self.table
        self._has_reports = True
        if now_s > self._opened_at_s and not np.isfinite(np.delete(table.reported_at_s, senders)).any():
            # A cohort's gateways may have been on standby in every earlier round.
            table.has_stale_report[:] = self._history.gateways.took_offers.any() & table.is_active
        if table.has_stale_report.any():
            self.restart_end_at_s = now_s + self._recovery_s

    def get_deferring_fraction(self) -> float:
        return self.compute_active_fraction(self.table.report_at_s > self.table.reported_at_s)

    def compute_active_fraction(self, is_included: Mask) -> float:
        """Return the fraction of the gateways that take part for which `is_included` is true."""
        is_included = is_included[self.table.is_active]
        return float(is_included.mean()) if len(is_included) else 0.0

    def is_recovering(self, now_s: float) -> bool:
        return self._stalled_at_s <= now_s < self._recovered_at_s

    def get_evidence_time(self, now_s: float) -> float:
        """Return the time up to which a message that has not arrived counts as missing."""
        if self.is_recovering(now_s):
            return self._stalled_at_s
        if self._is_stalled and now_s < self.contact_at_s + 2 * self._recovery_s:
            return self.contact_at_s
        return now_s

    def estimate_heard_times(self, now_s: float) -> Floats:
        """Return, by gateway, the time until which all of its check-ins and losses are known."""
        table = self.table
        silent_until_s = self.get_evidence_time(now_s) - OVERDUE_AFTER_S - self._history.gateways.latency_s
        # A burst of scheduled reports takes several commits.
        due_at_s = table.report_at_s + self._recovery_s * (table.report_at_s > table.reported_at_s)
        silent_until_s[silent_until_s < due_at_s] = -np.inf
        heard_at_s = np.maximum(np.maximum(table.reported_at_s, silent_until_s), self._opened_at_s)
        return np.where(now_s < table.backlog_end_at_s, self._opened_at_s, heard_at_s)

    def get_heard_time(self, now_s: float) -> float:
        """Return the time until which the check-ins of all gateways that are up are known."""
        table, evidence_at_s = self.table, self.get_evidence_time(now_s)
        is_deferring = table.report_at_s > np.maximum(table.reported_at_s, evidence_at_s - self._recovery_s)
        return float(table.reported_at_s.min(initial=evidence_at_s, where=is_deferring))

    def find_live_gateways(self, now_s: float) -> Mask:
        table, failed_at_s = self.table, self._history.gateways.failed_at_s
        due_at_s = table.report_by_s + self._history.gateways.latency_s + self._recovery_s
        is_live: Mask = np.where(
            table.report_by_s < np.inf,
            due_at_s > self.get_evidence_time(now_s),
            self._ledger.gateways.contact_at_s >= failed_at_s,
        )
        return is_live | (self._ledger.gateways.contact_at_s > table.report_by_s)


def record_relays(history: History, sensors: Indexes, relays: Indexes, asked_at_s: Floats) -> None:
    """A sensor leaves a gateway only if that does not answer, so each move counts as a failure of it."""
    previous = history.sensors.relay[sensors]
    if len(rows := (previous != relays).nonzero()[0]):
        history.sensors.relay[sensors] = relays
        rows = rows[previous[rows] >= 0]
        np.maximum.at(history.gateways.failed_at_s, previous[rows], asked_at_s[rows])
