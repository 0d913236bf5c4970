"""`joulefed sensor replace`."""

from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_json
from joulefed.cli.sensor_options import (
    DEFAULT_SENSOR_DIRECTORY,
    GatewayConfigOption,
    SensorDirectoryOption,
    print_remaining_gateways,
)
from joulefed.config import load_config
from joulefed.deployment.sensors.enrollment import Enrollment
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.wall_clock import WallClock
from joulefed.runtime.locks import lock_directory


def run_command(
    old_id: Annotated[str, typer.Argument(help="The sensor to retire.")],
    new_id: Annotated[str, typer.Argument(help="Its replacement.")],
    config: GatewayConfigOption,
    sensor_directory: SensorDirectoryOption = DEFAULT_SENSOR_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Retire a sensor, and enroll another with a new key and the same plot and model slice."""
    gateway = load_config(config, GatewayConfig)
    with FarmStore(gateway.data_directory) as store, lock_directory(sensor_directory, gateway.data_directory):
        enrollment = Enrollment(gateway, store, sensor_directory)
        old_id, new_id = enrollment.resolve_ids([old_id, new_id])
        other_gateways = enrollment.replace_sensor(
            old_id, new_id, WallClock(gateway.data_directory).get_unix_time()
        )
    path = enrollment.files.get_path(new_id)
    if as_json:
        print_json({"sensor_id": new_id, "file": path, "other_gateways": other_gateways})
    else:
        print(f"Replaced {old_id!r} with {new_id!r}. Its file is {path}.")
        print_remaining_gateways(other_gateways)
