"""The files and messages that the `record_release_*.py` scripts recorded. Never record a release again."""

import asyncio
import json
import shutil
import sqlite3
import time
from contextlib import asynccontextmanager, closing
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import asdict

from joulefed.archive.export import export_fleet
from joulefed.archive.reader import explain_round, explain_sensor_in_round
from joulefed.audit.auditor import audit_cluster
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, ReplicaConfig, load_config
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.backup import read_manifest, restore_replica, write_backup
from joulefed.deployment.specification import ClusterSpecification
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.forecast.guard import load_versions
from joulefed.gateway.jobs.job_labels import JobLabels
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.gateway.store.outbox import Outbox
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.loading import load_trainer
from joulefed.learning.aggregation import build_batch
from joulefed.learning.block_sums import round_batch
from joulefed.learning.labels import LabelKey
from joulefed.learning.tensors import get_table
from joulefed.learning.wetness import CHANNEL_NAMES
from joulefed.protocol import messages, sensor_messages
from joulefed.protocol.codec import compute_batch_digest, encode_message
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.streams import decode_notice
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.file_hardware import FileHardware
from tests.support.live_cluster import create_cluster, declare_gateway, wait_for_phase

FIXTURES = Path(__file__).parent
PARTITION_COUNTS = {"0.1.0": 1, "0.2.0": 2, "0.3.0": 2, "0.4.0": 2}
ENCODED = {
    release: json.loads((FIXTURES / f"release-{release}/messages.json").read_text())
    for release in PARTITION_COUNTS
}
FIRST_BLOCK_BY_VERSION = [0.0, 0.25, 0.375, 0.25]
GATEWAY_CONFIG = "kits/cluster/gateways/hillside/shed/gateway.toml"
since_0_2_0 = pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])


@pytest.fixture(params=PARTITION_COUNTS)
def release(request):
    return request.param


@pytest.fixture
def release_directory(tmp_path, release):
    return shutil.copytree(FIXTURES / f"release-{release}", tmp_path / "release")


def load_message(name, release="0.2.0"):
    data = bytes.fromhex(ENCODED[release]["backhaul"][name])
    return msgspec.msgpack.decode(data, type=messages.Request | messages.Reply)


def convert_to_json(value):
    return json.loads(msgspec.json.encode(value))


def select_recorded_keys(value, recorded):
    """Return `value` without the keys that later releases added. Raise KeyError if one has been removed."""
    if isinstance(recorded, dict):
        return {key: select_recorded_keys(value[key], item) for key, item in recorded.items()}
    if isinstance(recorded, list) and len(value) == len(recorded):
        return list(map(select_recorded_keys, value, recorded))
    return value


@pytest.mark.parametrize(
    ("release", "name"),
    [(release, name) for release in ("0.2.0", "0.3.0", "0.4.0") for name in ENCODED[release]["backhaul"]],
)
def test_backhaul_message_keeps_its_encoding(release, name):
    assert encode_message(load_message(name, release)).hex() == ENCODED[release]["backhaul"][name]


@since_0_2_0
def test_owner_notice_keeps_its_leading_fields(release):
    recorded = bytes.fromhex(ENCODED[release]["notice"])
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(decode_notice(recorded)))
    recorded_fields = msgspec.msgpack.decode(recorded)
    assert fields[: len(recorded_fields)] == recorded_fields


@pytest.mark.parametrize(
    ("release", "name"), [(release, name) for release in ENCODED for name in ENCODED[release]["sensor"]]
)
def test_sensor_message_keeps_its_encoding(release, name):
    payload = bytes.fromhex(ENCODED[release]["sensor"][name])
    message = sensor_messages.decode_payload(payload, getattr(sensor_messages, name))
    assert sensor_messages.encode_payload(message) == payload


