"""The HTTP API and the operator's commands, on one real replica with two partitions."""

import asyncio
import json

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from joulefed.client.operator import OperatorClient
from joulefed.errors import InputError
from joulefed.modelfile import load_model
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.messages import FetchModel, Retry
from joulefed.runtime.http import create_session, send_http_request
from joulefed.tls import create_client_context
from tests.support.in_process_cli import run_in_process
from tests.support.live_cluster import SENSOR_IDS, connect_gateway, create_cluster, publish_round
from tests.support.messages import build_check_ins


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    async def publish_first_round():
        async with OperatorClient(local_cluster.client_config) as operator:
            await operator.wait_until_ready(120)
            async with await connect_gateway(local_cluster) as gateway:
                await publish_round(operator, gateway)

    with create_cluster(
        tmp_path_factory.mktemp("cluster"), replica_count=1, partition_count=2
    ) as local_cluster:
        local_cluster.start()
        asyncio.run(publish_first_round())
        yield local_cluster


def run_command(cluster, *words):
    output = run_in_process(*words, "--config", cluster.client_config_path)
    return json.loads(output) if "--json" in words else output


async def send_raw_request(config, path, body=None, partition=0):
    async with create_session(create_client_context(config.tls)) as session:
        return await send_http_request(
            session, config.replicas[0].get_worker_url(partition) + path, 60.0, body
        )


def test_status_rounds_and_explain_describe_the_published_round(cluster):
    status = run_command(cluster, "status", "--json")
    assert (status["leader"], status["replicas"][0]["partitions"]) == ("replica-1", [0, 1])
    assert "4 sensors, 1 gateway\n" in run_command(cluster, "status")
    summaries = run_command(cluster, "rounds", "--before", 2, "--json")["rounds"]
    assert [(item["version"], item["update_count"]) for item in summaries] == [(1, 2), (0, 0)]
    assert "published" in run_command(cluster, "rounds")
    explanation = run_command(cluster, "explain", "s0", "--json")
    assert explanation["offload_j"] < explanation["local_j"] < explanation["budget_j"] <= 15.0
    explanations = [run_command(cluster, "explain", name, "--json") for name in SENSOR_IDS]
    assert sum(item["has_saved_update"] for item in explanations) == 2


def test_rollback_republishes_old_weights_and_prune_deletes_older_versions(cluster, tmp_path):
    assert run_command(cluster, "pause", "--json")["is_paused"]
    assert run_command(cluster, "model", "rollback", 0, "--json")["model_version"] == 2
    retry = json.dumps({"version": 0, "newest_version": 1}).encode()
    _, content = asyncio.run(send_raw_request(cluster.client_config, "/v1/model/rollback", retry))
    assert json.loads(content)["model_version"] == 2
    assert not run_command(cluster, "resume", "--json")["is_paused"]
    for version in range(3):
        run_command(cluster, "model", "export", tmp_path / f"{version}.npz", "--version", version)
    initial, trained, restored = (load_model(tmp_path / f"{version}.npz").weights for version in range(3))
    assert np.array_equal(restored, initial)
    assert not np.array_equal(trained, initial)
    assert run_command(cluster, "audit") == "2 rounds, 2 updates, 0 violations\n"

    run_command(cluster, "model", "prune", "--before", 2)
    with pytest.raises(InputError, match="version=1 has been pruned"):
        run_command(cluster, "model", "rollback", 1)


def test_settings_change_is_stored(cluster):
    run_command(cluster, "settings", "reserve_j=2.5")
    assert run_command(cluster, "settings", "--json")["reserve_j"] == 2.5


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        (["settings", "qorum=3"], "qorum"),
        (["settings", "deadline_s=1000"], "deadline_s=1000 exceeds"),
        (["settings", "reserve_j=nan"], "reserve_j"),
        (["settings", "policy=greedy"], "for the simulator"),
        (["explain", "unknown"], "has never checked in"),
        (["explain", "s0", "--farm", "other"], "no record of sensor 's0' of farm 'other'.*since a restore"),
        (["model", "rollback", 99], "version=99 does not exist"),
    ],
)
def test_bad_input_names_its_cause(cluster, words, expected):
    with pytest.raises(InputError, match=expected):
        run_command(cluster, *words)


BAD_BODIES = {
    "empty": (b"", "malformed"),
    "nested": (b"\x81\xa1x" + b"\x91" * 200_000, "malformed"),
    "readings": (encode_message({"type": "FetchModel", "min_version": 0, "readings": b"1"}), "malformed"),
    "nan": (encode_message(build_check_ins("a", energy_j=float("nan"))), "malformed"),
    "blocks": (encode_message(FetchModel(0, b"\xff" * 4)), "malformed"),
    "large": (bytes(2**20), "malformed"),
    "oversized": (bytes(9 * 2**20), "too_large"),
}


@pytest.mark.parametrize("name", BAD_BODIES)
async def test_bad_gateway_request_is_rejected(cluster, name):
    body, expected = BAD_BODIES[name]
    _, content = await send_raw_request(cluster.issue_gateway_config("farm", name), "/v1/gateway", body)
    assert decode_reply(content).code == expected


async def test_no_version_below_the_clients_is_served(cluster):
    config = cluster.issue_gateway_config("farm", "ahead")
    _, content = await send_raw_request(config, "/v1/gateway", encode_message(FetchModel(50)))
    assert isinstance(decode_reply(content), Retry)


async def test_metrics_and_openapi_are_served(cluster):
    _, content = await send_raw_request(cluster.client_config, "/metrics")
    families = {family.name: family for family in text_string_to_metric_families(content.decode())}
    assert families["joulefed_sensors"].samples[0].value == 4
    _, content = await send_raw_request(cluster.client_config, "/openapi.json")
    parameters = json.loads(content)["paths"]["/v1/rounds"]["get"]["parameters"]
    assert [parameter["name"] for parameter in parameters] == ["limit", "before_round_id", "name"]


async def test_rollback_stores_no_version_outside_partition_0(cluster):
    async with OperatorClient(cluster.client_config) as operator:
        version = (await operator.get_status(False)).model_version
    body = json.dumps({"version": version, "newest_version": version}).encode()
    status, content = await send_raw_request(cluster.client_config, "/v1/model/rollback", body, partition=1)
    assert status == 400 and b"partition 0" in content


async def test_rollback_and_growth_succeed_when_rounds_leave_no_gap(tmp_path):
    with create_cluster(tmp_path, replica_count=1, partition_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            await operator.update_settings({"period_s": 0.02, "deadline_s": 0.02})
            await operator.resume(0.0)
            assert (await operator.roll_back_model(0)).model_version == 1
            assert (await operator.grow_partitions(2)).partition_count == 2
