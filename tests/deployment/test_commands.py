"""The deployment commands that need no running cluster."""

import re
import shutil
import socket
import subprocess
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from joulefed.cli.commands import certificate_renew
from joulefed.config import ReplicaConfig, load_config
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import get_identity
from joulefed.deployment.doctor import Severity, diagnose_config
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import InputError, UnavailableError
from joulefed.gateway.config import GatewayConfig
from joulefed.supervisor.certificate_files import load_certificates
from tests.support.in_process_cli import run_for_json


@pytest.fixture
def port():
    with reserve_ports("127.0.0.1") as first_port:
        yield first_port


@pytest.fixture
def deployment(tmp_path, port):
    replicas = [f"--replica=127.0.0.1:{port + offset}" for offset in (0, 20, 40)]
    run_for_json("cluster", "init", tmp_path / "cluster", "--sensors=1000000", *replicas)
    return Deployment(tmp_path / "cluster")


@pytest.fixture(autouse=True)
def skip_renewal_timeout(monkeypatch):
    """No cluster runs here, which `certificate renew` would take 10 s to find out."""
    monkeypatch.setattr(certificate_renew, "call_cluster", Mock(side_effect=UnavailableError))


def run_on_deployment(deployment, *arguments):
    return run_for_json(*arguments, "--cluster", deployment.directory)


@pytest.mark.parametrize(
    ("sensor_count", "replica_hosts", "is_custom", "expected"),
    [(300, "abc", True, 3), (300, "abc", False, 1), (5, "abc", True, 1), (300, "a", True, 1)],
)
def test_init_spreads_a_large_custom_model_over_the_replicas(
    tmp_path, sensor_count, replica_hosts, is_custom, expected
):
    np.savez(tmp_path / "initial.npz", np.zeros(2**19, np.float32))
    options = [f"--sensors={sensor_count}", *(f"--replica={host}" for host in replica_hosts)]
    if is_custom:
        options += ["--trainer=custom:Trainer", f"--initial-weights={tmp_path / 'initial.npz'}"]
    assert run_for_json("cluster", "init", tmp_path / "cluster", *options)["partition_count"] == expected


def test_init_sizes_the_cluster_and_keeps_keys_private(deployment):
    config = load_config(deployment.get_replica_config_path("replica-2"), ReplicaConfig)
    assert (config.partition_count, config.round.quorum) == (6, 250_000)
    files = [path for path in deployment.directory.rglob("*") if path.is_file()]
    modes = [path.stat().st_mode & 0o777 for path in files if b"PRIVATE KEY" in path.read_bytes()]
    assert modes == [0o600] * 7


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("--replica a --replica b", "1, 3, or 5 to 30 replicas, not 2"),
        ("--replica a --replica a:7403 --replica b", "ports 7400 to 7403"),
        ("--replica x=a --replica x=b --replica c", "name 'x'"),
        ("--replica ../x=a", "letters, digits"),
        ("--replica https://a", "expected"),
        ("--replica [::1]7500", "expected"),
        ("--replica a:70000", "out of range"),
        ("--replica a:65534", "beyond 65535"),
        ("--replica 0.0.0.0", "can connect to"),
        ("--replica a --quorum 0", "quorum"),
        ("--replica a --period-s nan", "period_s"),
        ("--replica a --deadline-s 901", "exceeds round.period_s"),
        ("--replica a --trainer absent:create", "absent"),
        ("--replica a --partitions 65", "partition_count"),
    ],
)
def test_init_refuses_bad_options_before_writing(tmp_path, options, cause):
    with pytest.raises(InputError, match=cause):
        run_for_json("cluster", "init", tmp_path / "cluster", "--sensors=8", *options.split())
    assert not (tmp_path / "cluster").exists()


def test_init_and_bootstrap_never_overwrite(deployment):
    with pytest.raises(InputError, match="not empty"):
        run_for_json("cluster", "init", deployment.directory, "--sensors=8", "--replica=a")
    arguments = ("cluster", "bootstrap", "--config", deployment.get_replica_config_path("replica-1"))
    data_directory = Path(run_for_json(*arguments)["data_directory"])
    paths = set(data_directory.rglob("*"))
    with pytest.raises(InputError, match="not empty"):
        run_for_json(*arguments)
    assert set(data_directory.rglob("*")) == paths


def test_enroll_writes_300_bundles_and_keeps_ids_as_text(deployment, tmp_path):
    farm_ids = ["../../x", "Château, O=1", "007", *(f"farm-{number}" for number in range(297))]
    table = tmp_path / "gateways.csv"
    table.write_text("Farm ID;Gateway ID;Job CPU s\n" + "".join(f"{name};..;2,5\n" for name in farm_ids))
    bundles = run_on_deployment(deployment, "gateway", "enroll", table, "--capacity=9")["gateways"]
    for farm_id, bundle in zip(farm_ids, bundles, strict=True):
        path = Path(bundle["config"]).resolve()
        config = load_config(path, GatewayConfig)
        identity = get_identity(load_certificates(config.tls.certificate)[0])
        assert (identity.farm_id, identity.name, config.capacity, config.job_cpu_s) == (farm_id, "..", 9, 2.5)
        assert path.parents[2] == deployment.directory / "gateways"

    (bundle,) = run_on_deployment(deployment, "gateway", "enroll", "--farm=007", "--gateway=..")["gateways"]
    assert (
        not bundle["has_new_certificate"] and load_config(Path(bundle["config"]), GatewayConfig).capacity == 9
    )


