"""The I/O of the steps of a move, which every voter tries. `moves.py` has their rules."""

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
    swap_membership,
)
from joulefed.supervisor.members import moves
from joulefed.supervisor.start_gate.driver import GateDriver

MIN_LIST_AGE_S = 3.0  # The source's workers send their gateways one list before the next can remove them.


def list_awaited_names(membership: Membership) -> set[str]:
    """Return the replicas on whose reports the next step depends."""
    names: set[str] = set()
    for move in membership.moves[:1]:
        names.update(address.name for address in membership.list_target_replicas(move))
        names.update(*map(membership.list_awaited_sources, move.partitions))
    return names


class Mover:
    def __init__(self, driver: GateDriver) -> None:
        self._driver = driver
        self._waiting_generation = -1  # Its next step changes the owners, and waits for a gap between rounds.
        self._waiting_since_s = math.inf

    async def take_step(self, snapshot: Snapshot, membership: Membership) -> None:
        """`snapshot` has `membership`, and precedes the reports, as the comparison of the epoch requires."""
        driver = self._driver
        names = list_awaited_names(membership)
        addresses = [member.address for member in membership.all_members if member.name in names]
        reports = (await driver.poll_peers(addresses)).reports
        source_keys = list_source_epoch_keys(membership)
        has_restarted = any(
            get_revision(snapshot, key) > snapshot[MEMBERS_KEY].revision for key in source_keys
        )
        following = moves.choose_next_step(membership, reports, False, has_restarted)
        if following is None:
            following = moves.choose_next_step(membership, reports, True, has_restarted)
            if following is None or not self._may_change_owners(snapshot, membership):
                return
        expected = {
            key: get_revision(snapshot, key)
            for key in (ROUND_KEY, *source_keys, *list_target_epoch_keys(membership))
        }
        if await swap_membership(driver.store, snapshot, following, expected):
            driver.adopt_membership(following)

    def _may_change_owners(self, snapshot: Snapshot, membership: Membership) -> bool:
        """Wait until the gateways have fetched a round's version, but for at most one period."""
        if membership.generation != self._waiting_generation:
            self._waiting_generation = membership.generation
            self._waiting_since_s = time.monotonic()
        waited_s = time.monotonic() - self._waiting_since_s
        time_scale = self._driver.config.time_scale
        entry = decode_stored(snapshot[ROUND_KEY].value, RoundEntry)
        is_idle = entry.has_ended and abs(time.time() - entry.written_unix_s) * time_scale >= FETCH_PERIOD_S
        return waited_s >= MIN_LIST_AGE_S and (is_idle or waited_s * time_scale >= entry.settings.period_s)
