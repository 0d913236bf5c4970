"""Passing the gateways' renewed certificates to the cluster, which sends each to its gateway."""

from datetime import datetime

from cryptography.hazmat.primitives.serialization import Encoding

from joulefed.client.operator import OperatorClient
from joulefed.deployment.certificates import Authority, get_serial
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import MAX_RENEWALS_PER_PAGE, MAX_REPLACED_SERIALS, Renewal, Renewals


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
