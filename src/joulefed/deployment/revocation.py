"""Revoking certificates, in the authority's record and on the cluster."""

from collections.abc import Sequence
from pathlib import Path

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig
from joulefed.deployment.certificates import Authority, get_identity, get_serial
from joulefed.deployment.quarantines import QuarantineRecord
from joulefed.deployment.renewal import send_renewals
from joulefed.errors import InputError
from joulefed.protocol.identity import Role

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
