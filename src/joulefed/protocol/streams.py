"""The frames of a stream that are neither requests nor replies: probes, notices and forwarded requests."""

import msgspec

from joulefed.protocol.identity import Identity
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import Request

PEER_PROTOCOL_NAME = "joulefed-peer/1"  # The ALPN protocol of a stream from one replica to another.
# An empty frame with this id is a probe. A stream that has sent one receives notices with this id.
NOTICE_ID = 2**32 - 1
RENEWAL_ID = 2**32 - 2  # A worker sends the gateway's renewed certificate, as DER, with this id.
# With this id, a gateway sends three uint64: the generation of its member list, the generation on its disk,
# and its Unix time in seconds. It does so on each new stream once the list has changed, and after each list.
# A worker with a higher generation sends its `Membership`. One with a lower generation serves no request.
MEMBERS_ID = 2**32 - 3
# After an announcement, the owner commits nothing for this long, so that one plan answers most reports.
GATHERING_S = 2.0
HANDSHAKE_TIMEOUT_S = 120.0  # Two concurrent TLS handshakes take about 60 s at 1 kbit/s.


class OwnerNotice(msgspec.Struct, frozen=True, array_like=True):
    """The partition's owner in the sending worker's view. The highest `head_revision` is the newest."""

    owner: str | None
    head_revision: int
    status_revision: int  # `RoundStatus.revision` in the same view.
    answers_probe: bool = False  # The owner itself has responded to a probe on this stream.
    # How long the owner needs for one handshake with each of its gateways. Those that can wait use this time.
    reconnection_s: int = 0


class ForwardedRequest(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A request, with the identity that the forwarding replica has authenticated."""

    sender: Identity
    request: Request


decode_notice = msgspec.msgpack.Decoder(OwnerNotice).decode
decode_membership = msgspec.msgpack.Decoder(Membership).decode
decode_forwarded_request = msgspec.msgpack.Decoder(ForwardedRequest).decode
