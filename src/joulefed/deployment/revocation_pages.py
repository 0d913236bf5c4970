"""Moves the revoked gateways from the cluster's `control` to pages (`coordinator/log/control_pages.py`)."""

import time
from collections.abc import Collection
from contextlib import suppress

from msgspec.structs import replace

from joulefed.audit.auditor import RemoteLog
from joulefed.client.calls import UnknownEndpointError
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.history import read_restored_serials
from joulefed.coordinator.log.records import Control
from joulefed.deployment.certificates import Authority
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import MAX_PAGED_SERIAL_COUNT, ControlPaging, Parameters
from joulefed.protocol.sensor_energy import DAY_S

MAX_UNPAGED_COUNT = 100  # With the mark of each one's command, they take up to 40 kB of `control`.
EXPIRY_MARGIN_S = 30 * DAY_S  # A replica whose clock is behind by less still refuses a forgotten certificate.


def select_gateway_serials(authority: Authority, serials: Collection[str]) -> frozenset[str]:
    certificates = authority.list_certificates()
    return frozenset(item.serial for item in certificates if item.role is Role.GATEWAY).intersection(serials)


async def list_expired_serials(authority: Authority, client: OperatorClient) -> set[str]:
    """Return the gateways' certificates that have long expired, by this machine's clock and a replica's."""
    cluster_unix_s = (await client.call_endpoint(endpoints.HEALTH, Parameters())).unix_time_s
    limit_unix_s = min(time.time(), cluster_unix_s) - EXPIRY_MARGIN_S
    certificates = authority.list_certificates()
    return {
        item.serial
        for item in certificates
        if item.role is Role.GATEWAY and item.expiry_unix_s < limit_unix_s
    }


async def select_unused_serials(client: OperatorClient, control: Control, serials: set[str]) -> set[str]:
    """Omit those of gateways that the cluster still lists: only the revocation silences their alerts."""
    if not serials:
        return serials
    fleet = await client.get_available_fleet()
    if fleet.missing_partitions:
        return set()
    restored = await read_restored_serials(RemoteLog(client).read_blob, control)
    listed = {gateway.certificate_serial for farm in fleet.farms for gateway in farm.gateways}
    return serials.difference(listed, *(gateways.values() for gateways in restored.values()))


async def send_paging(
    authority: Authority,
    client: OperatorClient,
    gateway_serials: Collection[str] = (),
    expired_serials: Collection[str] = (),
) -> None:
    """Also move the farms with unknown keys. Serial numbers beyond the limit wait for a later call."""
    paging = ControlPaging(
        sorted(gateway_serials)[:MAX_PAGED_SERIAL_COUNT], sorted(expired_serials)[:MAX_PAGED_SERIAL_COUNT]
    )
    signature = authority.sign_statement(paging.build_statement())
    with suppress(UnknownEndpointError):  # Before release 0.5.0.
        await client.call_endpoint(endpoints.PAGE_CONTROL, replace(paging, signature=signature))
