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
from joulefed.client.replicas import describe_missing_partitions
from joulefed.coordinator.log.history import find_record
from joulefed.coordinator.log.records import View
from joulefed.deployment.access import find_authority
from joulefed.deployment.certificates import RENEWAL_DAYS
from joulefed.deployment.findings import Finding, Severity
from joulefed.deployment.gateway_checks import LABEL_FAULTS
from joulefed.gateway.certificate import RENEWAL_FIX
from joulefed.gateway.health import LOW_DISK_BYTES
from joulefed.gateway.jobs.model_faults import FAULT_FIXES
from joulefed.gateway.wall_clock import describe_offset, format_duration
from joulefed.learning.labels import POLICY_FIXES
from joulefed.protocol.identity import Role
from joulefed.protocol.models import DEFAULT_MODEL_NAME
from joulefed.protocol.operator import MAX_GATEWAY_SILENCE_S, Fleet, GatewayLoad
from joulefed.protocol.ordering import compute_natural_key
from joulefed.protocol.sensor_energy import DAY_S
from joulefed.protocol.settings import RoundSettings
from joulefed.protocol.training import TrainingState

MAX_NAME_COUNT = 20
# The root of the farms' squared signal ratios, below which a model hardly learns (journal/update-noise.md).
MIN_FLEET_SIGNAL_RATIO = 10.0
NOISE_PROTOCOL_VERSION = 4


def list_gateways(fleet: Fleet, config_path: Path) -> list[tuple[str, GatewayLoad]]:
    """Return each gateway with its farm's id.

    If `config_path` is in a cluster directory, the authority adds the gateways that have never connected,
    also in place of a revoked predecessor, and the expiry of certificates that replicas of 0.2.0 recorded.
    """
    gateways = {(farm.farm_id, item.gateway_id): item for farm in fleet.farms for item in farm.gateways}
    authority = find_authority(config_path)
    if authority and any(item.certificate_serial is None for item in gateways.values()):
        # Release 0.1.0 recorded no serial number, so the cluster cannot tell that the gateway is revoked.
        revoked_keys, valid_keys = set[tuple[str, str]](), set[tuple[str, str]]()
        for item in authority.list_certificates():
            (revoked_keys if authority.is_revoked(item.serial) else valid_keys).add((item.farm_id, item.name))
        for key in (revoked_keys - valid_keys) & gateways.keys():
            if gateways[key].certificate_serial is None:
                gateways[key] = replace(gateways[key], is_revoked=True)
    for identities in authority.group_unrevoked_by_key(Role.GATEWAY) if authority else ():
        for identity in identities:
            key = (identity.farm_id, identity.name)
            gateway = gateways.get(key)
            if gateway is None or (
                gateway.is_revoked and all(item.serial != gateway.certificate_serial for item in identities)
            ):
                gateways[key] = GatewayLoad(identity.name, 0, 0)
            elif gateway.certificate_serial == identity.serial:
                gateways[key] = replace(gateway, certificate_expiry_unix_s=identity.expiry_unix_s)
    return [
        (key[0], gateways[key])
        for key in sorted(gateways, key=lambda key: list(map(compute_natural_key, key)))
        if not fleet.is_missing(key[0])
    ]


async def check_fleet(client: OperatorClient, config_path: Path) -> list[Finding]:
    """Name the gateways that need attention, and report old versions with plot blocks."""
    fleet, view = await client.get_available_fleet(), await RemoteLog(client).read_view()
    names_by_problem: defaultdict[Finding, list[str]] = defaultdict(list)
    gateways = list_gateways(fleet, config_path)
    for farm_id, gateway in gateways:
        for problem in () if gateway.is_revoked else find_gateway_problems(gateway, fleet.is_restored):
            names_by_problem[problem].append(repr(f"{farm_id}/{gateway.gateway_id}"))
    fix = "start the replicas that `joulefed status` shows as not ready"
    findings = [
        Finding("groups", Severity.FAILED, detail, fix)
        for detail in describe_missing_partitions(fleet.missing_partitions)
    ]
    for problem, names in names_by_problem.items():
        listed = ", ".join(names[:MAX_NAME_COUNT]) + ", ..." * (len(names) > MAX_NAME_COUNT)
        findings.append(replace(problem, detail=f"{len(names)} with {problem.detail}: {listed}"))
    custom_models = [
        model for model in view.control.active_models.values() if model.specification.is_validated
    ]
    if custom_models:
        findings += find_noise_problems([gateway for _, gateway in gateways])
    if version := await _find_version_after_cleanup(client, view):
        fix = f"run `joulefed model prune --before {version}`, and replace older backups"
        findings.append(Finding("versions", Severity.WARNING, "old versions have plot blocks", fix))
    if not findings:
        detail = "none is silent, is outdated, expires soon, or reports a fault"
        findings.append(Finding("gateways", Severity.OK, detail))
    for model in custom_models:
        state = view.round.models[model.model_id]
        finding = check_training(state.training, state.version, model.settings, model.name)
        findings.append(
            replace(finding, detail=f"{model.name}: {finding.detail}")
            if view.control.added_models
            else finding
        )
    return findings


