"""The state of each gateway, as the cluster and the workstation know it, and `doctor`'s checks of it."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from joulefed.audit.auditor import RemoteLog
from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import find_authority
from joulefed.deployment.certificates import RENEWAL_DAYS, get_identity
from joulefed.deployment.findings import Finding, Severity
from joulefed.deployment.gateway_checks import LABEL_FAULTS
from joulefed.gateway.certificate import RENEWAL_FIX
from joulefed.gateway.health import LOW_DISK_BYTES
from joulefed.gateway.wall_clock import describe_offset, format_duration
from joulefed.learning.labels import POLICY_FIXES
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import Fleet, GatewayLoad
from joulefed.protocol.ordering import compute_natural_key
from joulefed.protocol.sensor_energy import DAY_S

MAX_NAME_COUNT = 20
MAX_SILENCE_S = DAY_S / 2  # A gateway without sensors only declares its health, up to 9 hours apart.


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
                gateways[key] = replace(gateway, certificate_expiry_unix_s=identity.expiry_unix_s)
    return [
        (key[0], gateways[key])
        for key in sorted(gateways, key=lambda key: list(map(compute_natural_key, key)))
    ]


async def check_fleet(client: OperatorClient, config_path: Path) -> list[Finding]:
    """Name the gateways that need attention, and report old versions with plot blocks."""
    fleet, view = await client.get_fleet(), await RemoteLog(client).read_view()
    names_by_problem: defaultdict[Finding, list[str]] = defaultdict(list)
    for farm_id, gateway in list_gateways(fleet, config_path):
        for problem in () if gateway.is_revoked else find_gateway_problems(gateway):
            names_by_problem[problem].append(repr(f"{farm_id}/{gateway.gateway_id}"))
    findings = []
    for problem, names in names_by_problem.items():
        listed = ", ".join(names[:MAX_NAME_COUNT]) + ", ..." * (len(names) > MAX_NAME_COUNT)
        findings.append(replace(problem, detail=f"{len(names)} with {problem.detail}: {listed}"))
    if view.control.pruned_round_id < view.round.cleanup_round_id <= view.round.model.round_id:
        fix = f"run `joulefed model prune --before {view.round.version}`, and replace older backups"
        findings.append(Finding("versions", Severity.WARNING, "old versions have plot blocks", fix))
    return findings or [
        Finding("gateways", Severity.OK, "none is silent, is outdated, expires soon, or reports a fault")
    ]


def find_gateway_problems(gateway: GatewayLoad) -> Iterator[Finding]:
    build_warning = partial(Finding, "gateways", Severity.WARNING)
    valid_days = ((gateway.certificate_expiry_unix_s or math.inf) - time.time()) / DAY_S
    if valid_days < 0:
        yield Finding("gateways", Severity.FAILED, "an expired certificate", RENEWAL_FIX)
    elif valid_days < RENEWAL_DAYS:
        yield build_warning(f"a certificate that expires within {RENEWAL_DAYS} days", RENEWAL_FIX)
    if gateway.last_contact_s is None or gateway.last_contact_s > MAX_SILENCE_S:
        fix = "install it, or check its power and backhaul; revoke one that is out of service"
        yield build_warning(f"no contact in the last {format_duration(MAX_SILENCE_S)}", fix)
    if gateway.is_outdated:
        yield build_warning("release 0.1.0, which is refused because it trains on true labels", "upgrade it")
    if describe_offset(gateway.clock_offset_s):
        yield build_warning("a wrong clock", "enable NTP there")
    if gateway.free_disk_bytes is not None and gateway.free_disk_bytes < LOW_DISK_BYTES:
        fix = "free space there, or lower readings_quota_bytes"
        yield build_warning(f"under {LOW_DISK_BYTES // 2**20} MiB of free disk", fix)
    if gateway.broker_fault:
        yield build_warning("an MQTT fault", "run `joulefed doctor` there")
    if (policy := gateway.label_policy) and policy in LABEL_FAULTS:
        yield Finding("labels", Severity.WARNING, f"no labels ({LABEL_FAULTS[policy]})", POLICY_FIXES[policy])
