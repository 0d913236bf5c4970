"""`joulefed fleet gateways`."""

import time
from datetime import UTC, datetime

from msgspec.structs import asdict

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import (
    ConfigOption,
    CsvOption,
    JsonOption,
    get_result_stream,
    print_json,
    print_notes,
    print_table,
)
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import describe_missing_partitions
from joulefed.csv_files.writer import SpreadsheetWriter
from joulefed.deployment.fleet_checks import is_contact_unknown, list_gateways
from joulefed.errors import InputError
from joulefed.gateway.wall_clock import describe_offset, format_duration
from joulefed.protocol.models import MODEL_PROTOCOL_VERSION
from joulefed.protocol.operator import GatewayLoad

HEADER = "farm,gateway,last contact,release,certificate until,clock,free disk,jobs,cpu,broker fault"


def run_command(
    config_path: ConfigOption,
    as_csv: CsvOption = False,
    as_json: JsonOption = False,
) -> None:
    """List each gateway's last contact, release, certificate, clock offset, free disk, load and models."""
    if as_csv and as_json:
        raise InputError("--csv and --json exclude each other")
    fleet = call_cluster(config_path, OperatorClient.get_available_fleet)
    print_notes(describe_missing_partitions(fleet.missing_partitions))
    gateways = list_gateways(fleet, config_path)
    rows = [{"farm_id": farm_id, **asdict(gateway)} for farm_id, gateway in gateways]
    if as_json:
        print_json({"gateways": rows, "is_restored": fleet.is_restored})
    elif as_csv:
        for row, (_, gateway) in zip(rows, gateways, strict=True):
            row["replica_names"] = " ".join(row["replica_names"])
            row["models"] = _format_models(gateway)
        keys = ("farm_id", *GatewayLoad.__struct_fields__)
        SpreadsheetWriter(get_result_stream(), keys).write_columns(
            *([row[key] for row in rows] for key in keys)
        )
    else:
        has_models = any(gateway.models for _, gateway in gateways)
        cells = (
            (
                farm_id,
                *_format_cells(gateway, fleet.is_restored),
                *[_format_models(gateway)] * has_models,
            )
            for farm_id, gateway in gateways
        )
        print_table(HEADER.split(",") + ["models"] * has_models, cells)


def _format_models(gateway: GatewayLoad) -> str:
    """Name each model, with the reason if the gateway cannot train it."""
    is_old = (gateway.protocol_version or MODEL_PROTOCOL_VERSION) < MODEL_PROTOCOL_VERSION
    other_reason = "needs release 0.5.0" if is_old else "undeclared"
    return ", ".join(
        item.name
        if item.can_train
        else f"{item.name} (no: {item.fault or item.label_policy or other_reason})"
        for item in gateway.models
    )


def _format_contact(gateway: GatewayLoad, is_restored: bool) -> str:
    if gateway.last_contact_s is not None:
        return f"{format_duration(gateway.last_contact_s)} ago"
    if is_contact_unknown(gateway):
        return "unknown"
    return "not since the restore" if is_restored else "never"


def _format_cells(gateway: GatewayLoad, is_restored: bool) -> tuple[str | None, ...]:
    offset_s, free_bytes = gateway.clock_offset_s, gateway.free_disk_bytes
    return (
        gateway.gateway_id,
        _format_contact(gateway, is_restored),
        gateway.release or ("before 0.3.0" if gateway.label_policy else None),
        _format_certificate(gateway),
        None if offset_s is None else describe_offset(offset_s) or f"{round(offset_s):+} s",
        None if free_bytes is None else f"{free_bytes / 2**30:.1f} GiB",
        None if gateway.last_contact_s is None else f"{gateway.job_count} of {gateway.capacity}",
        None if gateway.cpu_load is None else f"{gateway.cpu_load:.0%}",
        gateway.broker_fault,
    )


def _format_certificate(gateway: GatewayLoad) -> str | None:
    if gateway.is_revoked:
        return "revoked"
    if (expiry_s := gateway.certificate_expiry_unix_s) is None:
        return None
    return f"{datetime.fromtimestamp(expiry_s, UTC):%F}" + " (expired)" * (expiry_s < time.time())