def check_training(
    training: TrainingState, newest_version: int, settings: RoundSettings, name: str = DEFAULT_MODEL_NAME
) -> Finding:
    """Warn if a custom model trains on without validation, or far past its best version."""
    build_warning = partial(Finding, "model", Severity.WARNING)
    scored_version = max(training.scores[-1].version if training.scores else 0, training.best_version or 0)
    if newest_version - scored_version > settings.rest_after_versions:
        fix = "import more observations with their readings, and upgrade the gateways"
        return build_warning(f"the versions after {scored_version} are unvalidated, so they may overfit", fix)
    if training.best_version is None:
        return Finding("model", Severity.OK, "it is still unvalidated")
    if settings.force_rounds and scored_version - training.best_version > settings.rest_after_versions:
        option = "" if name == DEFAULT_MODEL_NAME else f" --name {name}"
        fix = f"run `joulefed settings force_rounds=false{option}`"
        return build_warning(f"no version after {training.best_version} has been better", fix)
    return Finding("model", Severity.OK, f"version {training.best_version} is the best validated one")


def find_noise_problems(gateways: list[GatewayLoad]) -> Iterator[Finding]:
    """Report a custom model's gateways that cannot add noise, and noise that leaves too little signal."""
    active = [item for item in gateways if item.protocol_version and not item.is_revoked]
    old_count = sum((item.protocol_version or 0) < NOISE_PROTOCOL_VERSION for item in active)
    if old_count:
        detail = f"{old_count} gateway(s) before 0.5.0 add no noise, so their updates can reveal readings"
        yield Finding("noise", Severity.WARNING, detail, "upgrade them; `joulefed fleet gateways` lists them")
    ratios = [item.signal_ratio for item in active if item.signal_ratio]
    fleet_ratio = math.hypot(*ratios)
    if 2 * len(ratios) > len(active) and fleet_ratio < MIN_FLEET_SIGNAL_RATIO:
        detail = (
            f"the shared model will hardly learn: {len(ratios)} gateway(s) add noise, and their joint "
            f"signal ratio of {fleet_ratio:.1f} is below {MIN_FLEET_SIGNAL_RATIO:g}; "
            "each forecast depends mostly on its own farm's observations"
        )
        fix = "add farms, or raise update_signal_ratio in gateway.toml where the farm agrees; inf opts out"
        yield Finding("noise", Severity.WARNING, detail, fix)


async def _find_version_after_cleanup(client: OperatorClient, view: View) -> int | None:
    """Return the first version without plot blocks; None if no earlier one is readable."""
    if not view.control.pruned_round_id < view.round.cleanup_round_id <= view.round.model.round_id:
        return None
    # `pruned_round_id` is only that of the full copy on which the steps of `oldest_version` build.
    (preceding,) = await client.list_rounds(1, view.round.cleanup_round_id)
    if view.control.oldest_version > preceding.version:
        return None
    version = preceding.version + 1  # A restore may have skipped this number.
    record = await find_record(
        RemoteLog(client).read_blob, view.round.record, lambda summary: summary.version > version
    )
    return version if record and record.summary.version == version else view.round.version


def is_contact_unknown(gateway: GatewayLoad) -> bool:
    """Return whether `gateway` has declared itself only to replicas that did not record the time."""
    return gateway.last_contact_s is None and bool(gateway.label_policy or gateway.capacity)


def find_gateway_problems(gateway: GatewayLoad, is_restored: bool = False) -> Iterator[Finding]:
    build_warning = partial(Finding, "gateways", Severity.WARNING)
    valid_days = ((gateway.certificate_expiry_unix_s or math.inf) - time.time()) / DAY_S
    if valid_days < 0:
        yield Finding("gateways", Severity.FAILED, "an expired certificate", RENEWAL_FIX)
    elif valid_days < RENEWAL_DAYS:
        yield build_warning(f"a certificate that expires within {RENEWAL_DAYS} days", RENEWAL_FIX)
    if is_contact_unknown(gateway):
        fix = "upgrade the replicas; if they are current, check its power and backhaul, or restart it"
        yield build_warning("an unknown last contact, which replicas before 0.3.0 did not record", fix)
    elif gateway.last_contact_s is None and is_restored:
        fix = "it reconnects at its sensors' next check-in; after that, check its power and backhaul"
        yield build_warning("no contact since the restore", fix)
    elif gateway.last_contact_s is None or gateway.last_contact_s > MAX_GATEWAY_SILENCE_S:
        fix = "install it, or check its power and backhaul; revoke one that is out of service"
        yield build_warning(f"no contact in the last {format_duration(MAX_GATEWAY_SILENCE_S)}", fix)
    if gateway.is_outdated:
        yield build_warning("a release before 0.4.0, which is refused", "upgrade it")
    if describe_offset(gateway.clock_offset_s):
        yield build_warning("a wrong clock", "enable NTP there")
    if gateway.free_disk_bytes is not None and gateway.free_disk_bytes < LOW_DISK_BYTES:
        fix = "free space there, or lower readings_quota_bytes"
        yield build_warning(f"under {LOW_DISK_BYTES // 2**20} MiB of free disk", fix)
    if gateway.broker_fault:
        yield build_warning("an MQTT fault", "run `joulefed doctor` there")
    for model in gateway.models:
        if model.fault:
            yield build_warning(f"no jobs of model {model.name!r} ({model.fault})", FAULT_FIXES[model.fault])
    if gateway.is_clipping:
        fix = "raise round.clip_norm, or lower the learning rate; `joulefed doctor` there names the tensor"
        yield build_warning("heavily clipped updates", fix)
    if (policy := gateway.label_policy) and policy in LABEL_FAULTS:
        yield Finding("labels", Severity.WARNING, f"no labels ({LABEL_FAULTS[policy]})", POLICY_FIXES[policy])
