"""The state of each gateway, as the cluster and the workstation know it together."""

from pathlib import Path

import msgspec

from joulefed.deployment.certificates import get_identity
from joulefed.deployment.revocation import find_authority
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import Fleet, GatewayLoad
from joulefed.protocol.ordering import compute_natural_key


def list_gateways(fleet: Fleet, config_path: Path) -> list[tuple[str, GatewayLoad]]:
    """Return each gateway with its farm's id.

    If `config_path` is in a cluster directory, the authority adds the gateways that have never connected, and
    the expiry of certificates that replicas of release 0.2.0 recorded.
    """
    gateways = {(farm.farm_id, item.gateway_id): item for farm in fleet.farms for item in farm.gateways}
    authority = find_authority(config_path)
    for certificates in authority.group_unrevoked_by_key(Role.GATEWAY) if authority else ():
        for identity in map(get_identity, certificates):
            key = (identity.farm_id, identity.name)
            gateway = gateways.setdefault(key, GatewayLoad(identity.name, 0, 0))
            if gateway.certificate_serial == identity.serial:
                gateways[key] = msgspec.structs.replace(
                    gateway, certificate_expiry_unix_s=identity.expiry_unix_s
                )
    return [
        (key[0], gateways[key])
        for key in sorted(gateways, key=lambda key: list(map(compute_natural_key, key)))
    ]