@pytest.mark.parametrize(
    "path",
    [
        "0.1.0/kits/cluster",
        "0.2.0/kits/cluster",
        "0.2.0/kits/three",
        "0.3.0/kits/cluster",
        "0.3.0/kits/three",
        "0.4.0/kits/cluster",
        "0.4.0/kits/three",
    ],
)
def test_cluster_configuration_files_load(tmp_path, path):
    directory = shutil.copytree(FIXTURES / f"release-{path}", tmp_path / "cluster")
    assert load_config(directory / "cluster.toml", ClusterSpecification).round.quorum == 2
    assert load_config(directory / "replicas/replica-1/replica.toml", ReplicaConfig).round.quorum == 2
    assert load_config(directory / "clients/operator/client.toml", ClientConfig).replicas[0].port == 7400


def test_gateway_files_open_whole(release, release_directory):
    config = load_config(release_directory / GATEWAY_CONFIG, GatewayConfig)
    directory = config.data_directory
    with closing(sqlite3.connect(directory / "outbox.sqlite")) as connection:
        (release_digest,) = connection.execute("SELECT digest FROM batches").fetchone()
    with closing(Outbox(directory)) as outbox:
        (sealed,) = outbox.load_batches()
        assert outbox.load_jobs()["s1"].state is sensor_messages.JobState.SAVED
        updates = {stored.sensor_id: stored.unpack_update() for stored in outbox.read_updates()}
    assert len(updates) == {"0.1.0": 1}.get(release, 2)
    batch = build_batch(4, 3, {"s1": updates["s1"]})
    assert (
        round_batch(batch, get_table(config.model.layout), {"0.1.0": 32}.get(release, 4), 10.0)
        == sealed.batch
    )
    assert sealed.digest == compute_batch_digest(sealed.batch) == release_digest
    with FarmStore(directory) as store:
        sensor_ids = {"0.1.0": ["s1"]}.get(release, ["a84041000000000b", "cell", "s1"])
        assert {item.sensor_id: item.plot_id for item in store.list_sensors()} == dict.fromkeys(
            sensor_ids, "creek"
        )
        history = {"0.1.0": []}.get(release, 15 * [1.0, 0.0])
        assert store.read_observations("creek").values.tolist() == [*history, 1.0]
    model = load_cached_model(directory, config.model)
    assert (model.version, model.blocks.tolist()) == (3, [0, 1]) and (model.values == 0.25).all()
    with ReadingsStore(directory, CHANNEL_NAMES, config.readings_quota_bytes) as readings:
        assert readings.read_range("s1").values.tolist() == [[18.0, 91.0], [17.0, 95.0]]


@since_0_2_0
def test_gateway_keeps_its_labels_scores_devices_and_served_version(release_directory):
    config = load_config(release_directory / GATEWAY_CONFIG, GatewayConfig)
    with FarmStore(config.data_directory) as store:
        farm = JobLabels(config, load_trainer(config.model), lambda *_: None).load_farm(store)
        assert store.scores.record_new_labels(farm.observations) == []
        assert store.scores.sum_losses().week == messages.LossSums(31, 15.5, 7.75, 23.25)
    # A second draw would weaken the deniability of each scouting result.
    expected_labels = json.loads((release_directory / "kits/labels.json").read_text())
    assert farm.observations["creek"].values.tolist() == expected_labels
    assert farm.key_state.is_accepted
    assert farm.key_state.key == load_config(release_directory / "kits/label-key.toml", LabelKey)
    logger, cell, _ = farm.sensors
    assert logger.is_mqtt and config.mqtt is not None
    assert (cell.energy.battery_capacity_j, cell.energy.service_life_days) == (30000, 1825)
    assert sorted(model.version for model in load_versions(config.data_directory, config.model)) == [1, 2]


def test_sensor_files_open_whole(release_directory):
    config = load_config(release_directory / "kits/sensors/hillside/s1.toml", FileSensorConfig)
    state = FileHardware(config, load_trainer(config.model)).load_state()
    assert (state.boot_count, state.started_round_id, state.key_generations) == (2**30, 4, {"shed": 1})


