"""`joulefed sensor retire`."""

import sys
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
from joulefed.runtime.locks import lock_directory


def run_command(
    sensor_ids: Annotated[list[str], typer.Argument(help="The sensors to retire.")],
    config: GatewayConfigOption,
    sensor_directory: SensorDirectoryOption = DEFAULT_SENSOR_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Remove sensors' keys from a gateway. Their plots' observations stay."""
    gateway = load_config(config, GatewayConfig)
    with FarmStore(gateway.data_directory) as store, lock_directory(sensor_directory, gateway.data_directory):
        enrollment = Enrollment(gateway, store, sensor_directory)
        sensor_ids = enrollment.resolve_ids(sensor_ids)
        other_gateways = enrollment.retire_sensors(sensor_ids)
    for sensor_id in sensor_ids:
        if enrollment.files.find_config(sensor_id, include_retired=True) is None:
            print(
                f"warning: {enrollment.files.get_path(sensor_id)} does not exist. If the file is elsewhere, "
                "delete it, or a later import can enroll its secret again.",
                file=sys.stderr,
            )
    if as_json:
        print_json({"sensor_ids": sensor_ids, "other_gateways": other_gateways})
    else:
        print(f"Retired {', '.join(map(repr, sensor_ids))}.")
        print_remaining_gateways(other_gateways)
