"""`joulefed gateway run`."""

from joulefed.cli.daemon import run_until_signal
from joulefed.cli.output import ConfigOption
from joulefed.client.gateway import GatewayClient
from joulefed.config import load_config
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.limits import raise_open_file_limit
from joulefed.logs import configure_logging


def run_command(config_path: ConfigOption) -> None:
    """Run a farm's gateway."""
    config = load_config(config_path, GatewayConfig)
    configure_logging(farm_id=config.farm_id, gateway_id=config.gateway_id)
    raise_open_file_limit()
    run_until_signal(_run_gateway(config))


async def _run_gateway(config: GatewayConfig) -> None:
    async with GatewayClient(config, config.farm_id) as client:
        await Gateway(config, client).run()
