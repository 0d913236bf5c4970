"""Reading PEM certificate files, and the files by which etcd trusts its peers."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from joulefed.config import TlsFiles
from joulefed.errors import InputError


def load_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"{path} is not a PEM certificate") from error


def read_replica_root(files: TlsFiles) -> bytes:
    """Return the root that signs only replicas, as PEM."""
    return load_certificates(files.authority)[0].public_bytes(Encoding.PEM)


def encode_revocation_list(serials: Iterable[str]) -> bytes:
    """Return a CRL as DER. etcd reads only its serial numbers, so a throwaway key signs it."""
    now = datetime.now(UTC)
    revoked = [
        x509.RevokedCertificateBuilder(number, now).build()
        for serial in serials
        if (number := int(serial, 16))
    ]
    issuer = x509.Name.from_rfc4514_string("CN=joulefed")
    builder = x509.CertificateRevocationListBuilder(issuer, now, now + timedelta(days=7300), [], revoked)
    return builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256()).public_bytes(Encoding.DER)


def read_revocation_list(path: Path) -> frozenset[str]:
    """Return the serial numbers in the CRL at `path`; none if it is absent or damaged."""
    try:
        numbers = [item.serial_number for item in x509.load_der_x509_crl(path.read_bytes())]
    except (OSError, ValueError, x509.InvalidVersion):
        return frozenset()
    return frozenset(f"{number:x}" for number in numbers if 0 < number < 2**159)  # Others cannot be encoded.
