"""`doctor`'s checks of what leaves the farms."""

from pathlib import Path

from joulefed.audit.auditor import RemoteLog
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig
from joulefed.deployment.findings import Finding, Severity
from joulefed.deployment.gateway_checks import check_gateway_health
from joulefed.deployment.gateway_list import list_gateways
from joulefed.errors import JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.isolation.loading import load_trainer
from joulefed.learning.labels import POLICY_FIXES, choose_label_policy
from joulefed.protocol.outcomes import LabelPolicy

_CAUSES = {
    LabelPolicy.UNSUPPORTED_TRAINER: "sensors sit out, because the trainer does not accept randomized labels",
    LabelPolicy.MISSING_KEY: "sensors sit out, because the gateway's label key is not the farm's",
    LabelPolicy.NO_OBSERVATIONS: "the gateway gets no jobs, because it has no observations",
}


def check_labels(config: GatewayConfig) -> list[Finding]:
    try:
        policy = choose_label_policy(load_trainer(config.model), config.label_epsilon)
        if policy is LabelPolicy.RANDOMIZED and _is_key_refused(config):
            policy = LabelPolicy.MISSING_KEY
    except (JoulefedError, OSError) as error:
        return [Finding("labels", Severity.WARNING, f"not checked: {error}", "fix that error")]
    if not policy.has_labels:
        return [Finding("labels", Severity.FAILED, _CAUSES[policy], POLICY_FIXES[policy])]
    if policy is LabelPolicy.OPTED_OUT:
        return [Finding("labels", Severity.OK, "label_epsilon=inf: updates reveal the observations")]
    return [Finding("labels", Severity.OK, f"randomized with label_epsilon={config.label_epsilon:g}")]


def _is_key_refused(config: GatewayConfig) -> bool:
    if not (config.data_directory / "farm.sqlite").exists():
        return False
    with FarmStore(config.data_directory) as store:
        return (state := store.read_label_key()) is not None and state.is_refused


async def check_fleet(config: ClientConfig, config_path: Path) -> list[Finding]:
    """Name the gateways that need attention, and report old versions with plot blocks."""
    try:
        async with OperatorClient(config) as client:
            fleet, view = await client.get_fleet(), await RemoteLog(client).read_view()
    except JoulefedError as error:
        return [Finding("gateways", Severity.WARNING, f"not checked: {error}", "repeat the command")]
    gateways = [(f"{farm.farm_id}/{item.gateway_id}", item) for farm in fleet.farms for item in farm.gateways]
    findings = check_gateway_health(list_gateways(fleet, config_path))
    if names := [name for name, gateway in gateways if gateway.is_outdated]:
        detail = f"are refused, because they train on true labels: {', '.join(map(repr, names))}"
        findings.append(Finding("gateways", Severity.WARNING, detail, "upgrade them from release 0.1.0"))
    for policy, cause in _CAUSES.items():
        if names := [name for name, gateway in gateways if gateway.label_policy is policy]:
            detail = f"{cause}: {', '.join(map(repr, names))}"
            findings.append(Finding("labels", Severity.WARNING, detail, POLICY_FIXES[policy]))
    if view.control.pruned_round_id < view.round.cleanup_round_id <= view.round.model.round_id:
        fix = f"run `joulefed model prune --before {view.round.version}`, and replace older backups"
        findings.append(Finding("versions", Severity.WARNING, "old versions have plot blocks", fix))
    return findings or [
        Finding("gateways", Severity.OK, "none is outdated, expires soon, or reports a fault")
    ]
