"""A gateway's own certificate: its faults, and the installation of its renewals."""

import asyncio
from collections.abc import Callable
from datetime import UTC, datetime
from typing import NamedTuple

import structlog
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding

from joulefed.client.gateway import GatewayClient
from joulefed.config import TlsFiles
from joulefed.runtime.fsync import replace_file

WRITE_RETRY_INTERVAL_S = 60.0
COPY_BUNDLE_FIX = "copy the three .pem files of this bundle again"
RENEWAL_FIX = "run `joulefed certificate renew` on the workstation, and follow what it prints"

logger = structlog.get_logger()


class CertificateFault(NamedTuple):
    error: str
    fix: str


def find_certificate_fault(files: TlsFiles) -> CertificateFault | None:
    """Return why a replica would refuse the certificate in `files`, as far as this machine can tell."""
    try:
        certificate = x509.load_pem_x509_certificate(files.certificate.read_bytes())
        _check_issuer(certificate, files)
    except (OSError, ValueError) as error:
        return CertificateFault(f"certificate {files.certificate} is unusable: {error}", COPY_BUNDLE_FIX)
    now, expiry = datetime.now(UTC), certificate.not_valid_after_utc
    if now < certificate.not_valid_before_utc:
        return CertificateFault(f"certificate is not yet valid on {now:%F}", "set the clock")
    if now > expiry:
        return CertificateFault(f"certificate has expired, on {expiry:%F %R} UTC", RENEWAL_FIX)
    return None


def is_renewal(certificate: x509.Certificate, previous: x509.Certificate) -> bool:
    """Return True if `certificate` has the subject and key of `previous`, and expires later."""
    has_same_holder = (certificate.subject, certificate.public_key()) == (
        previous.subject,
        previous.public_key(),
    )
    return has_same_holder and certificate.not_valid_after_utc > previous.not_valid_after_utc


async def install_renewals(client: GatewayClient, files: TlsFiles, on_installed: Callable[[], None]) -> None:
    """Store and use each renewal that a replica sends, forever."""
    while True:
        data = await client.renewals.get()
        try:
            if certificate := await asyncio.to_thread(_store_renewal, data, files):
                logger.info("certificate_renewed", expires_on=f"{certificate.not_valid_after_utc:%F}")
            # The file may also have been replaced by hand, and both streams bring the same renewal.
            if client.reload_certificate(files):
                on_installed()
        except ValueError as error:
            logger.error("renewal_ignored", error=str(error))
        except OSError as error:
            logger.error("renewal_not_stored", error=str(error))
            await asyncio.sleep(WRITE_RETRY_INTERVAL_S)
            client.record_renewal(data)


def _store_renewal(data: bytes, files: TlsFiles) -> x509.Certificate | None:
    """The key stays and one rename replaces the certificate, so a power loss leaves a working pair."""
    certificate = x509.load_der_x509_certificate(data)
    _check_issuer(certificate, files)
    if not is_renewal(certificate, x509.load_pem_x509_certificate(files.certificate.read_bytes())):
        return None
    replace_file(files.certificate, certificate.public_bytes(Encoding.PEM))
    return certificate


def _check_issuer(certificate: x509.Certificate, files: TlsFiles) -> None:
    roots = {root.subject: root for root in x509.load_pem_x509_certificates(files.authority.read_bytes())}
    try:
        certificate.verify_directly_issued_by(roots[certificate.issuer])
    except (KeyError, TypeError, InvalidSignature) as error:
        raise ValueError(f"not issued by {files.authority}") from error
