"""A pilot's snapshot has two registered replicas. Since then, `b` was removed, and `c` has joined."""

import time
from unittest.mock import AsyncMock, Mock

import pytest

from joulefed.protocol.membership import Member, Membership, MemberState, ReplicaAddress
from joulefed.supervisor.members.changes import MemberChanges
from joulefed.supervisor.start_gate.client import GateStatus, PeerStatuses
from joulefed.supervisor.start_gate.gate import Phase

ADDRESSES = {name: ReplicaAddress(name, "127.0.0.1", 1000 * port) for port, name in enumerate("abc", 1)}
GENERATION = 3


def build_status(phase, offset_s=0.0, generation=GENERATION):
    return GateStatus(
        phase, "", time.time() + offset_s, stored_generation=generation, copied_generation=generation
    )


async def is_step_taken(state, has_jumped=False, offset_s=0.0, other_generation=None):
    """`state` is that of `b`, and `other_generation` that with which `c` answers."""
    states = (MemberState.ACTIVE, MemberState(state), MemberState.REGISTERED)
    members = tuple(map(Member, ADDRESSES.values(), states))
    membership = Membership(generation=GENERATION, partition_count=1, members=members)
    replies = {
        ADDRESSES["b"]: build_status(Phase.WAITING if state == "registered" else Phase.SERVING, offset_s)
    }
    if other_generation is not None:
        replies[ADDRESSES["c"]] = build_status(Phase.INSPECTING, offset_s, other_generation)
    driver = Mock(detail="", poll_peers=AsyncMock(return_value=PeerStatuses({}, replies)))
    driver.config.address = ADDRESSES["a"]
    driver.build_status.return_value = build_status(Phase.SERVING)
    changes = MemberChanges(driver, Mock(), Mock(has_gap_in_growth=lambda: has_jumped))
    changes._read_membership = AsyncMock(return_value=({}, membership))
    changes._commit_membership = AsyncMock()
    await changes._take_step(Mock())
    return changes._commit_membership.called


@pytest.mark.parametrize("state", ["registered", "adding", "copying"])
@pytest.mark.parametrize("gap", [{"has_jumped": True}, {"offset_s": 600.0}], ids=["jump", "behind"])
async def test_replica_joins_after_a_gap_only_if_the_other_knows_no_newer_list(state, gap):
    assert await is_step_taken(state)
    assert not await is_step_taken(state, **gap)
    assert not await is_step_taken(state, **gap, other_generation=GENERATION + 25)
    assert await is_step_taken(state, **gap, other_generation=GENERATION)
