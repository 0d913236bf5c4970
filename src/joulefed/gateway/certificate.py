"""A client's own certificate."""

from datetime import UTC, datetime
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from joulefed.config import TlsFiles

COPY_BUNDLE_FIX = "copy the three .pem files of this bundle again"
RENEWAL_FIX = f"run `joulefed certificate renew` and {COPY_BUNDLE_FIX}"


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


def _check_issuer(certificate: x509.Certificate, files: TlsFiles) -> None:
    roots = {root.subject: root for root in x509.load_pem_x509_certificates(files.authority.read_bytes())}
    try:
        certificate.verify_directly_issued_by(roots[certificate.issuer])
    except (KeyError, InvalidSignature) as error:
        raise ValueError(f"not issued by {files.authority}") from error
