"""Several models on one real replica with two partitions, through the commands and a gateway's messages."""

import asyncio
import json

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.errors import InputError
from joulefed.learning.aggregation import Update, build_batch
from joulefed.learning.steps import add_whole_step
from joulefed.modelfile import load_model
from joulefed.protocol import endpoints
from joulefed.protocol.messages import (
    PROTOCOL_VERSION,
    Accepted,
    FetchCatalog,
    FetchModel,
    ModelDeclaration,
    StepRequest,
    WatchRound,
)
from joulefed.protocol.models import Comparison, ModelFault
from joulefed.protocol.operator import NewModel, Parameters
from joulefed.protocol.outcomes import LabelPolicy, RefusalReason, RoundPhase
from joulefed.protocol.settings import MAX_PARAMETER_COUNT, ModelSettings
from joulefed.simulation.world.scenario_files import load_scenario
from tests.support.in_process_cli import run_in_process
from tests.support.live_cluster import create_cluster, declare_gateway, wait_for_phase
from tests.support.messages import build_check_ins
from tests.support.waiting import wait_until

TRAINER = "tests.support.drifting_trainer:DriftingTrainer"
SENSOR_IDS = [f"s{number}" for number in range(12)]
READY = ModelDeclaration(1, LabelPolicy.RANDOMIZED)


class Farm:
    """One gateway whose sensors add a constant to every parameter of their job's model."""

    def __init__(self, cluster, operator, gateway):
        self.cluster = cluster
        self.operator = operator
        self.gateway = gateway

    async def run_command(self, *words):
        output = await asyncio.to_thread(run_in_process, *words, "--config", self.cluster.client_config_path)
        return json.loads(output) if "--json" in words else output

    async def add_model(self, name, *words):
        options = ("--trainer", TRAINER, "--parameter-count", 1024, "--block-size", 128, "--quorum", 2)
        return await self.run_command("model", "add", name, *options, *words)

    async def declare_models(self, *models):
        await declare_gateway(self.gateway, models=models)

    async def fetch_terms(self):
        return await self.gateway.send_request(WatchRound(0, protocol_version=PROTOCOL_VERSION))

    async def prepare_batches(self, *model_ids):
        """Open a round, and return a batch with the quorum of each of `model_ids`."""
        await self.operator.resume(0.0)
        round_id = (await wait_for_phase(self.gateway, RoundPhase.OPEN)).round_id
        terms = (await self.fetch_terms()).get_models()
        layouts = {
            item.model_id: item.layout for item in (await self.gateway.send_request(FetchCatalog(0))).models
        }
        while True:
            reply = await self.gateway.send_request(build_check_ins(SENSOR_IDS, sequence=round_id))
            jobs = {
                key: [job.sensor_id for job in reply.job_terms if job.model_id == key] for key in model_ids
            }
            if min(map(len, jobs.values())) >= 2:
                break
            await asyncio.sleep(0.1)
        batches = []
        for model_id, sensor_ids in jobs.items():
            layout = layouts[model_id]
            delta = np.full((layout.block_count, layout.block_size), (model_id + 1) / 64, np.float32)
            update = Update(np.arange(layout.block_count, dtype=np.uint32), delta, 1.0)
            batch = build_batch(round_id, terms[model_id].version, dict.fromkeys(sensor_ids[:2], update))
            batches.append(replace(batch, model_id=model_id))
        return batches

    async def publish_batches(self, batches):
        for batch in batches:
            assert isinstance(await self.gateway.send_request(batch), Accepted)
        await wait_for_phase(self.gateway, RoundPhase.PUBLISHED)
        return {model.name: model.version for model in (await self.operator.pause()).models}

    async def publish_round(self, *model_ids):
        return await self.publish_batches(await self.prepare_batches(*model_ids))


@pytest.fixture
async def farm(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1, partition_count=2) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            GatewayClient(cluster.issue_gateway_config("farm", "g"), "farm") as gateway,
        ):
            await operator.wait_until_ready(120)
            farm = Farm(cluster, operator, gateway)
            await farm.declare_models()
            await gateway.send_request(build_check_ins(SENSOR_IDS))
            yield farm


