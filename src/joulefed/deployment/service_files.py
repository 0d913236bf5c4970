"""The systemd units and the Prometheus configuration in a bundle."""

import json
from importlib.resources import files
from pathlib import Path
from string import Template

from joulefed.config import ClientConfig
from joulefed.protocol.identity import Role
from joulefed.runtime.output_files import write_output_file

TEMPLATES = files("joulefed.deployment") / "templates"
COMMANDS = {Role.REPLICA: "coordinator", Role.GATEWAY: "gateway"}


def write_systemd_unit(bundle_directory: Path, role: Role) -> None:
    template = Template((TEMPLATES / "daemon.service").read_text())
    unit = template.substitute(command=COMMANDS[role], role=role.value)
    write_output_file(bundle_directory / f"joulefed-{COMMANDS[role]}.service", unit.encode())


def write_prometheus_files(bundle_directory: Path, config: ClientConfig) -> None:
    """Write the alert rules, and a configuration that scrapes every worker with the bundle's certificate."""
    targets = [
        {
            "targets": [replica.get_worker_url(partition).removeprefix("https://")],
            "labels": {"replica": replica.name, "partition": str(partition)},
        }
        for replica in config.replicas
        for partition in range(config.partition_count)
    ]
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
        "static_configs": targets,
    }
    document = {"rule_files": ["alerts.yml"], "scrape_configs": [job]}
    content = json.dumps(document, indent=2) + "\n"  # JSON is YAML.
    write_output_file(bundle_directory / "prometheus.yml", content.encode())
    write_output_file(bundle_directory / "alerts.yml", (TEMPLATES / "alerts.yml").read_bytes())
