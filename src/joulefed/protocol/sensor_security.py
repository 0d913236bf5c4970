"""OSCORE contexts that live only in memory, as negotiated by RFC 8613, appendix B.2.

Each side contributes a random nonce to the ID Context, so the keys differ after either one restarts. No
sequence number is stored, and an old or empty disk cannot cause nonce reuse (journal/oscore-restarts.md).
"""

import secrets
from typing import NamedTuple

import cbor2
from aiocoap import Message, oscore

from joulefed.protocol.sensor_keys import Algorithm

NONCE_BYTES = 8
MAX_PARTIAL_IV_BYTES = 5
REPLAY_WINDOW_SIZE = 32
DATAGRAM_BLOCK_BYTES = 1024
BERT_SIZE_EXPONENT = 7  # RFC 8323, section 6: a block is any multiple of 1,024 bytes.
# AES-CCM-16-64-128 encrypts at most 65,535 bytes, and aiocoap accepts TCP messages of at most 1 MiB.
STREAM_BLOCK_BYTES = {Algorithm.CCM: 60 * 1024, Algorithm.GCM: 512 * 1024}


class SecurityContext(oscore.CanProtect, oscore.CanUnprotect, oscore.SecurityContextUtils):  # type: ignore[misc]
    """The keys for the ID Context `nonces + implicit_suffix`, of which messages carry only `nonces`."""

    echo_recovery: bytes | None = None

    def __init__(
        self,
        master_secret: bytes,
        algorithm: Algorithm,
        *,
        sender_id: bytes = b"",
        recipient_id: bytes = b"",
        nonces: bytes,
        implicit_suffix: bytes = b"",
    ) -> None:
        self.alg_aead = oscore.algorithms[algorithm.value]
        self.hashfun = oscore.hashfunctions["sha256"]
        self.sender_id = sender_id
        self.recipient_id = recipient_id
        self.nonces = nonces
        self.id_context = nonces + implicit_suffix
        self.derive_keys(b"", master_secret)
        # After key derivation aiocoap uses id_context only as the 'kid context' of the OSCORE option,
        # which appendix B.2 wraps in a CBOR byte string.
        self.id_context = cbor2.dumps(nonces)
        self.sender_sequence_number = 0
        self.recipient_replay_window = oscore.ReplayWindow(REPLAY_WINDOW_SIZE, lambda: None)
        self.recipient_replay_window.initialize_empty()

    def require_echo(self, echo: bytes) -> None:
        """Resume keys that an earlier start has used: accept no request until one repeats `echo`."""
        self.echo_recovery = echo
        self.recipient_replay_window = oscore.ReplayWindow(REPLAY_WINDOW_SIZE, lambda: None)
        self.sender_sequence_number = secrets.randbelow(oscore.MAX_SEQNO // 2)

    def post_seqnoincrease(self) -> None:
        """Store nothing: an old disk would repeat a stored sequence number."""


def parse_nonces(kid_context: bytes) -> bytes:
    """Unwrap a 'kid context'. After the negotiation libcoap sends the two nonces without the CBOR header."""
    if len(kid_context) == 2 * NONCE_BYTES:
        return kid_context
    nonces = kid_context[1:]
    if len(nonces) not in (NONCE_BYTES, 2 * NONCE_BYTES) or cbor2.dumps(nonces) != kid_context:
        raise oscore.DecodeError(f"kid context is not one or two nonces of {NONCE_BYTES} bytes")
    return nonces


class OscoreOption(NamedTuple):
    key_id: bytes
    kid_context: bytes | None


def parse_option(message: Message) -> OscoreOption:
    """Parse the OSCORE option, or raise DecodeError, also for options on which `unprotect` would crash."""
    try:
        header = oscore.verify_start(message)
    except IndexError as error:
        raise oscore.DecodeError("the OSCORE option is truncated") from error
    if oscore.COSE_COUNTERSIGNATURE0 in header:
        raise oscore.DecodeError("group mode is not supported")
    if len(header.get(oscore.COSE_PIV, b"")) > MAX_PARTIAL_IV_BYTES:
        raise oscore.DecodeError(f"the Partial IV exceeds {MAX_PARTIAL_IV_BYTES} bytes")
    return OscoreOption(header.get(oscore.COSE_KID, b""), header.get(oscore.COSE_KID_CONTEXT))
