"""The jobs and offers that a sensor's report may not reflect yet.

A report can be older than a job, so each job is charged against the reported energy until it is *settled*:
normally by a report whose `last_job_round_id` reaches the job's round. A sensor never reports a job that it
did not hear of, so a charge also expires. The clock alone must not decide that, because a jump would make an
old measurement look new. A number of rounds must have opened too.

An offer is charged at its limit, as if it ran. Most are then resolved by their holder: a hand-over lowers the
charge to the job's cost, and a release removes it. That is safe only while a single connection of a single
gateway has received offers for the sensor. An offer that stays unresolved is settled by a measurement that
certainly follows its round's deadline, or the crash of a gateway would lock its sensors' budgets for hours.
So is a job whose gateway reports that the round closed before it was delivered.
"""

import numpy as np

from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, RoundSpec

JOB_HISTORY_LENGTH = 6
ROUND_HISTORY_LENGTH = 256
EXPIRY_ROUND_COUNT = 24  # Plus twice the measurement's age in periods.

_ONES = np.ones(JOB_HISTORY_LENGTH)
_BITS = 1 << np.arange(JOB_HISTORY_LENGTH)[::-1]


class ExpiryTable(Table):
    """The newest rounds, oldest first. Row 0 is a sentinel that precedes every measurement."""

    round_id: Indexes = add_column("i8", 0)
    ends_at_s: Floats = add_column("f8", -np.inf)  # The deadline, by which its jobs must have ended.
    expires_at_s: Floats = add_column("f8", -np.inf)  # A period later.
    period_s: Floats = add_column("f8", np.inf)
    deadline_s: Floats = add_column("f8", 0.0)

    def record_round(self, spec: RoundSpec) -> None:
        ends_at_s, period_s = spec.opened_at_s + spec.settings.deadline_s, spec.settings.period_s
        for column, value in (
            (self.round_id, spec.round_id),
            (self.ends_at_s, max(ends_at_s, self.ends_at_s[-1])),
            (self.expires_at_s, max(ends_at_s + period_s, self.expires_at_s[-1])),
            (self.period_s, period_s),
            (self.deadline_s, spec.settings.deadline_s),
        ):
            column[1:] = np.append(column[2:], value)

    def find_ended_rounds(self, now_s: float, age_s: Floats) -> Indexes:
        """Return the id of the newest round whose deadline precedes each measurement; 0 if none."""
        # The schedule must agree with the clock, even if a jump has cut one of its periods to nothing.
        scheduled_s = self.period_s[-3:0:-1].cumsum() - self.deadline_s[-3:0:-1]
        by_count = len(scheduled_s) - scheduled_s.searchsorted(age_s)
        round_ids: Indexes = self.round_id[
            np.minimum(self.ends_at_s[1:].searchsorted(now_s - age_s), by_count)
        ]
        return round_ids

    def find_expired_rounds(self, now_s: float, age_s: Floats) -> Indexes:
        """Return the id of the newest round that has expired for each measurement; 0 if none."""
        by_count = ROUND_HISTORY_LENGTH - EXPIRY_ROUND_COUNT - age_s * (2 / self.period_s.min())
        ends = np.minimum(self.expires_at_s.searchsorted(now_s - age_s), np.maximum(by_count, 1))
        round_ids: Indexes = self.round_id[ends.astype(np.int64) - 1]
        return round_ids


class ChargeTable(Table):
    """Each sensor's newest charges, oldest first, with at most one per round.

    Column 0 also carries all earlier charges, so a measurement that predates the history is overcharged.
    """

    job_round_ids: Indexes = add_column("i8", 0, JOB_HISTORY_LENGTH)
    job_costs_j: Floats = add_column("f8", 0.0, JOB_HISTORY_LENGTH)
    offer_bits: Indexes = add_column("u1", 0)  # Which charges are unresolved offers; bit 0 is the newest.
    # Of the newest charge: the gateway that may resolve it, or -1, and the report that its offer answers.
    resolver: Indexes = add_column("i4", -1)
    report_number: Indexes = add_column("i8", 0)

    def append_charges(self, sensors: Indexes, round_id: int) -> None:
        """Append a charge of 0 J."""
        round_ids, costs_j = self.job_round_ids.take(sensors, 0), self.job_costs_j.take(sensors, 0)
        costs_j[:, 1] += costs_j[:, 0]
        round_ids, costs_j = np.roll(round_ids, -1), np.roll(costs_j, -1)  # Without an axis, it is one copy.
        round_ids[:, -1], costs_j[:, -1], bits = round_id, 0.0, self.offer_bits[sensors] << 1
        self.write_rows(sensors, job_round_ids=round_ids, job_costs_j=costs_j, offer_bits=bits)

    def remove_newest_charges(self, sensors: Indexes) -> None:
        round_ids = np.roll(self.job_round_ids.take(sensors, 0), 1)
        costs_j = np.roll(self.job_costs_j.take(sensors, 0), 1)
        round_ids[:, 0], costs_j[:, 0], bits = 0, 0.0, self.offer_bits[sensors] >> 1
        self.write_rows(sensors, job_round_ids=round_ids, job_costs_j=costs_j, offer_bits=bits, resolver=-1)

    def confirm_offers(self, sensors: Indexes) -> None:
        """Turn the newest charge of `sensors` into that of a job."""
        self.write_rows(sensors, offer_bits=self.offer_bits[sensors] & 0xFE)

    def find_offers(self, sensors: Indexes) -> Mask:
        """Return whether the newest charge of each of `sensors` is an unresolved offer."""
        is_offer: Mask = self.offer_bits[sensors] & 1 != 0
        return is_offer

    def settle_charges(
        self, sensors: Indexes, settled_round_ids: Indexes, ended_round_ids: Indexes
    ) -> Floats:
        """Return the sum of the charges after `settled_round_ids`, without the offers of ended rounds."""
        round_ids = self.job_round_ids.take(sensors, 0)
        is_pending = round_ids > settled_round_ids[:, None]
        rows = self.offer_bits[sensors].nonzero()[0]
        is_job = self.offer_bits[sensors[rows], None] & _BITS == 0
        is_pending[rows] &= is_job | (round_ids.take(rows, 0) > ended_round_ids[rows, None])
        self.write_rows(sensors[~is_pending[:, -1]], resolver=-1)
        pending_j: Floats = (self.job_costs_j.take(sensors, 0) * is_pending) @ _ONES
        return pending_j