@pytest.mark.parametrize(
    ("last_row", "cause"),
    [("a,g,1", "row 3, column gateway_id"), ("b,g,-1", "row 3, column capacity"), ("é" * 40 + ",g,1", "64")],
)
def test_enroll_writes_nothing_if_a_row_is_bad(deployment, tmp_path, last_row, cause):
    (tmp_path / "gateways.csv").write_text(f"farm_id,gateway_id,capacity\na,g,1\n{last_row}\n")
    with pytest.raises(InputError, match=cause):
        run_on_deployment(deployment, "gateway", "enroll", tmp_path / "gateways.csv")
    assert not (deployment.directory / "gateways").exists()


def list_serials(deployment):
    certificates = run_on_deployment(deployment, "certificate", "list")["certificates"]
    return {certificate["name"]: certificate["serial"] for certificate in certificates}


def test_renewal_skips_revoked_and_recent_certificates(deployment):
    assert run_on_deployment(deployment, "certificate", "renew")["renewed"] == []
    deployment.authority.record_revocation(list_serials(deployment)["prometheus"])
    renewed = run_on_deployment(deployment, "certificate", "renew", "--within-days=730")["renewed"]
    assert [Path(path).name for path in renewed] == ["operator", "replica-1", "replica-2", "replica-3"]


def test_revoke_refuses_unknown_own_and_replica_serials(deployment):
    serials = list_serials(deployment)
    for serial, cause in (
        ("../x", "is not in"),
        (serials["operator"], "own"),
        (serials["replica-1"], "replica remove"),
    ):
        with pytest.raises(InputError, match=cause):
            run_on_deployment(deployment, "certificate", "revoke", serials["prometheus"], serial)
    assert not any(map(deployment.authority.is_revoked, serials.values()))


@pytest.mark.parametrize(
    "command",
    ["cluster grow --sensors=8", "replica add 127.0.0.1", "replica remove replica-1", "certificate renew"],
)
def test_change_refuses_the_configuration_of_another_cluster(deployment, port, tmp_path, command):
    other = run_for_json("cluster", "init", tmp_path / "other", "--sensors=8", f"--replica=127.0.0.1:{port}")
    with pytest.raises(InputError, match="was not issued by"):
        run_on_deployment(deployment, *command.split(), "--config", other["operator"])


def test_grow_refuses_more_sensors_than_the_partition_limit_suits(deployment):
    with pytest.raises(InputError, match="300,000,000 exceeds 10,880,000"):
        run_on_deployment(deployment, "cluster", "grow", "--sensors=300000000")


def test_grow_refuses_an_extra_zero(tmp_path, port):
    run_for_json("cluster", "init", tmp_path / "pilot", "--sensors=40000", f"--replica=127.0.0.1:{port}")
    with pytest.raises(InputError, match=r"from 1 to 18, which cannot be undone.*--force"):
        run_for_json("cluster", "grow", "--sensors=3000000", "--cluster", tmp_path / "pilot")


def find_fixes(config_path, severity=Severity.FAILED):
    return {item.check: item.fix for item in diagnose_config(config_path) if item.status is severity}


def test_doctor_names_the_fix_of_each_fault(deployment, port, tmp_path):
    path = deployment.get_replica_config_path("replica-1")
    assert find_fixes(path) == {}
    run_on_deployment(deployment, "certificate", "renew", "--within-days=730", "--validity-days=5")
    warnings = find_fixes(path, Severity.WARNING)
    assert "certificate renew" in warnings["certificate"] and "cluster bootstrap" in warnings["data"]

    (path.parent / "key.pem").chmod(0o644)
    old_etcd = tmp_path / "etcd"
    old_etcd.write_text("#!/bin/sh\necho 'etcd Version: 3.3.25'\n")
    old_etcd.chmod(0o700)
    path.write_text(f'etcd_executable = "{old_etcd}"\n{path.read_text()}')
    with socket.create_server(("127.0.0.1", port + 2)):
        fixes = find_fixes(path)
    assert set(fixes) == {"key", "ports", "etcd"} and fixes["key"].startswith("chmod 600")

    for name in ("certificate.pem", "key.pem"):  # First a mismatched key, then another replica's identity.
        shutil.copy(deployment.get_replica_config_path("replica-2").with_name(name), path.parent)
        assert "certificate" in find_fixes(path)


def test_every_alert_has_a_runbook_and_uses_exported_metrics(deployment):
    repository = Path(__file__).parents[2]
    rules = deployment.get_client_config_path("prometheus").with_name("alerts.yml").read_text()
    runbook = (repository / "docs/how-to/respond-to-alerts.md").read_text()
    assert re.findall(r"alert: (\w+)", rules) == re.findall(r"\n## (\w+)", runbook)
    metrics_source = (repository / "src/joulefed/coordinator/api/metrics.py").read_text()
    for name in re.findall(r"joulefed_(\w+?)(?:_total|_bucket)?\b", rules):
        assert re.search(rf'"(joulefed_)?{name}"', metrics_source), name


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
def test_prometheus_accepts_the_bundle_and_fires_each_alert(deployment):
    bundle_directory = deployment.get_client_config_path("prometheus").parent
    shutil.copy(Path(__file__).with_name("alert_cases.yml"), bundle_directory)
    subprocess.run(["promtool", "check", "config", bundle_directory / "prometheus.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", bundle_directory / "alert_cases.yml"], check=True)
