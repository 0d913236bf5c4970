"""Duplicate detection that tells a retransmission from a rebooted sensor's reuse of a Message ID.

aiocoap compares only the sender and the Message ID (RFC 7252, section 4.5). Firmware that starts its
Message IDs at a constant would get the responses of its previous boot for 247 s.
"""

import asyncio
from collections.abc import Hashable

from aiocoap import Message
from aiocoap.messagemanager import MessageManager


def deduplicate_by_content(manager: MessageManager) -> None:
    """Make `manager` treat a request as a duplicate only if its token and payload are also the same."""
    resend_response = manager._deduplicate_message
    requests: dict[Hashable, tuple[int, asyncio.TimerHandle]] = {}  # (content hash, expiry timer)

    def remove_request(key: Hashable) -> None:
        del requests[key], manager._recent_messages[key]

    def deduplicate_message(message: Message) -> bool:
        key, content_hash = (message.remote, message.mid), hash((message.token, message.payload))
        if key in requests:
            if requests[key][0] == content_hash:
                return bool(resend_response(message))
            requests[key][1].cancel()
        lifetime_s = message.transport_tuning.EXCHANGE_LIFETIME
        requests[key] = (content_hash, manager.loop.call_later(lifetime_s, remove_request, key))
        manager._recent_messages[key] = None
        return False

    manager._deduplicate_message = deduplicate_message