async def test_models_publish_in_one_round_and_one_replaces_the_default(farm, tmp_path):
    assert "candidate on farms: 'farm'" in await farm.add_model("new", "--farm", "farm")
    with pytest.raises(InputError, match="no round has trained model 'new'"):
        await farm.run_command("model", "promote", "new")
    assert "new (no: undeclared)" in await farm.run_command("fleet", "gateways")
    await farm.declare_models(replace(READY, fault=ModelFault.MISSING_CHANNEL))
    assert "default, new (no: missing_channel)" in await farm.run_command("fleet", "gateways")
    # The deadline is ten minutes away, so the round has not waited for the model that no gateway can run.
    assert await farm.publish_round(0) == {"default": 1, "new": 0}
    await farm.declare_models(replace(READY, comparison=Comparison(0, 0, 1, 60, 0.4, 0.5)))
    await check_round_of_two_models(farm)
    assert "-0.1 against 'default'" in await farm.run_command("model", "list")

    await farm.run_command("model", "promote", "new")
    await farm.declare_models(replace(READY, fault=ModelFault.JOBS_FAILING))
    with pytest.raises(InputError, match="'farm/g', train 'default' but cannot run 'new'"):
        await farm.run_command("model", "retire", "default")
    await farm.declare_models(READY)
    await farm.run_command("model", "retire", "default")
    assert list((await farm.fetch_terms()).get_models()) == [1]
    for words in (("model", "rollback", 0), ("model", "pin", 0), ("settings", "quorum=3")):
        with pytest.raises(InputError, match=r"'default' is retired\. Model 'new' serves .* --name"):
            await farm.run_command(*words)
    await farm.run_command("settings", "reserve_j=1")
    assert await farm.publish_round(1) == {"default": 2, "new": 2}
    assert "new: serving, version 2, 2 of 2 updates" in await farm.run_command("status")
    summaries = (await farm.run_command("rounds", "--name", "new", "--json"))["rounds"]
    assert [(item["phase"], item["version"]) for item in summaries] == [
        ("published", 2),
        ("published", 1),
        ("abandoned", 0),
    ]
    await farm.run_command("fleet", "export", tmp_path / "fleet")
    scenario = load_scenario(str(tmp_path / "fleet/scenario.toml"))
    assert [(model.name, model.quorum) for model in scenario.added_model] == [("new", 2)]
    assert scenario.round.quorum == 1
    assert (await farm.run_command("rounds")).count(" new ") == 3
    assert "Model 'new': abandoned (too_few_eligible)" in await farm.run_command("rounds", "--round", 1)
    metrics = (await farm.operator.call_endpoint(endpoints.METRICS, Parameters())).decode()
    assert 'joulefed_per_model_version{name="new"} 2.0' in metrics

    assert "Version 3 has" in await farm.run_command("model", "rollback", 0, "--name", "new")
    for version in (0, 2, 3):
        await farm.run_command(
            "model", "export", tmp_path / f"{version}.npz", "--name", "new", "--version", version
        )
    first, trained, restored = (load_model(tmp_path / f"{version}.npz").weights for version in (0, 2, 3))
    np.testing.assert_allclose(trained - first, 2 * 2 / 64, rtol=1e-5)
    assert np.array_equal(restored, first)
    report = await farm.run_command("audit", "--json")
    assert (report["violations"], report["update_count"], report["recomputed_count"]) == ([], 8, 5)


async def check_round_of_two_models(farm):
    gateway = farm.gateway
    first, second = await farm.prepare_batches(0, 1)
    for other_id in (1, 2):
        refusals = (
            await gateway.send_request(replace(second, members=first.members, model_id=other_id))
        ).refusals
        assert {refusal.reason for refusal in refusals} == {RefusalReason.NOT_ASSIGNED}
    base, other_base = [await gateway.send_request(FetchModel(0, base_id=0, model_id=key)) for key in (0, 1)]
    others = (StepRequest(1, other_base.version_id), StepRequest(7, 1))
    held = asyncio.create_task(
        gateway.send_request(FetchModel(1, base_id=base.version_id, hold_s=60, other_models=others))
    )
    assert await farm.publish_batches([first, second]) == {"default": 2, "new": 1}
    assert (await farm.operator.explain_sensor(second.members[0].sensor_id)).model_name == "new"
    (step,) = (await held).other_models
    weights = np.frombuffer(other_base.values, "<f4").reshape(8, 128).copy()
    add_whole_step(weights, step.steps)
    assert np.array_equal(weights, (await farm.operator.fetch_model(name="new"))[1])
    with pytest.raises(RequestRejectedError, match="no model has model_id=7"):
        await gateway.send_request(FetchModel(0, model_id=7))


