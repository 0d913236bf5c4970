"""The systemd units and the Prometheus configuration in a bundle."""

import json
from contextlib import suppress
from importlib.resources import files
from pathlib import Path
from string import Template

from joulefed.config import ClientConfig
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Membership
from joulefed.runtime.output_files import write_output_file

TEMPLATES = files("joulefed.deployment") / "templates"
COMMANDS = {Role.REPLICA: "coordinator", Role.GATEWAY: "gateway"}


def write_systemd_unit(bundle_directory: Path, role: Role) -> None:
    template = Template((TEMPLATES / "daemon.service").read_text())
    unit = template.substitute(command=COMMANDS[role], role=role.value)
    write_output_file(bundle_directory / f"joulefed-{COMMANDS[role]}.service", unit.encode())


def write_prometheus_files(bundle_directory: Path, config: ClientConfig) -> None:
    """Write the alert rules, and a configuration that scrapes every worker with the bundle's certificate."""
    tls = config.tls
    job = {
        "job_name": "joulefed",
        "scheme": "https",
        "scrape_interval": "15s",
        "tls_config": {
            "ca_file": tls.authority.name,
            "cert_file": tls.certificate.name,
            "key_file": tls.key.name,
        },
        "static_configs": _list_targets(config.seed_membership),
    }
    document = {"rule_files": ["alerts.yml"], "scrape_configs": [job]}
    content = json.dumps(document, indent=2) + "\n"  # JSON is YAML.
    write_output_file(bundle_directory / "prometheus.yml", content.encode())
    write_output_file(bundle_directory / "alerts.yml", (TEMPLATES / "alerts.yml").read_bytes())


def update_prometheus_targets(bundle_directory: Path, membership: Membership) -> None:
    """Replace the targets, and keep the operator's other edits. A file that is no longer JSON is skipped."""
    path = bundle_directory / "prometheus.yml"
    with suppress(FileNotFoundError, json.JSONDecodeError, LookupError):
        document = json.loads(path.read_bytes())
        for job in document["scrape_configs"]:
            if job["job_name"] == "joulefed":
                job["static_configs"] = _list_targets(membership)
        write_output_file(path, f"{json.dumps(document, indent=2)}\n".encode())


def _list_targets(membership: Membership) -> list[dict[str, object]]:
    return [
        {
            "targets": [member.address.get_worker_url(partition).removeprefix("https://")],
            "labels": {"replica": member.name, "partition": str(partition)},
        }
        for member in membership.all_members
        for partition in membership.list_partitions(member.name)
    ]
