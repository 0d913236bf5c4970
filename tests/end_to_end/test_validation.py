"""A model that overshoots its optimum, on a real replica and real gateways."""

import asyncio
import math
import os
import shutil
from contextlib import AsyncExitStack, suppress

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.backup import write_backup
from joulefed.deployment.fleet_checks import check_fleet
from joulefed.deployment.local import LocalCluster
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.forecast.served_model import ServedModel
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.protocol import endpoints
from joulefed.protocol.messages import ModelBlocks
from joulefed.protocol.operator import Parameters, RoundKind
from joulefed.protocol.settings import RoundSettings
from tests.support.drifting_trainer import DRIFTING_MODEL, DriftingTrainer
from tests.support.gateway_farm import START_S, create_readings
from tests.support.guide_shell import REPOSITORY
from tests.support.in_process_cli import run_in_process
from tests.support.waiting import TIMEOUT_S

DAY_COUNT = 40
LABEL = 0.25  # The weight of version 2.
SETTINGS = RoundSettings(
    quorum=1, period_s=0.8, deadline_s=0.8, batch_interval_s=0.01, rest_after_versions=2, precision_bits=32
)


class Farm:
    """A gateway with one MQTT sensor, which adds no noise, and whose forecast has the version's weights."""

    def __init__(self, cluster, farm_id):
        self.config = GatewayConfig(
            **asdict(cluster.issue_gateway_config(farm_id, "gateway")),
            farm_id=farm_id,
            gateway_id="gateway",
            data_directory=cluster.directory / farm_id,
            model=DRIFTING_MODEL,
            listen_port=0,
            job_cpu_s=0.01,
            label_epsilon=math.inf,
            update_signal_ratio=math.inf,
            forecast_fine_tuning=False,
        )
        self.copy_count = 0  # Of the fetch replies with whole blocks.
        self.shown_versions = []
        blocks = np.arange(4, dtype="<u4").tobytes()
        with FarmStore(self.config.data_directory) as store:
            store.add_sensors(
                [SensorRecord(sensor_id="s", plot_id="plot", blocks=blocks, master_secret=b"", is_mqtt=True)]
            )
        with ReadingsStore(self.config.data_directory, DriftingTrainer.channel_names, 2**24) as store:
            store.import_readings({"s": create_readings(24 * (DAY_COUNT + 2))})

    def import_labels(self, first_day, day_count, value=LABEL):
        with FarmStore(self.config.data_directory) as store:
            hours = range(24 * first_day, 24 * (first_day + day_count), 2)
            store.add_observations(("plot", START_S + 3600 * (hour + 2), value) for hour in hours)

    async def start_gateway(self, stack):
        self._client = await stack.enter_async_context(GatewayClient(self.config, self.config.farm_id))
        gateway = Gateway(self.config, self)
        self._served = ServedModel(self.config, gateway)
        task = asyncio.create_task(gateway.run())

        async def stop_gateway():
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task

        stack.push_async_callback(stop_gateway)

    async def send_request(self, request):
        reply = await self._client.send_request(request)
        self.copy_count += isinstance(reply, ModelBlocks) and bool(reply.values or reply.packed_values)
        return reply

    async def wait_for_forecast(self, version):
        """Return the weight of the forecast's model, once that is `version`."""
        async with asyncio.timeout(TIMEOUT_S):
            while version not in self.shown_versions[-1:]:
                await asyncio.sleep(0.02)
                if fitted := await self._served.refresh_model():
                    self.shown_versions.append(fitted.model.version)
        assert self.shown_versions == sorted(self.shown_versions)
        return pytest.approx(float((await self._served.refresh_model()).model.values[0, 0]), abs=0.03)