@asynccontextmanager
async def start_replica(release, directory, fill_data_directory):
    """Yield a running replica and its operator, once it has shown every recorded round and version."""
    options = {"replica_count": 1, "partition_count": PARTITION_COUNTS[release]}
    with create_cluster(directory / "cluster", **options) as cluster:
        config = cluster.replica_configs["replica-1"]
        shutil.rmtree(config.data_directory)
        await asyncio.to_thread(fill_data_directory, config)
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            if (await operator.wait_until_ready()).awaits_revocations:
                await revoke_serials(cluster.authority, cluster.client_config, [])
            expected_rounds = json.loads((directory / "rounds.json").read_text())
            rounds = convert_to_json(await operator.list_rounds())[-len(expected_rounds) :]
            assert select_recorded_keys(rounds, expected_rounds) == expected_rounds
            for version, value in enumerate(FIRST_BLOCK_BY_VERSION):
                np.testing.assert_array_equal((await operator.fetch_model(version))[1][0], value)
            yield cluster, operator


def reset_round_age(metadata_path):
    """Make it seem that the replica has just stopped, so that the open round's deadline has not passed."""
    with closing(sqlite3.connect(metadata_path)) as connection, connection:
        (value,) = connection.execute("SELECT value FROM entries WHERE key = 'round'").fetchone()
        value = msgspec.msgpack.encode(msgspec.msgpack.decode(value) | {"written_unix_s": time.time()})
        connection.execute("UPDATE entries SET value = ? WHERE key = 'round'", (value,))


def start_crashed_replica(release, directory):
    reset_round_age(directory / "replica/metadata.sqlite")
    return start_replica(
        release, directory, lambda config: (directory / "replica").rename(config.data_directory)
    )


async def check_recorded_requests(gateway, release):
    """An upgraded gateway gets replies of the recorded types, and the jobs that `release` assigned."""
    with pytest.raises(RequestRejectedError, match="upgrade the gateway"):
        await gateway.send_request(load_message("Connect"))
    fields = asdict(load_message("Declare"))
    declared = await declare_gateway(gateway, connect=load_message("Connect", "0.4.0"), **fields)
    assert declared.label_key_id == load_message("Declared").label_key_id
    status = (await gateway.send_request(load_message("WatchRound"))).status
    assert (status.round_id, status.phase, status.version) == (4, RoundPhase.OPEN, 3)
    assert (await gateway.send_request(load_message("FetchModel"))).values == load_message(
        "ModelBlocks"
    ).values
    decisions = (await gateway.send_request(load_message("CheckIns", release))).decisions
    for decision, recorded in zip(decisions, load_message("Decisions", release).decisions, strict=True):
        assert (decision.mode, decision.estimated_j) == (recorded.mode, recorded.estimated_j)


async def check_plot_blocks_are_removed(operator):
    while (await operator.list_rounds(1))[0].kind != "cleanup":
        await asyncio.sleep(0.02)
    (_, old), (_, cleaned) = await operator.fetch_model(4), await operator.fetch_model(5)
    assert (cleaned[0] == old[0]).all() and old[1:].any() and not cleaned[1:].any()


async def test_replica_finishes_the_round_that_the_release_opened(release, release_directory):
    async with (
        start_crashed_replica(release, release_directory) as (cluster, operator),
        GatewayClient(cluster.issue_gateway_config("farm", "g"), "farm") as gateway,
    ):
        await check_recorded_requests(gateway, release)
        for prefix in {"0.1.0": ("published", "saved")}.get(release, ("published", "rounded", "saved")):
            batch = load_message(f"{prefix}_batch", release)
            receipt = load_message(f"{prefix}_reply", release).receipt
            assert {refusal.receipt for refusal in (await gateway.send_request(batch)).refusals} == {receipt}
            assert receipt.batch_digest == compute_batch_digest(batch)

        reply = await gateway.send_request(load_message("unsent_batch", release))
        assert isinstance(reply, messages.Accepted)
        await wait_for_phase(gateway, RoundPhase.PUBLISHED)
        np.testing.assert_allclose((await operator.fetch_model(4))[1][0], 0.5, rtol=1e-6)
        if release == "0.1.0":
            await check_plot_blocks_are_removed(operator)
        report = await audit_cluster(cluster.client_config)
        assert (report.update_count, report.violations) == (6, [])
        assert (await write_backup(operator, release_directory / "backup")).round.version >= 4


