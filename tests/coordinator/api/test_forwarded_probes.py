"""A standby answers a gateway's probe once the owner has answered its own."""

from unittest import mock

import msgspec

from joulefed.coordinator.api.gateway import forwarding
from joulefed.protocol.streams import MEMBERS_ID, NOTICE_ID, OwnerNotice, decode_notice
from tests.support.memory_log import MemoryLog
from tests.support.waiting import wait_until


async def test_probe_that_a_starting_owner_has_dropped_is_sent_again(monkeypatch):
    def open_stream(_, url, on_message):
        answer = msgspec.msgpack.encode(OwnerNotice("owner", 1, 1, True))
        stream = mock.Mock(url=url, is_closed=False)
        stream.send_probe = lambda: stream.send_frame(NOTICE_ID, b"")
        stream.send_frame.side_effect = lambda *_: is_owner_ready and on_message(NOTICE_ID, answer)
        return stream

    monkeypatch.setattr(forwarding, "_PeerStream", open_stream)
    monkeypatch.setattr(forwarding, "create_client_context", mock.Mock())
    worker, gateway, is_owner_ready = mock.Mock(owner=None, index=0), mock.Mock(), False
    worker.process_workers = worker.membership.members = [None]
    worker.tracker = mock.Mock(view=MemoryLog().view, failing_since_s=float("inf"))
    worker.cluster_membership.generation = 0
    worker.config.failover_timeout_s = 1.0
    forwarding.Forwarder(worker, mock.Mock()).handle_probe(gateway)

    is_owner_ready = True
    await wait_until(lambda: decode_notice(gateway.send_notice.call_args.args[0]).answers_probe, 10)


async def test_stream_to_the_owner_begins_with_the_member_generation(monkeypatch):
    """An owner with an earlier list then refuses it, as it does a gateway's stream."""
    stream = mock.Mock()
    monkeypatch.setattr(forwarding, "_PeerStream", lambda *_: stream)
    monkeypatch.setattr(forwarding, "create_client_context", mock.Mock())
    worker = mock.Mock(owner=None, index=0, tracker=mock.Mock(view=MemoryLog().view))
    worker.process_workers = worker.membership.members = [None]
    worker.cluster_membership.generation = 7
    forwarding.Forwarder(worker, mock.Mock()).handle_probe(mock.Mock())
    assert stream.mock_calls[0] == mock.call.send_frame(MEMBERS_ID, (7).to_bytes(8, "little"))
