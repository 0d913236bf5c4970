"""A bundle on the machine that it is copied to."""

import socket
import sys

import pytest

from joulefed.config import ReplicaConfig, load_config
from joulefed.deployment.doctor import Severity, diagnose_config
from joulefed.deployment.ports import reserve_ports
from tests.support.in_process_cli import run_for_json


def create_replica_bundle(directory, address):
    run_for_json("cluster", "init", directory / "cluster", "--sensors=8", f"--replica={address}")
    return directory / "cluster/replicas/replica-1/replica.toml"


@pytest.fixture
def debian_resolver(monkeypatch):
    """Resolve every name as Debian resolves the machine's own."""
    resolve = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda _, *args, **kwargs: resolve("127.0.1.1", *args, **kwargs)
    )


@pytest.mark.parametrize(
    ("host", "expected"), [("barn.test", "0.0.0.0"), ("localhost", "localhost"), ("127.0.1.1", "127.0.1.1")]
)
def test_own_dns_name_is_not_bound_on_loopback_only(tmp_path, debian_resolver, host, expected):
    assert load_config(create_replica_bundle(tmp_path, host), ReplicaConfig).bind_host == expected


def test_doctor_reports_a_loopback_listen_host_and_a_32_bit_system(tmp_path, debian_resolver, monkeypatch):
    with reserve_ports("127.0.1.1") as port:
        path = create_replica_bundle(tmp_path, f"barn.test:{port}")
        path.write_text(f'listen_host = "127.0.1.1"\n{path.read_text()}')
        monkeypatch.setattr(sys, "maxsize", 2**31 - 1)
        statuses = {finding.check: finding.status for finding in diagnose_config(path)}
    assert (statuses["address"], statuses["system"]) == (Severity.WARNING, Severity.FAILED)


def test_unit_waits_for_the_clock_and_permits_any_data_directory(tmp_path):
    unit = create_replica_bundle(tmp_path, "127.0.0.1").with_name("joulefed-coordinator.service").read_text()
    settings = dict(line.split("=", 1) for line in unit.splitlines() if "=" in line)
    assert "time-sync.target" in settings["After"] and "time-wait-sync" in settings["ExecStartPre"]
    assert settings["ProtectSystem"] == "full" and "ProtectHome" not in settings


def test_unit_outlasts_a_child_process_that_runs_out_of_memory(tmp_path):
    unit = create_replica_bundle(tmp_path, "127.0.0.1").with_name("joulefed-coordinator.service").read_text()
    assert "OOMPolicy=continue" in unit.splitlines()
