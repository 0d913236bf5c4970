import pytest

from joulefed.supervisor.etcd.command import build_environment


@pytest.mark.parametrize(
    "name", ["HTTPS_PROXY", "https_proxy", "http_proxy", "ALL_PROXY", "ETCD_FORCE_NEW_CLUSTER"]
)
def test_member_does_not_inherit_a_variable_that_configures_it(cluster, monkeypatch, name):
    monkeypatch.setenv(name, "value")
    environment = build_environment(cluster.replica_configs["replica-1"])
    assert name not in environment
    assert "PATH" in environment
