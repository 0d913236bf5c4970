"""Verification of what `Authority.sign_statement` has signed."""

from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec


def is_signed_by_authority(authority_path: Path, statement: bytes, signature: str) -> bool:
    """Return whether the hexadecimal `signature` is that of the root that signs the clients."""
    key = x509.load_pem_x509_certificates(authority_path.read_bytes())[-1].public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    try:
        key.verify(bytes.fromhex(signature), statement, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, ValueError):
        return False
    return True