async def test_backup_keeps_pruned_versions_and_a_restore_renumbers_every_model(farm, tmp_path):
    await farm.add_model("frost", "--label-kind", "frost")
    await farm.declare_models(READY)
    await farm.publish_round(0, 1)
    await write_backup(farm.operator, tmp_path / "backup")
    await farm.operator.roll_back_model(1, name="frost")
    await farm.run_command("model", "prune", "--before", 2, "--name", "frost")
    with pytest.raises(InputError, match="pruned"):
        await farm.operator.fetch_model(1, "frost")
    (name, config), *_ = farm.cluster.replica_configs.items()

    def list_kinds():
        return sorted(path.stem for path in config.data_directory.glob("blobs/0/*/model*"))

    await farm.add_model("deleted")
    await farm.run_command("model", "retire", "deleted")
    await farm.run_command("model", "prune", "--before", 1, "--name", "deleted")
    await wait_until(lambda: list_kinds() == ["model", "model", "model-1"], timeout_s=30)
    await farm.add_model("late")  # No round has recorded it.
    await write_backup(farm.operator, tmp_path / "backup")
    expected = {
        name: (await farm.operator.fetch_model(name=name))[1] for name in ("default", "frost", "late")
    }
    revision = (await farm.fetch_terms()).catalog_revision

    farm.cluster.kill_replica(name)
    config.data_directory.rename(tmp_path / "lost")
    await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
    farm.cluster.start_replica(name)
    await farm.operator.wait_until_ready(120)
    assert (await farm.run_command("audit", "--json"))["violations"] == []
    for name, weights in expected.items():
        version, restored = await farm.operator.fetch_model(name=name)
        assert version >= 10**6 and np.array_equal(restored, weights)
    assert np.array_equal((await farm.operator.fetch_model(1, "frost"))[1], expected["frost"])
    assert (await farm.fetch_terms()).catalog_revision > revision + 1000
    await check_untrained_models_after_restore(farm, version)


async def check_untrained_models_after_restore(farm, restored_version):
    await farm.add_model("later")
    for name in ("late", "later"):
        with pytest.raises(InputError, match=f"no round has trained model '{name}'"):
            await farm.run_command("model", "promote", name)
    entries = (await farm.gateway.send_request(FetchCatalog(0))).models
    versions = {entry.name: entry.untrained_version for entry in entries}
    assert versions == {"default": 0, "frost": 0, "late": restored_version, "later": restored_version}


async def test_bad_models_are_refused_and_the_largest_is_accepted(farm):
    for words, message in (
        (("Frost",), "the name 'Frost' must be a lowercase letter"),
        (("frost", "quorum=3"), "only with --quorum"),
        (("default",), "never reused"),
        (("frost", "--label-kind", "../x"), "--label-kind"),
        (("frost", "--fraction", 0), "positive fraction"),
        (("frost", "deadline_s=5"), "not a setting of one model"),
        (("frost", "min_quorum=3"), "exceeds"),
        (("frost", "hyperparameters.unknown=3"), "hyperparameter_defaults"),
    ):
        with pytest.raises(InputError, match=message):
            await farm.add_model(*words)
    with pytest.raises(InputError, match="no model has name='frost'"):
        await farm.run_command("model", "promote", "frost")
    weights = np.ones(MAX_PARAMETER_COUNT, np.float32)
    largest = ModelSettings(trainer=TRAINER, parameter_count=MAX_PARAMETER_COUNT)
    request = NewModel("large", specification=largest, weights=weights.tobytes(), settings={"quorum": 1})
    for bad_weights in (weights[1:], weights * np.nan):
        with pytest.raises(InputError):
            await farm.operator.add_model(replace(request, weights=bad_weights.tobytes()))
    assert [model.name for model in (await farm.operator.add_model(request)).models] == ["default", "large"]
    assert (await farm.operator.fetch_model(name="large"))[1].sum() == MAX_PARAMETER_COUNT
