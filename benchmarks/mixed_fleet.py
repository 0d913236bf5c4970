"""Run a scenario on real processes, with every second gateway process running the code of release 0.2.0.

It prints the demo's result, and the saved updates per gateway and round of each release. Options that this
script does not define, such as the scenario, --rounds and --processes, go to `joulefed demo`.
"""

import argparse
import contextlib
import importlib
import io
import json
import sys
from collections import Counter
from pathlib import Path

import msgspec

from joulefed.cli.main import main as run_command
from joulefed.simulation.processes import demo, processes


def convert_struct(value: msgspec.Struct, old_type: type) -> msgspec.Struct:
    """Return `value` as the released `old_type`, without the fields that it lacks."""
    fields = {}
    for field in msgspec.structs.fields(old_type):
        item = getattr(value, field.name)
        if isinstance(item, msgspec.Struct):
            item = convert_struct(item, field.type)
        fields[field.name] = item
    return old_type(**fields)


def load_released_gateway(source_directory: Path, deployment) -> None:
    """In a forked host, replace the gateway and all that it imports. Its world and reporter stay."""
    host = sys.modules["joulefed.simulation.processes.host"]
    for name in [name for name in sys.modules if name.partition(".")[0] == "joulefed"]:
        del sys.modules[name]
    sys.path.insert(0, str(source_directory))
    model = importlib.import_module("joulefed.simulation.processes.gateway_model")
    if not Path(model.__file__).is_relative_to(source_directory):
        raise ImportError(f"--old-source={source_directory} has no joulefed package")
    host.SimulatedGateway = model.SimulatedGateway
    config_type = sys.modules["joulefed.gateway.config"].GatewayConfig
    record_type = sys.modules["joulefed.gateway.store.farm_store"].SensorRecord
    build_records = deployment.build_sensor_records
    deployment.gateway_configs = [convert_struct(item, config_type) for item in deployment.gateway_configs]
    deployment.build_sensor_records = lambda *arguments: [
        convert_struct(record, record_type) for record in build_records(*arguments)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--old-source", type=Path, required=True, help="The src directory of commit e5677ab.")
    arguments, demo_options = parser.parse_known_args()
    place_devices, run_host = demo.place_devices, processes.run_host
    receive_reports = processes.FleetProcesses.receive_reports
    releases, gateway_counts, updates = {}, Counter(), {"old": set(), "new": set()}

    def assign_releases(*options):
        specs = place_devices(*options)
        for index, spec in enumerate(specs):
            releases[spec] = "old" if spec.gateways and index % 2 else "new"
            gateway_counts[releases[spec]] += len(spec.gateways)
        return specs

    def run_mixed_host(deployment, spec, connection):
        if releases[spec] == "old":
            load_released_gateway(arguments.old_source.resolve(), deployment)
        return run_host(deployment, spec, connection)

    def count_updates(fleet, host, record_report):
        def record_updates(report):
            updates[releases[host.spec]].update(report.saved_updates)
            record_report(report)

        return receive_reports(fleet, host, record_updates)

    demo.place_devices, processes.run_host = assign_releases, run_mixed_host
    processes.FleetProcesses.receive_reports = count_updates
    sys.argv[1:] = ["demo", "--json", *demo_options]
    with contextlib.redirect_stdout(io.StringIO()) as output:
        try:
            run_command()
        except SystemExit as exit_request:
            if exit_request.code:
                raise
    result = json.loads(output.getvalue())
    for release, saved in updates.items():
        counts = Counter(round_id for round_id, _ in saved)
        result[f"{release}_updates_per_gateway"] = [
            round(counts[round_id] / gateway_counts[release], 2) for round_id in sorted(counts)
        ]
    print(json.dumps(result, indent=2))


if __name__ == "__main__":
    main()
