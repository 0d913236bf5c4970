"""Revocations, renewals and quarantines, in the authority's record and on the cluster.

The record on the workstation is the one that lasts. A restored backup may predate any of the three, so the
restored cluster serves no gateway until `revoke_serials` has sent all of them again.
"""

from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from cryptography.hazmat.primitives.serialization import Encoding

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig
from joulefed.deployment.certificates import Authority, get_identity, get_serial
from joulefed.errors import InputError
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import MAX_RENEWALS_PER_PAGE, MAX_REPLACED_SERIALS, Renewal, Renewals
from joulefed.runtime.filenames import encode_file_name
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.output_files import write_output_file

SERIALS_PER_REQUEST = 1000


def find_authority(config_path: Path) -> Authority | None:
    """Return the authority of the cluster directory that contains `config_path`, if one does."""
    directories = (parent / "authority" for parent in config_path.resolve().parents)
    return next((Authority(path) for path in directories if (path / "revoked").is_dir()), None)


def find_gateway_serials(authority: Authority, farm_id: str, gateway_id: str) -> list[str]:
    """Return the serial number of every certificate that the gateway has had."""
    serials = [
        identity.serial
        for identity in map(get_identity, authority.list_certificates())
        if (identity.role, identity.farm_id, identity.name) == (Role.GATEWAY, farm_id, gateway_id)
    ]
    if not serials:
        raise InputError(f"gateway {gateway_id!r} of farm {farm_id!r} was never enrolled")
    return serials


async def revoke_serials(authority: Authority, config: ClientConfig, serials: Sequence[str]) -> list[str]:
    """Revoke `serials`, and send every earlier revocation again, since a restore can lose one. Return all.

    That ends the wait of a restored cluster, which therefore first gets the quarantines and renewals again.
    """
    roles = {identity.serial: identity.role for identity in map(get_identity, authority.list_certificates())}
    own_serial = authority.read_issued_serial(config.tls.certificate)
    serials = [serial.lower().replace(":", "").lstrip("0") for serial in serials]
    for serial in serials:
        if serial not in roles:
            raise InputError(f"serial={serial!r} is not in `joulefed certificate list`")
        if serial == own_serial:
            raise InputError(f"serial={serial} is this command's own certificate: pass another in --config")
        if roles[serial] is Role.REPLICA:
            raise InputError(f"serial={serial} is a replica's: `joulefed replica remove` revokes it")
    for group in authority.group_by_key():  # A renewal is no secret, so whoever has the key could use it.
        if not (group_serials := set(map(get_serial, group))).isdisjoint(serials):
            for serial in group_serials:
                authority.record_revocation(serial)
    revoked = list(filter(authority.is_revoked, roles))
    async with OperatorClient(config) as client:
        if (await client.get_status(include_replicas=False)).awaits_revocations:
            await QuarantineRecord(authority).resend_farms(client)
            await send_renewals(authority, client)
        for start in range(0, max(len(revoked), 1), SERIALS_PER_REQUEST):
            end = start + SERIALS_PER_REQUEST
            await client.revoke_certificates(revoked[start:end], is_complete=end >= len(revoked))
    return revoked


async def renew_keys_in_use(
    authority: Authority, client: OperatorClient, threshold: datetime, validity_days: float
) -> None:
    """Extend the certificates with which gateways connect, whose keys need not be those of their bundles."""
    farms = (await client.get_fleet()).farms
    serials = {gateway.certificate_serial for farm in farms for gateway in farm.gateways}
    for certificates in authority.group_unrevoked_by_key(Role.GATEWAY):
        if certificates[-1].not_valid_after_utc <= threshold and not serials.isdisjoint(
            map(get_serial, certificates)
        ):
            authority.extend_certificate(certificates[-1], validity_days)


async def send_renewals(authority: Authority, client: OperatorClient) -> None:
    """Replace the cluster's renewals with the longest-lived certificate of each key that has several."""
    renewals = [
        Renewal(
            get_serial(newest),
            newest.public_bytes(Encoding.DER),
            list(map(get_serial, replaced[-MAX_REPLACED_SERIALS:])),
        )
        for *replaced, newest in authority.group_unrevoked_by_key(Role.GATEWAY)
        if replaced
    ]
    for start in range(0, len(renewals), MAX_RENEWALS_PER_PAGE):
        page = Renewals(renewals[start : start + MAX_RENEWALS_PER_PAGE], is_first_page=start == 0)
        await client.call_endpoint(endpoints.RENEW, page)


class QuarantineRecord:
    """One file per farm, which contains the farm's id."""

    def __init__(self, authority: Authority) -> None:
        self._directory = authority.directory / "quarantined"

    def add_farm(self, farm_id: str) -> None:
        self._directory.mkdir(exist_ok=True)
        write_output_file(self._directory / encode_file_name(farm_id), farm_id.encode())
        for path in (self._directory / encode_file_name(farm_id), self._directory, self._directory.parent):
            sync_path(path)

    def remove_farm(self, farm_id: str) -> None:
        with suppress(FileNotFoundError):
            (self._directory / encode_file_name(farm_id)).unlink()
            sync_path(self._directory)

    async def resend_farms(self, client: OperatorClient) -> None:
        for path in self._directory.glob("[!.]*"):
            await client.quarantine_farm(path.read_bytes().decode(), force=True)
