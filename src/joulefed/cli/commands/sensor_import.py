"""`joulefed sensor import`."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_json, print_notes
from joulefed.cli.sensor_options import (
    DEFAULT_SENSOR_DIRECTORY,
    ColumnOption,
    SensorDirectoryOption,
    TimeZoneOption,
)
from joulefed.config import load_config
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.sensors.enrollment import Enrollment
from joulefed.deployment.sensors.sensor_rows import Inventory
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.identity import Role
from joulefed.runtime.locks import lock_directory
from joulefed.sensor.config import GatewayAddress


def run_command(
    file: Annotated[
        Path, typer.Argument(help="A CSV file with the columns sensor_id (or dev_eui) and plot_id.")
    ],
    config: Annotated[Path | None, typer.Option(metavar="FILE", help="One gateway's TOML file.")] = None,
    cluster: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Instead of --config: the gateways of all listed farms."),
    ] = None,
    sensor_directory: SensorDirectoryOption = DEFAULT_SENSOR_DIRECTORY,
    gateway_uri: Annotated[
        str | None,
        typer.Option(help="The URI for sensors, such as coap://192.0.2.1. Default: the listen address."),
    ] = None,
    key_generation: Annotated[
        int | None,
        typer.Option(min=0, max=2**31 - 1, help="For a replacement gateway: above its predecessor's."),
    ] = None,
    readings: Annotated[Path | None, typer.Option(help="The CSV file that `sensor run` reads.")] = None,
    mappings: ColumnOption = None,
    time_zone: TimeZoneOption = None,
    is_mqtt: Annotated[
        bool | None,
        typer.Option(
            "--mqtt/--coap",
            help="--mqtt: the gateway checks in and trains for these sensors. Default: as before.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Issue keys and model slices to the sensors of one farm or of all. Repeating it keeps both."""
    if bool(config) == bool(cluster):
        raise InputError("pass either --config or --cluster")
    if cluster and key_generation is not None:
        raise InputError("--key-generation describes one gateway: pass --config")
    notes: list[str] = []
    inventory = Inventory(file, notes)
    gateways = _load_gateways(config, cluster, inventory)
    with translate_errors(ValueError, "--gateway-uri"):
        uri = None if gateway_uri is None else GatewayAddress(gateways[0].gateway_id, gateway_uri).uri
    farm_rows = inventory.group_rows({gateway.farm_id for gateway in gateways})
    for row_indexes in farm_rows.values():  # A bad cell is refused before any farm changes.
        inventory.parse_rows(row_indexes, (), ())
    gateways = [gateway for gateway in gateways if gateway.farm_id in farm_rows]
    if uri and len(gateways) > len(farm_rows):
        raise InputError("--gateway-uri cannot describe several gateways of one farm: pass --config")
    revoked_gateways = (
        Deployment(cluster).list_gateways(is_revoked=True, farm_ids=farm_rows) if cluster else []
    )
    new_counts = dict.fromkeys(farm_rows, 0)
    with suppress(OSError):  # The lock needs the directory. Writing a sensor's file reports the error.
        sensor_directory.mkdir(parents=True, exist_ok=True)
    for gateway in gateways:
        name = f"gateway {gateway.gateway_id!r} of farm {gateway.farm_id!r}"
        with (
            FarmStore(gateway.data_directory) as store,
            lock_directory(sensor_directory, gateway.data_directory),
            translate_errors(InputError, name),
        ):
            revoked_ids = {item.gateway_id for item in revoked_gateways if item.farm_id == gateway.farm_id}
            enrollment = Enrollment(gateway, store, sensor_directory, revoked_ids)
            rows = inventory.parse_rows(farm_rows[gateway.farm_id], enrollment.known_ids, enrollment.plot_ids)
            if mappings:
                rows = [row._replace(settings=row.settings | {"columns": tuple(mappings)}) for row in rows]
            if time_zone:
                rows = [row._replace(settings=row.settings | {"time_zone": str(time_zone)}) for row in rows]
            new_count = enrollment.import_sensors(rows, uri, key_generation, readings, is_mqtt)
        notes += enrollment.notes
        new_counts[gateway.farm_id] = max(new_counts[gateway.farm_id], new_count)
    directory = sensor_directory if cluster else enrollment.files.directory
    sensor_count, new_count = sum(map(len, farm_rows.values())), sum(new_counts.values())
    print_notes(dict.fromkeys(notes))
    if as_json:
        print_json({"sensor_count": sensor_count, "new_count": new_count, "directory": directory})
        return
    scope = f" in {len(gateways)} gateway bundle(s)" if cluster else ""
    print(f"Enrolled {sensor_count} sensors ({new_count} new){scope}. Their files are in {directory}.")
    if "plot_id" not in rows[0].attributes:
        print("The file has no column plot_id, so each new sensor is a plot of its own.")


def _load_gateways(config: Path | None, cluster: Path | None, inventory: Inventory) -> list[GatewayConfig]:
    """Of a cluster, load only the bundles of the inventory's farms."""
    if config:
        return [load_config(config, GatewayConfig)]
    assert cluster is not None
    deployment = Deployment(cluster)
    farm_ids = {group[0].farm_id for group in deployment.authority.group_unrevoked_by_key(Role.GATEWAY)}
    gateways = deployment.list_gateways(farm_ids=inventory.group_rows(farm_ids)) if farm_ids else []
    if not gateways:
        raise InputError(f"{cluster} has no gateway for these sensors: run `joulefed gateway enroll` first")
    return gateways
