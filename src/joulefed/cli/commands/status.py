"""`joulefed status`."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict

from joulefed.cli.connection import call_cluster, load_client_config
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_table
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import describe_lost_groups
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol.models import ModelRole
from joulefed.protocol.operator import ClusterStatus, ModelStatus, ReplicaStatus

_UNKNOWN_VERSIONS = {"round_id": None, "model_version": None, "models": ()}


def run_command(config: ConfigOption, as_json: JsonOption = False) -> None:
    """Show the leader, the newest round and version, and each replica's state."""
    try:
        status, is_checked = call_cluster(config, lambda client: _fetch_status(client, config))
    except UnavailableError:
        replicas = call_cluster(config, OperatorClient.get_replicas)
        if as_json:
            unknown = dict.fromkeys(("leader", "round_id", "model_version"))
            print_json(unknown | {"tolerated_failure_count": 0, "replicas": replicas})
        else:
            ready_count = sum(replica.is_ready for replica in replicas)
            print(f"replicas {ready_count} of {len(replicas)} ready; no majority answers\n")
            _print_replicas(replicas)
        raise
    if as_json:
        print_json(status if is_checked else asdict(status) | _UNKNOWN_VERSIONS)
        return
    round_id, version = (status.round_id, status.model_version) if is_checked else ("-", "-")
    print(f"leader   {status.leader or '-'}")
    if len(status.models) <= 1:
        print(f"version  {version}{' (provisional)' * status.awaits_revocations}")
    progress = f", {status.update_count} of {status.quorum} updates" if status.quorum else " without training"
    if status.quorum and len(status.models) > 1:
        progress = ""  # Each model has a line of its own.
    state = (
        f"announced, opens in {-status.elapsed_s:.0f} s"
        if status.elapsed_s < 0 and not status.phase.has_ended
        else status.phase
    )
    print(f"round    {round_id}, {state}{progress}")
    if status.warning:
        print(f"warning  {status.warning}")
    for description in describe_lost_groups(status.replicas).values():
        print(f"warning  {description}")
    for move in status.moves[:1]:
        print(f"moving   {move.description}")
    if status.planned_voters:
        print(f"voters   will be {', '.join(status.planned_voters)}")
    print(f"next     {_describe_schedule(status)}")
    if len(status.models) > 1:
        for model in status.list_active_models():
            print(f"model    {_describe_model(model, is_checked)}")
    elif forecast := _describe_forecast(status.list_models()[0]):
        print(f"forecast {forecast}")
    if status.awaits_revocations:
        print("restore  no gateway is served until `joulefed certificate revoke` has resent the revocations")
    if status.quarantined_farm_ids:
        print(f"farms    in quarantine: {', '.join(map(repr, status.quarantined_farm_ids))}")
    sensors = f"{status.sensor_count} sensor{'s' * (status.sensor_count != 1)}"
    gateways = f"{status.gateway_count} gateway{'s' * (status.gateway_count != 1)}"
    print(f"fleet    {sensors}, {gateways}")
    for slow in status.slow_replicas:
        print(
            f"slow     {slow.name}: {slow.describe_cause()}; the others own its partitions until it recovers"
        )
    ready_count = sum(replica.is_ready for replica in status.replicas)
    print(
        f"replicas {ready_count} of {len(status.replicas)} ready; the cluster tolerates "
        f"{status.tolerated_failure_count} more failure(s){_describe_zones(status)}\n"
    )
    _print_replicas(status.replicas)


def _describe_zones(status: ClusterStatus) -> str:
    if status.critical_zones:
        return f", but not the loss of zone {' or '.join(map(repr, status.critical_zones))}"
    return ", or the loss of any one zone" * any(replica.zone for replica in status.replicas)


def _describe_schedule(status: ClusterStatus) -> str:
    if status.is_paused:
        return "paused"
    if all(model.training.is_resting for model in status.list_active_models()):
        return "resting until new labels arrive; `joulefed settings force_rounds=true` trains anyway"
    return f"in {status.next_round_after_s:.0f} s{' (forced)' * status.settings.force_rounds}"


def _describe_model(model: ModelStatus, is_checked: bool) -> str:
    parts = [f"{model.name}: {model.role}", f"version {model.version if is_checked else '-'}"]
    if model.training.is_resting:
        parts.append("resting")
    elif model.quorum:
        parts.append(f"{model.update_count} of {model.quorum} updates")
    forecast = _describe_forecast(model) if model.role is ModelRole.SERVING and is_checked else None
    return ", ".join(parts) + (f"; forecast: {forecast}" if forecast else "")


def _describe_forecast(model: ModelStatus) -> str | None:
    training = model.training
    if training.pinned_version is not None:
        return f"version {training.pinned_version}, pinned"
    if training.best_version is not None:
        return f"version {training.best_version}, the best validated one"
    if model.specification.is_validated:
        return "unvalidated: too few farms or held-out labels have been scored"
    return None


async def _fetch_status(client: OperatorClient, config_path: Path) -> tuple[ClusterStatus, bool]:
    """Return the status, and False if its version may be lower than one from before a restore.

    Only the cluster directory can tell. If it shows that, the restore is completed first.
    """
    status = await client.get_status()
    if status.awaits_revocations:
        from joulefed.deployment import access  # Slow to import.

        with suppress(JoulefedError, PermissionError):  # The status itself shows the pending restore.
            if authority := access.find_authority(config_path):
                round_id, command_count = status.round_id, status.command_count
                if round_id < await access.choose_final_round_id(authority, client, round_id, command_count):
                    await access.revoke_serials(authority, load_client_config(config_path), [])
                    status = await client.get_status()
                return status, True
    return status, not status.awaits_revocations


def _print_replicas(replicas: Sequence[ReplicaStatus]) -> None:
    has_groups = any(item.group for item in replicas)
    has_zones = any(item.zone for item in replicas)
    placement = [*["zone"] * has_zones, *["group", "etcd"] * has_groups]
    print_table(
        ["replica", *placement, "ready", "state", "member", "partitions", "detail"],
        (
            [
                item.name,
                *[item.zone] * has_zones,
                *[item.group or "-", "yes" if item.is_voter else "no"] * has_groups,
                "yes" if item.is_ready else "no",
                item.state,
                item.member_state,
                " ".join(map(str, item.partitions)),
                item.detail,
            ]
            for item in replicas
        ),
    )
