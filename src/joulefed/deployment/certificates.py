"""The cluster's certificate authority.

It has two roots. One signs replicas, and is the only one that etcd trusts. The other signs every client.
`authority.pem` holds both, the replica root first.
"""

import ipaddress
import re
from collections.abc import Collection
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cached_property
from operator import attrgetter
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID
from msgspec.structs import astuple

from joulefed.config import TlsFiles
from joulefed.deployment.issued_index import IssuedCertificate, IssuedIndex, list_file_names
from joulefed.errors import InputError, translate_errors
from joulefed.protocol.identity import Identity, Role
from joulefed.runtime.fsync import replace_file, sync_path
from joulefed.runtime.output_files import write_output_file
from joulefed.supervisor.certificate_files import load_certificates

ROOT_VALIDITY_DAYS = 7300
DEFAULT_VALIDITY_DAYS = 730
RENEWAL_DAYS = 90
MAX_NAME_BYTES = 64  # RFC 5280's limit for a common name and an organization name.
# A gateway whose clock is far behind must still reach the cluster, from which it learns the time.
# Each further key of a gateway is valid from one second later, which orders its keys without a clock.
VALID_FROM = datetime.fromtimestamp(0, UTC)
ROOT_NAMES = ("replica-root", "client-root")
SERIAL_PATTERN = re.compile("[0-9a-f]+")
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
        self._index = IssuedIndex(directory, _read_issued_certificate)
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
        validity_days: float = DEFAULT_VALIDITY_DAYS,
    ) -> TlsFiles:
        """Write a new key and certificate. A gateway needs `farm_id`, and a replica needs `host`."""
        check_subject_name("name", name)
        attributes = {NameOID.ORGANIZATIONAL_UNIT_NAME: role.value, NameOID.COMMON_NAME: name}
        if role is Role.GATEWAY:
            check_subject_name("farm_id", farm_id)
            attributes[NameOID.ORGANIZATION_NAME] = farm_id
        subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in attributes.items()])
        key = ec.generate_private_key(ec.SECP256R1())
        valid_from = VALID_FROM
        if role is Role.GATEWAY:
            valid_from_unix_s = self._newest_valid_from_unix_s.get((farm_id, name), -1) + 1
            self._newest_valid_from_unix_s[farm_id, name] = valid_from_unix_s
            valid_from = datetime.fromtimestamp(valid_from_unix_s, UTC)
        certificate = self._sign_certificate(subject, key.public_key(), role, valid_from, validity_days, host)
        output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        files = get_tls_files(output_directory)
        write_output_file(files.authority, self._bundle)
        Credential(certificate, key).write_files(files.certificate, files.key)
        return files

    def extend_certificate(self, certificate: x509.Certificate, validity_days: float) -> x509.Certificate:
        """Return a new certificate for the subject and the key of a gateway's `certificate`."""
        return self._sign_certificate(
            certificate.subject,
            certificate.public_key(),
            Role.GATEWAY,
            certificate.not_valid_before_utc,
            validity_days,
        )

    @cached_property
    def _newest_valid_from_unix_s(self) -> dict[tuple[str, str], int]:
        """By the farm and the id of each gateway."""
        certificates = sorted(self.list_certificates(), key=attrgetter("valid_from_unix_s"))
        return {(item.farm_id, item.name): item.valid_from_unix_s for item in certificates}

    def _sign_certificate(
        self,
        subject: x509.Name,
        key: CertificatePublicKeyTypes,
        role: Role,
        valid_from: datetime,
        validity_days: float,
        host: str = "",
    ) -> x509.Certificate:
        root = self._replica_root if role is Role.REPLICA else self._client_root
        builder = _create_builder(subject, root.certificate.subject, key, validity_days, valid_from)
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
        self._store_copy(certificate)
        return certificate

    def adopt_certificate(self, data: bytes) -> bool:
        """Record the DER certificate `data` if a copy of this directory issued it. Return whether one did."""
        try:
            certificate = x509.load_der_x509_certificate(data)
            certificate.verify_directly_issued_by(self._client_root.certificate)
        except (InvalidSignature, TypeError, ValueError):
            return False
        self._store_copy(certificate)
        return True

    def _store_copy(self, certificate: x509.Certificate) -> None:
        if not (path := self.directory / "issued" / f"{get_serial(certificate)}.pem").exists():
            with translate_errors(OSError, path):
                replace_file(path, certificate.public_bytes(PEM))

    def sign_statement(self, statement: bytes) -> str:
        """Return the client root's signature of `statement` in hexadecimal."""
        return self._client_root.key.sign(statement, ec.ECDSA(hashes.SHA256())).hex()

    def list_certificates(self) -> list[IssuedCertificate]:
        return self._index.list_certificates()

    def load_certificate(self, serial: str) -> x509.Certificate:
        return load_certificates(self.directory / "issued" / f"{serial}.pem")[0]

    def read_issued_serial(self, certificate_path: Path) -> str:
        """Return the certificate's serial number. Raise InputError if another authority issued it."""
        serial = get_serial(load_certificates(certificate_path)[0])
        if not (self.directory / "issued" / f"{serial}.pem").exists():
            raise InputError(f"{certificate_path} was not issued by {self.directory}")
        return serial

    def group_unrevoked_by_key(self, role: Role) -> list[list[IssuedCertificate]]:
        """Return the certificates of each key of `role`, by expiry, unless one of them is revoked."""
        revoked_serials = self._list_serials("revoked")
        return [
            group
            for group in self.group_by_key()
            if group[0].role is role and revoked_serials.isdisjoint(item.serial for item in group)
        ]

    def group_by_key(self) -> list[list[IssuedCertificate]]:
        groups: dict[bytes, list[IssuedCertificate]] = {}
        for certificate in sorted(self.list_certificates(), key=attrgetter("expiry_unix_s")):
            groups.setdefault(certificate.key_id, []).append(certificate)
        return list(groups.values())

    def record_revocation(self, serial: str) -> None:
        (self.directory / "revoked" / serial).touch()
        sync_path(self.directory / "revoked")

    def record_pending_revocations(self, serials: Collection[str]) -> None:
        """Record revocations that the cluster has yet to confirm."""
        (self.directory / "pending").mkdir(exist_ok=True)
        new_serials = set(serials) - self._list_serials("revoked")
        for name in ("pending", "revoked") if new_serials else ():
            for serial in new_serials:
                (self.directory / name / serial).touch()
            sync_path(self.directory / name)
            sync_path(self.directory)

    def confirm_revocations(self, serials: Collection[str]) -> None:
        for serial in serials:
            (self.directory / "pending" / serial).unlink(missing_ok=True)

    def list_pending_serials(self) -> set[str]:
        return self._list_serials("pending")

    def list_revoked_serials(self) -> set[str]:
        """Return the confirmed and the pending ones."""
        return self._list_serials("revoked") | self.list_pending_serials()

    def _list_serials(self, name: str) -> set[str]:
        return set(filter(SERIAL_PATTERN.fullmatch, list_file_names(self.directory / name)))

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
        serial=get_serial(certificate),
        expiry_unix_s=int(certificate.not_valid_after_utc.timestamp()),
    )


def _read_issued_certificate(path: Path) -> IssuedCertificate:
    certificate = load_certificates(path)[0]
    return IssuedCertificate(
        *astuple(get_identity(certificate)),
        valid_from_unix_s=int(certificate.not_valid_before_utc.timestamp()),
        key_id=x509.SubjectKeyIdentifier.from_public_key(certificate.public_key()).digest,
    )


def get_serial(certificate: x509.Certificate) -> str:
    return f"{certificate.serial_number:x}"


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    key: CertificatePublicKeyTypes,
    validity_days: float,
    valid_from: datetime = VALID_FROM,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(valid_from)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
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
    builder = _create_builder(subject, subject, key.public_key(), ROOT_VALIDITY_DAYS).add_extension(
        usage, critical=True
    )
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