@since_0_2_0
async def test_operator_api_keeps_its_keys_and_shows_the_recorded_budgets(release, release_directory):
    recorded = json.loads((release_directory / "operator.json").read_text())
    async with start_crashed_replica(release, release_directory) as (_, operator):
        names = [(sensor["sensor_id"], sensor["farm_id"]) for sensor in recorded["sensors"]]
        results = {
            "status": await operator.get_status(),
            "fleet": await operator.get_fleet(),
            "sensors": [await operator.explain_sensor(*name) for name in names],
        }
    results = select_recorded_keys(convert_to_json(results), recorded)
    times = dict.fromkeys(("elapsed_s", "next_round_after_s", "warning", "silent_s", "last_contact_s"))
    assert results["status"] | times == recorded["status"] | times
    for farm, expected in zip(results["fleet"]["farms"], recorded["fleet"]["farms"], strict=True):
        gateways, expected_gateways = farm.pop("gateways"), expected.pop("gateways")
        assert farm | times == expected | times
        for item, expected_item in zip(gateways, expected_gateways, strict=True):
            is_outdated = expected_item.get("protocol_version", 2) < 3
            assert item | times == expected_item | times | {"is_outdated": is_outdated}
    for sensor, expected in zip(results["sensors"], recorded["sensors"], strict=True):
        for key in ("reported_j", "budget_j", "local_j", "cost_scale", "has_saved_update"):
            # The idle drain of a minute is 0.018 J, and the charge of the lost job over 1 J.
            assert sensor[key] == pytest.approx(expected[key], abs=0.02), (sensor["sensor_id"], key)


@pytest.mark.parametrize(
    ("release", "source"),
    [
        *((release, "backup") for release in PARTITION_COUNTS),
        ("0.2.0", "restored-replica"),
        ("0.3.0", "restored-replica"),
        ("0.4.0", "restored-replica"),
    ],
)
async def test_backup_of_the_release_is_restored(release, source, release_directory):
    def fill_data_directory(config):
        if source == "backup":
            restore_replica(config, release_directory / source)
        else:
            (release_directory / source).rename(config.data_directory)

    async with start_replica(release, release_directory, fill_data_directory) as (_, operator):
        version, weights = await operator.fetch_model()
        assert version > 3 and (weights[0] == 0.25).all()
        assert (await write_backup(operator, release_directory / "backup")).control.revoked_serials == {"abc"}
        if release != "0.1.0":
            assert (await operator.get_status()).quarantined_farm_ids == ("ridge",)
            assert read_manifest(release_directory / "backup").label_key_ids == {"ridge": 22}


async def test_every_round_is_explained_with_its_counts_or_refused(release, release_directory):
    async with (
        start_crashed_replica(release, release_directory) as (cluster, operator),
        GatewayClient(cluster.issue_gateway_config("farm", "g"), "farm") as gateway,
    ):
        await check_recorded_requests(gateway, release)
        await gateway.send_request(batch := load_message("unsent_batch", release))
        await wait_for_phase(gateway, RoundPhase.PUBLISHED)
        for round_id in (1, 2, 4):
            if round_id < 4 and release in ("0.1.0", "0.2.0"):
                with pytest.raises(InputError, match="upgrade"):
                    await explain_round(operator, round_id)
                continue
            explanation = await explain_round(operator, round_id)
            assert sum(farm.update_count for farm in explanation.farms) == explanation.round.update_count
        assert (
            await explain_sensor_in_round(operator, 4, batch.members[0].sensor_id, "farm")
        ).has_saved_update
        export = await export_fleet(operator, release_directory / "export")
        measured_count = export.gateway_count - export.unmeasured_backhaul_count
        assert (export.round_id, measured_count) == (4, {"0.4.0": 1}.get(release, 0))


@since_0_2_0
def test_replicas_of_the_release_refuse_the_connect_of_a_current_gateway(release):
    """Only that refusal tells the gateway's operator to upgrade the replicas."""
    assert load_message("Connect", release).protocol_version < messages.PROTOCOL_VERSION
