"""Reading PEM certificate files."""

from pathlib import Path

from cryptography import x509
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