class Deployment:
    def __init__(self, cluster, operator, stack):
        self.cluster = cluster
        self.operator = operator
        self.stack = stack

    async def run_command(self, *arguments):
        return await asyncio.to_thread(
            run_in_process, *arguments, "--config", self.cluster.client_config_path
        )

    async def wait_for_status(self, predicate):
        async with asyncio.timeout(TIMEOUT_S):
            while not predicate(status := await self.operator.get_status(include_replicas=False)):
                await asyncio.sleep(0.05)
        return status

    async def pause_after_version(self, min_version):
        await self.wait_for_status(lambda status: status.model_version >= min_version)
        await self.operator.pause()
        return (await self.wait_for_status(lambda status: status.phase.has_ended)).model_version

    async def wait_for_rest(self, after_version=0):
        status = await self.wait_for_status(
            lambda item: item.training.is_resting and item.model_version > after_version
        )
        assert status.training.best_version == status.model_version
        return status.model_version


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY), prepend=os.pathsep)
    with LocalCluster(tmp_path, SETTINGS, model=DRIFTING_MODEL, replica_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator, AsyncExitStack() as stack:
            await operator.wait_until_ready()
            yield Deployment(cluster, operator, stack)


async def test_model_rests_on_its_best_weights_until_new_labels_arrive(deployment):
    farm = Farm(deployment.cluster, "farm")
    farm.import_labels(0, DAY_COUNT)
    await farm.start_gateway(deployment.stack)
    version = await deployment.wait_for_rest()
    assert await farm.wait_for_forecast(version) == LABEL
    status = await deployment.run_command("status")
    assert "resting until new labels" in status and f"version {version}, the best validated" in status
    rounds = await deployment.operator.list_rounds(100)
    assert (rounds[0].kind, rounds[0].source_version) == (RoundKind.REVERT, 2)
    scores = {item.version: item.validation for item in rounds if item.validation}
    assert scores[2].loss < scores[3].loss < scores[4].loss
    assert scores[2].metrics == {"mean_risk": pytest.approx(LABEL, abs=0.03)}
    assert "mean_risk" in await deployment.run_command("rounds")
    metrics = await deployment.operator.call_endpoint(endpoints.METRICS, Parameters())
    assert b"joulefed_model_resting 1.0" in metrics and b'trainer_metric{name="mean_risk"}' in metrics

    farm.import_labels(0, DAY_COUNT + 1, 0.5)
    version = await deployment.wait_for_rest(version)
    assert await farm.wait_for_forecast(version) == 0.5
    assert (await audit_cluster(deployment.cluster.client_config)).violations == []


async def test_forced_rounds_keep_forecasts_on_the_best_or_the_pinned_version(deployment):
    await deployment.run_command("settings", "force_rounds=true")
    farm = Farm(deployment.cluster, "farm")
    farm.import_labels(0, DAY_COUNT)
    await farm.start_gateway(deployment.stack)
    await deployment.wait_for_status(
        lambda status: status.training.scores[-1:] and status.training.scores[-1].version >= 5
    )
    new_farm = Farm(deployment.cluster, "new")
    await new_farm.start_gateway(deployment.stack)
    assert await new_farm.wait_for_forecast(2) == LABEL
    with pytest.raises(InputError, match="which forecasts use"):
        await deployment.operator.prune_models(3)

    await deployment.run_command("model", "pin", 1)
    status = await deployment.wait_for_status(lambda status: len(status.training.kept_versions) == 2)
    assert await farm.wait_for_forecast(status.training.pinned_version) == LABEL / 2
    await deployment.run_command("model", "unpin")
    assert await farm.wait_for_forecast(status.training.best_version) == LABEL


async def test_pilot_trains_unvalidated_with_its_hyperparameters_and_follows_a_rollback(deployment):
    with pytest.raises(InputError, match="which has step"):
        await deployment.run_command("settings", "hyperparameters.stp=1")
    await deployment.operator.pause()
    await deployment.wait_for_status(lambda status: status.phase.has_ended)
    await deployment.run_command("settings", "hyperparameters.step=0.5")
    farm = Farm(deployment.cluster, "farm")
    farm.import_labels(0, 4)
    await farm.start_gateway(deployment.stack)
    await deployment.operator.resume()
    version = await deployment.pause_after_version(3)
    assert await farm.wait_for_forecast(version) == 0.5 * version
    assert "unvalidated" in await deployment.run_command("status")
    round_id = next(item.round_id for item in await deployment.operator.list_rounds() if item.publish_delay_s)
    assert 64 * (await deployment.operator.fetch_model())[1][0, 1] == pytest.approx(round_id, abs=0.01)

    copy_count = farm.copy_count
    await deployment.run_command("model", "rollback", version - 2)
    assert await farm.wait_for_forecast(version + 1) == 0.5 * (version - 2)
    assert farm.copy_count == copy_count


async def test_version_has_the_configured_noise_and_doctor_reports_the_weak_signal(deployment):
    await deployment.run_command("settings", "noise_std=0.001", "quorum=2")
    for farm_id in ("north", "south"):
        farm = Farm(deployment.cluster, farm_id)
        farm.config = replace(farm.config, update_signal_ratio=DEFAULT_SIGNAL_RATIO)
        farm.import_labels(0, DAY_COUNT)
        await farm.start_gateway(deployment.stack)
    await deployment.wait_for_status(lambda status: status.model_version >= 2)
    _, values = await deployment.operator.fetch_model(2)
    assert 0.0003 < values.ravel()[2:].std() < 0.004  # No job changes these values.
    findings = await check_fleet(deployment.operator, deployment.cluster.client_config_path)
    assert "hardly learn" in str(findings)
    assert (await audit_cluster(deployment.cluster.client_config)).violations == []


async def test_pruned_version_does_not_become_the_best(deployment):
    farm = Farm(deployment.cluster, "farm")
    farm.import_labels(0, 4)  # Too few days to hold any out.
    await farm.start_gateway(deployment.stack)
    version = await deployment.pause_after_version(5)
    await deployment.operator.prune_models(version)
    farm.import_labels(0, DAY_COUNT)
    status = await deployment.wait_for_status(lambda status: status.training.scores)
    assert status.training.best_version == version
    await deployment.operator.resume()
    await deployment.wait_for_rest()


async def test_version_that_a_restore_has_lost_does_not_become_the_best(deployment):
    cluster = deployment.cluster
    (name,) = cluster.replica_configs
    backup_directory = cluster.directory / "backup"
    await write_backup(deployment.operator, backup_directory)
    farm = Farm(cluster, "farm")
    farm.import_labels(0, DAY_COUNT)
    await farm.start_gateway(deployment.stack)
    lost_version = await deployment.wait_for_rest()
    await farm.wait_for_forecast(lost_version)

    await asyncio.to_thread(cluster.kill_replica, name)
    shutil.rmtree(cluster.replica_configs[name].data_directory)
    arguments = ("cluster", "restore", backup_directory, "--config", cluster.get_config_path(name))
    await asyncio.to_thread(run_in_process, *arguments)
    cluster.start()
    await deployment.operator.wait_until_ready()
    await revoke_serials(cluster.authority, cluster.client_config, ())
    await deployment.operator.resume()
    status = await deployment.wait_for_status(lambda status: status.training.scores)
    assert status.training.best_version > lost_version
    await farm.wait_for_forecast(await deployment.wait_for_rest(lost_version))
    assert "worker_exited" not in cluster.get_log_path(name).read_text()
