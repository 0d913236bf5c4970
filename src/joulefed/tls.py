"""Mutual TLS contexts, and the identity that a certificate states."""

import ssl
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from joulefed.config import TlsFiles
from joulefed.errors import InputError
from joulefed.protocol.identity import Identity, Role

MAX_FILE_BYTES = 2**20
VERIFY_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME.
# As strong as the certificates' keys. A system may prefer P-384, which triples a handshake's CPU time
# (journal/reconnection-storms.md). Naming a group disables all others, so not where one is post-quantum.
KEY_EXCHANGE_GROUP = "prime256v1"
HAS_POST_QUANTUM_GROUPS = ssl.OPENSSL_VERSION_INFO >= (3, 5)


def parse_identity(peer_certificate: Mapping[str, Any]) -> Identity:
    """Return the identity in the verified result of `SSLSocket.getpeercert`."""
    subject = dict(attribute for component in peer_certificate["subject"] for attribute in component)
    return Identity(
        role=Role(subject["organizationalUnitName"]),
        name=subject["commonName"],
        farm_id=subject.get("organizationName", ""),
        serial=f"{int(peer_certificate['serialNumber'], 16):x}",
        expiry_unix_s=ssl.cert_time_to_seconds(peer_certificate["notAfter"]),
    )


def has_expired(peer_certificate: Mapping[str, Any]) -> bool:
    return ssl.cert_time_to_seconds(peer_certificate["notAfter"]) < datetime.now(UTC).timestamp()


def create_server_context(files: TlsFiles, alpn_protocols: Sequence[str] = ()) -> ssl.SSLContext:
    """Return a context that requires a client certificate from the cluster's authority."""
    context = _create_context(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), files, alpn_protocols)
    context.verify_mode = ssl.CERT_REQUIRED
    context.num_tickets = 0  # No client resumes a session.
    return context


def create_client_context(files: TlsFiles, alpn_protocols: Sequence[str] = ()) -> ssl.SSLContext:
    """Return a context that verifies a replica's certificate and host name."""
    context = _create_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), files, alpn_protocols)
    if not HAS_POST_QUANTUM_GROUPS:
        context.set_ecdh_curve(KEY_EXCHANGE_GROUP)
    return context


def _create_context(
    context: ssl.SSLContext, files: TlsFiles, alpn_protocols: Sequence[str]
) -> ssl.SSLContext:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    if alpn_protocols:
        context.set_alpn_protocols(alpn_protocols)
    try:
        if any(
            path.stat().st_size > MAX_FILE_BYTES for path in (files.authority, files.certificate, files.key)
        ):
            raise OSError(f"a file exceeds {MAX_FILE_BYTES} bytes")
        if context.protocol is ssl.PROTOCOL_TLS_CLIENT:
            context.load_verify_locations(cadata=_read_replica_root(files.authority))
        else:
            context.load_verify_locations(files.authority)
        context.load_cert_chain(files.certificate, files.key)
    except (OSError, ValueError) as error:
        raise InputError(
            f"cannot load TLS files {files.authority}, {files.certificate} and {files.key}: {error}"
        ) from error
    return context


def _read_replica_root(authority_path: Path) -> str:
    """Return the first root. OpenSSL would append the second to a client's certificate in every handshake."""
    return "".join(authority_path.read_text("ascii", "ignore").partition(ssl.PEM_FOOTER)[:2])
