"""`joulefed model retire`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameArgument, describe_role
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.client.operator import OperatorClient
from joulefed.errors import InputError
from joulefed.protocol.models import MODEL_PROTOCOL_VERSION, ModelRole
from joulefed.protocol.operator import ClusterStatus, GatewayLoad


def run_command(
    name: NameArgument,
    config: ConfigOption,
    force: Annotated[
        bool, typer.Option("--force", help="At once, and also if a gateway cannot run its successor.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Stop training and serving a model. Its versions remain, and `model trial` or `promote` resumes it."""

    async def retire_model(client: OperatorClient) -> ClusterStatus:
        if not force:
            await _require_successor(client, name)
            await client.wait_for_round_end()  # Otherwise its jobs in that round would be wasted.
        return await client.retire_model(name)

    status = call_cluster(config, retire_model)
    print_outcome(status.get_model(name), as_json, describe_role(status, name))


async def _require_successor(client: OperatorClient, name: str) -> None:
    """Refuse to retire a model on which a farm depends, because it cannot run the serving one."""
    models = (await client.get_status(include_replicas=False)).list_active_models()
    label_kinds = {
        model.label_kind for model in models if model.name == name and model.role is not ModelRole.SERVING
    }
    for successor in models:
        if successor.role is ModelRole.SERVING and successor.label_kind in label_kinds:
            dependents = [
                f"{farm.farm_id}/{gateway.gateway_id}"
                for farm in (await client.get_fleet()).farms
                for gateway in farm.gateways
                if _depends_on(gateway, name, successor.name)
            ]
            if dependents:
                raise InputError(
                    f"{len(dependents)} gateway(s), such as {dependents[0]!r}, train {name!r} but cannot run "
                    f"{successor.name!r}: `joulefed fleet gateways` says why, and --force retires it anyway"
                )


def _depends_on(gateway: GatewayLoad, name: str, successor_name: str) -> bool:
    models = {model.name: model for model in gateway.models}
    if gateway.is_revoked or name not in models or not models[name].can_train or successor_name not in models:
        return False
    is_old = (gateway.protocol_version or 0) < MODEL_PROTOCOL_VERSION
    return is_old or models[successor_name].fault is not None
