"""The cluster's certificate authority.

It has two roots. One signs replicas, and is the only one that etcd trusts. The other signs every client.
`authority.pem` holds both, the replica root first.
"""

import ipaddress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from joulefed.config import TlsFiles
from joulefed.errors import InputError
from joulefed.protocol.identity import Identity, Role
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.output_files import write_output_file
from joulefed.supervisor.certificate_files import load_certificates

ROOT_VALIDITY_DAYS = 7300
DEFAULT_VALIDITY_DAYS = 730
RENEWAL_DAYS = 90
MAX_NAME_BYTES = 64  # RFC 5280's limit for a common name and an organization name.
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
ROOT_NAMES = ("replica-root", "client-root")
PEM = serialization.Encoding.PEM


@dataclass(frozen=True)
class Credential:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    def write_files(self, certificate_path: Path, key_path: Path) -> None:
        key = self.key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        write_output_file(key_path, key, is_private=True)
        write_output_file(certificate_path, self.certificate.public_bytes(PEM))


class Authority:
    """Issues certificates, and records in `directory` which ones were issued and revoked."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._replica_root, self._client_root = roots = [_load_root(directory, name) for name in ROOT_NAMES]
        self._bundle = b"".join(root.certificate.public_bytes(PEM) for root in roots)

    @classmethod
    def create(cls, directory: Path) -> Self:
        """Create a new authority in `directory`, which must not exist."""
        directory.mkdir(mode=0o700, parents=True)
        (directory / "issued").mkdir()
        (directory / "revoked").mkdir()
        for name in ROOT_NAMES:
            _create_root(name).write_files(directory / f"{name}.pem", directory / f"{name}.key")
        for path in (*directory.iterdir(), directory, directory.parent):  # Root keys cannot be replaced.
            sync_path(path)
        return cls(directory)

    def issue_certificate(
        self,
        output_directory: Path,
        role: Role,
        name: str,
        *,
        farm_id: str = "",
        host: str = "",
        validity_days: int = DEFAULT_VALIDITY_DAYS,
    ) -> TlsFiles:
        """Write a new key and certificate. A gateway needs `farm_id`, and a replica needs `host`."""
        check_subject_name("name", name)
        attributes = {NameOID.ORGANIZATIONAL_UNIT_NAME: role.value, NameOID.COMMON_NAME: name}
        if role is Role.GATEWAY:
            check_subject_name("farm_id", farm_id)
            attributes[NameOID.ORGANIZATION_NAME] = farm_id
        subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in attributes.items()])
        root = self._replica_root if role is Role.REPLICA else self._client_root
        key = ec.generate_private_key(ec.SECP256R1())
        builder = _create_builder(subject, root.certificate.subject, key, validity_days)
        builder = builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(root.key.public_key())
        builder = builder.add_extension(key_identifier, critical=False)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role is Role.REPLICA:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            builder = builder.add_extension(x509.SubjectAlternativeName([parse_host(host)]), critical=False)
        builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        certificate = builder.sign(root.key, hashes.SHA256())

        # The copy comes first, so that no certificate exists whose serial number is unknown.
        copy_path = self.directory / "issued" / f"{certificate.serial_number:x}.pem"
        write_output_file(copy_path, certificate.public_bytes(PEM))
        output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        files = get_tls_files(output_directory)
        write_output_file(files.authority, self._bundle)
        Credential(certificate, key).write_files(files.certificate, files.key)
        return files

    def list_certificates(self) -> list[x509.Certificate]:
        return [load_certificates(path)[0] for path in sorted((self.directory / "issued").glob("*.pem"))]

    def record_revocation(self, serial: str) -> None:
        (self.directory / "revoked" / serial).touch()
        sync_path(self.directory / "revoked")

    def is_revoked(self, serial: str) -> bool:
        return (self.directory / "revoked" / serial).exists()


def get_tls_files(directory: Path) -> TlsFiles:
    return TlsFiles(*(directory / f"{stem}.pem" for stem in ("authority", "certificate", "key")))


def check_subject_name(key: str, value: str) -> None:
    """Raise InputError unless `value` fits in a certificate's subject."""
    if not value.isprintable() or not 0 < len(value.encode()) <= MAX_NAME_BYTES:
        raise InputError(f"{key}={value!r} must be printable text of 1 to {MAX_NAME_BYTES} UTF-8 bytes")


def parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def get_identity(certificate: x509.Certificate) -> Identity:
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    return Identity(
        role=Role(subject[NameOID.ORGANIZATIONAL_UNIT_NAME]),
        name=subject[NameOID.COMMON_NAME],
        farm_id=subject.get(NameOID.ORGANIZATION_NAME, ""),
        serial=f"{certificate.serial_number:x}",
    )


def _create_builder(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: int
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _create_root(name: str) -> Credential:
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"joulefed {name}")])
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    builder = _create_builder(subject, subject, key, ROOT_VALIDITY_DAYS).add_extension(usage, critical=True)
    builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
    return Credential(builder.sign(key, hashes.SHA256()), key)


def _load_root(directory: Path, name: str) -> Credential:
    certificate = load_certificates(directory / f"{name}.pem")[0]
    key_path = directory / f"{name}.key"
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise InputError(f"cannot load the private key {key_path}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{key_path} is not an elliptic-curve key")
    return Credential(certificate, key)
