"""Rule 1 of the start gate, with fake peers."""

import os
import socket
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.errors import UnavailableError
from joulefed.storage.etcd_records import Header, KeyRange, Record
from joulefed.supervisor.etcd import transfer
from joulefed.supervisor.etcd.data import UnknownPositionError
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.start_gate import etcd_driver
from joulefed.supervisor.start_gate.client import PeerStatuses
from joulefed.supervisor.start_gate.gate import Disk, GateState, Phase, Signal, apply_event
from tests.supervisor.start_gate.gate_model import MEMBERSHIP


@pytest.mark.parametrize("stored_generation", [2, 9])
async def test_only_a_cluster_with_the_known_member_list_permits_a_rebuild(monkeypatch, stored_generation):
    members = msgspec.msgpack.encode(replace(MEMBERSHIP, generation=stored_generation))
    keys = KeyRange(Header(revision=1), [Record(b"members", 1, members), Record(b"round", 1)])
    monkeypatch.setattr(etcd_driver, "read_at_barrier", AsyncMock(return_value={"a": keys}))
    monkeypatch.setattr(etcd_driver, "fetch_etcd_cluster", AsyncMock(return_value=Mock(voter_ids={0})))
    driver, state = Mock(membership=replace(MEMBERSHIP, generation=9)), GateState(0, Phase.WAITING)
    with pytest.raises(UnavailableError, match="generation=9") if stored_generation < 9 else nullcontext():
        signal = await etcd_driver.EtcdGateDriver._commit_epoch(driver, state, MEMBERSHIP.addresses[:1])
        assert signal is Signal.REBUILD_PERMITTED


def test_cause_of_unreadable_data_is_shown_during_the_next_inspection():
    driver = Mock(state=GateState(0, Phase.UNREADABLE), detail="disk full")
    unreadable, outcomes = Disk(is_unknown=True, can_start=False), []
    for event in (Signal.RESTART_NEEDED, unreadable, Signal.RESTART_NEEDED, Disk()):
        etcd_driver.EtcdGateDriver.submit_event(driver, event, driver.state.generation)
        outcomes.append((driver.state.phase, driver.detail))
    phases = (Phase.INSPECTING, Phase.UNREADABLE, Phase.INSPECTING)
    assert outcomes == [*((phase, "disk full") for phase in phases), (Phase.WAITING, "")]


def test_unknown_position_permits_a_rebuild_only_after_consecutive_inspections():
    driver, phases = Mock(_unknown_count=0, _member=Mock(crash_count=0)), []
    killed = UnknownPositionError("signal 9")
    driver._member.data.read_position.side_effect = outcomes = [killed, killed, None, killed, killed, killed]
    for outcome in outcomes:
        disk = etcd_driver.EtcdGateDriver._read_disk(driver, GateState(0))
        if outcome is killed:
            phases.append(apply_event(apply_event(GateState(0), disk, 0), Signal.REBUILD_PERMITTED, 1).phase)
    assert phases == [*[Phase.UNREADABLE] * 4, Phase.JOINING]


@pytest.mark.parametrize("has_other_version", [False, True])
def test_crashes_of_a_running_member_prove_corruption_only_with_its_usual_etcd(has_other_version):
    driver = Mock(_member=Mock(crash_count=2))
    driver._member.data.has_other_version.return_value = has_other_version
    etcd_driver.EtcdGateDriver._read_disk(driver, GateState(0))
    assert driver._member.data.mark_corrupt.called != has_other_version


def test_founder_without_usable_data_does_not_advise_a_vouch():
    state = GateState(0, Phase.WAITING, Disk(founder_ids=frozenset({"origin"})))
    detail = etcd_driver.EtcdGateDriver._describe_wait(Mock(other_releases={}), state, Mock(phases={}))
    assert detail.startswith("no usable etcd data")


async def test_each_timeout_of_a_rebuild_doubles_the_poll_count_of_the_next_catch_up(monkeypatch):
    monkeypatch.setattr(etcd_driver, "PEER_POLL_INTERVAL_S", 0.0)
    statuses = PeerStatuses(dict.fromkeys(MEMBERSHIP.addresses[1:], Phase.SERVING))
    driver, poll_counts = Mock(_join_timeout_count=0, _transfer=None, _check_etcd_peers=AsyncMock()), []
    for phase in [Phase.STARTING] * 2 + [Phase.JOINING] * 5 + [Phase.STARTING]:
        driver.state, driver.poll_peers = GateState(0, phase), AsyncMock(return_value=statuses)
        assert await etcd_driver.EtcdGateDriver._watch_peers(driver) is Signal.ETCD_FAILED
        poll_counts.append(driver.poll_peers.await_count)
    assert poll_counts == [20, 20, 20, 40, 80, 160, 320, 320]


@pytest.mark.parametrize(
    (
        "read_bytes_per_s",
        "written_bytes_per_s",
        "transfer_s",
        "expected_poll_count",
        "expected_restart_polls",
    ),
    [
        pytest.param(125_000, 125_000, 400, 420, [], id="snapshot"),
        pytest.param(125_000, 5_000, 400, 420, [20, 60, 140, 300], id="copies"),
        pytest.param(15_000, 15_000, 400, 20, [], id="heartbeats"),
        pytest.param(125_000, 125_000, 10**6, 3620, [], id="endless"),
    ],
)
async def test_rebuild_continues_while_its_learner_receives_data(
    monkeypatch,
    read_bytes_per_s,
    written_bytes_per_s,
    transfer_s,
    expected_poll_count,
    expected_restart_polls,
):
    """Each poll takes 1 s, and the learner stalls after `transfer_s`."""

    def measure_io_bytes():
        duration_s = min(driver.poll_peers.await_count, transfer_s)
        return read_bytes_per_s * duration_s, written_bytes_per_s * duration_s

    statuses = PeerStatuses(dict.fromkeys(MEMBERSHIP.addresses[1:], Phase.SERVING))
    driver, restart_polls = Mock(_join_timeout_count=0, _check_etcd_peers=AsyncMock()), []
    driver.state, driver.poll_peers = GateState(0, Phase.JOINING), AsyncMock(return_value=statuses)
    monkeypatch.setattr(etcd_driver, "PEER_POLL_INTERVAL_S", 0.0)
    monkeypatch.setattr(transfer, "time", Mock(monotonic=lambda: driver.poll_peers.await_count))
    member = Mock(measure_io_bytes=measure_io_bytes)
    member.discard_queued_messages = lambda: restart_polls.append(driver.poll_peers.await_count)
    driver._transfer = transfer.TransferMonitor(member)
    assert await etcd_driver.EtcdGateDriver._watch_peers(driver) is Signal.ETCD_FAILED
    assert (driver.poll_peers.await_count, restart_polls) == (expected_poll_count, expected_restart_polls)


def test_io_bytes_of_a_member_include_its_sockets():
    member, (sender, receiver) = Mock(_process=Mock(pid=os.getpid())), socket.socketpair()
    with sender, receiver:
        earlier_read_bytes, earlier_written_bytes = EtcdMember.measure_io_bytes(member)
        sent_bytes = os.write(sender.fileno(), bytes(20_000))  # Go uses these system calls for sockets too.
        received_bytes = len(os.read(receiver.fileno(), sent_bytes))
        read_bytes, written_bytes = EtcdMember.measure_io_bytes(member)
    assert read_bytes >= earlier_read_bytes + received_bytes
    assert written_bytes >= earlier_written_bytes + sent_bytes
