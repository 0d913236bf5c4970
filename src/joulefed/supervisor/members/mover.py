"""When a cluster with groups takes its next step. `moves.py` and `voters.py` have the rules."""

import math
import time

from joulefed.coordinator.log.records import ROUND_KEY, RoundEntry, decode_stored
from joulefed.coordinator.state.takeover import FETCH_PERIOD_S
from joulefed.protocol.membership import Membership
from joulefed.storage.metadata import (
    MEMBERS_KEY,
    Snapshot,
    get_revision,
    list_source_epoch_keys,
    list_target_epoch_keys,
)
from joulefed.supervisor.members import moves, voters
from joulefed.supervisor.members.steps import Reports

MIN_LIST_AGE_S = 3.0  # The source's workers send their gateways one list before the next can remove them.


def list_awaited_names(membership: Membership) -> set[str]:
    """Return the replicas for which the next step may wait."""
    if membership.changing_member or not membership.moves:
        return voters.list_awaited_names(membership)
    move = membership.moves[0]
    names = {address.name for address in membership.list_target_replicas(move)}
    return names.union(*map(membership.list_awaited_sources, move.partitions))


def choose_next_step(
    membership: Membership, reports: Reports, may_change_owners: bool, has_source_restarted: bool = False
) -> Membership | None:
    """Return the next generation, if it is due. A failed voter leaves first, and the others change last."""
    following = voters.choose_urgent_step(membership, reports, may_change_owners)
    following = following or moves.choose_next_step(
        membership, reports, may_change_owners, has_source_restarted
    )
    return following or (voters.choose_planned_step(membership, reports) if may_change_owners else None)


def select_step_revisions(snapshot: Snapshot, membership: Membership) -> dict[str, int]:
    """Return what a step's swap compares. `snapshot` must precede the reports."""
    keys = (ROUND_KEY, *list_source_epoch_keys(membership), *list_target_epoch_keys(membership))
    return {key: get_revision(snapshot, key) for key in keys}


class Mover:
    def __init__(self, time_scale: float) -> None:
        self._time_scale = time_scale
        self._waiting_generation = -1  # Its next step changes the owners, and waits for a gap between rounds.
        self._waiting_since_s = math.inf
        self._waiting_round_id = 0

    def choose_step(self, snapshot: Snapshot, membership: Membership, reports: Reports) -> Membership | None:
        """`snapshot` has `membership`."""
        has_restarted = any(
            get_revision(snapshot, key) > snapshot[MEMBERS_KEY].revision
            for key in list_source_epoch_keys(membership)
        )
        following = choose_next_step(membership, reports, False, has_restarted)
        if following is not None:
            return following
        following = choose_next_step(membership, reports, True, has_restarted)
        return following if following and self._may_change_owners(snapshot, membership) else None

    def _may_change_owners(self, snapshot: Snapshot, membership: Membership) -> bool:
        """Wait until the gateways have fetched a round's version, but for at most one period.

        After a whole gap has been too short for that, use the next one, however short.
        """
        entry = decode_stored(snapshot[ROUND_KEY].value, RoundEntry)
        if membership.generation != self._waiting_generation:
            self._waiting_generation = membership.generation
            self._waiting_since_s = time.monotonic()
            self._waiting_round_id = entry.round_id
        waited_s = time.monotonic() - self._waiting_since_s
        has_fetches = abs(time.time() - entry.written_unix_s) * self._time_scale < FETCH_PERIOD_S
        is_idle = entry.has_ended and (not has_fetches or entry.round_id > self._waiting_round_id + 1)
        return waited_s >= MIN_LIST_AGE_S and (
            is_idle or waited_s * self._time_scale >= entry.settings.period_s
        )
