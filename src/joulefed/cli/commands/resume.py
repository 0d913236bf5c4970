"""`joulefed resume`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster, load_client_config
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.client.operator import OperatorClient, check_parameters
from joulefed.protocol.operator import ClusterStatus, Resumption


def run_command(
    config: ConfigOption,
    after: Annotated[
        float | None,
        typer.Option(min=0, help="Seconds until the next round. Default: when the sensors next wake."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Open rounds again."""

    async def resume_rounds(client: OperatorClient) -> ClusterStatus:
        check_parameters(Resumption(after))
        if (await client.get_status(include_replicas=False)).awaits_revocations:
            from joulefed.deployment import access  # Slow to import, and needed only after a restore.

            if authority := access.find_authority(config):
                await access.revoke_serials(authority, load_client_config(config), [])
        return await client.resume(after)

    status = call_cluster(config, resume_rounds)
    print_outcome(status, as_json, f"The next round opens in {status.next_round_after_s:.0f} s.")
