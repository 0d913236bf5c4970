"""A custom trainer on one replica and real gateway daemons, each with ten plots. Requires PyTorch.

It reads every gateway's forecast in every period, and prints the test loss of the versions that they showed.
It also fine-tunes each version again as its gateway did, and prints the test loss of those weights on that
gateway's farm, and how far their risks are from those that the gateway showed.
"""

import argparse
import asyncio
import json
import os
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.client.versions import CachedModel
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.forecast.evidence import collect_evidence, fit_model
from joulefed.gateway.forecast.fine_tuning import FineTuner
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import ModelSlice, Values
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.protocol.settings import ModelSettings, RoundSettings
from load.daemons import build_gateway_config, run_gateway
from quality.federation import EXAMPLE_DIRECTORY, create_trainer
from quality.synthetic_farms import HISTORY_DAY_COUNT, TEST_DAYS, Farm, generate_farms


class ShownForecast(NamedTuple):
    version: int
    risks: dict[str, float | None]  # By plot id.


def import_farm(config: GatewayConfig, farm: Farm) -> None:
    blocks = np.arange(config.model.layout.block_count, dtype="<u4").tobytes()
    with FarmStore(config.data_directory) as store:
        store.add_sensors(
            SensorRecord(
                sensor_id=plot.plot_id, plot_id=plot.plot_id, blocks=blocks, master_secret=b"", is_mqtt=True
            )
            for plot in farm.plots
        )
        store.add_observations(
            (plot.plot_id, *row)
            for plot in farm.plots
            for row in list(zip(*plot.true_labels, strict=True))[:HISTORY_DAY_COUNT]
        )
    channel_names = load_trainer(config.model).channel_names
    with ReadingsStore(config.data_directory, channel_names, config.readings_quota_bytes) as store:
        store.import_readings({plot.plot_id: plot.readings for plot in farm.plots})


def compute_test_loss(model: ModelSettings, weights: Values, farms: list[Farm], test_days: slice) -> float:
    """Return the expected log loss on true labels."""
    trainer = load_trainer(model)
    model_slice = ModelSlice(np.arange(len(weights), dtype=np.uint32), weights.copy())
    plots = [plot for farm in farms for plot in farm.plots]
    risks = np.concatenate([plot.risks[test_days] for plot in plots])
    predictions = np.concatenate(
        [trainer.predict_values(model_slice, plot.readings, plot.labels.times_s[test_days]) for plot in plots]
    ).clip(1e-7, 1 - 1e-7)
    return float(-np.mean(risks * np.log(predictions) + (1 - risks) * np.log1p(-predictions)))


def fine_tune_version(config: GatewayConfig, version: int, weights: Values) -> Values:
    """Return the weights of the gateway's forecast, from its stores."""
    trainer = load_trainer(config.model)
    directory = config.data_directory
    with (
        FarmStore(directory) as store,
        ReadingsStore(directory, trainer.channel_names, config.readings_quota_bytes) as readings,
    ):
        evidence = collect_evidence(trainer, store.list_sensors(), store, readings, {})
    model = CachedModel(version, np.arange(len(weights), dtype=np.uint32), weights)
    fitted = fit_model(trainer, model, evidence)
    return FineTuner(config, config.default_model).fine_tune_fit(trainer, fitted, evidence).model.values


def score_forecasts(
    config: GatewayConfig,
    farm: Farm,
    forecasts: list[ShownForecast],
    versions: dict[int, Values],
    test_days: slice,
) -> tuple[list[float], float]:
    """Return the test loss of each of one farm's `forecasts`, and the largest error of a recomputed risk."""
    trainer = load_trainer(config.model)
    losses = {}
    errors = [0.0]
    for version, risks in {item.version: item.risks for item in forecasts}.items():
        weights = fine_tune_version(config, version, versions[version])
        losses[version] = compute_test_loss(config.model, weights, [farm], test_days)
        model_slice = ModelSlice(np.arange(len(weights), dtype=np.uint32), weights)
        for plot in farm.plots:
            if (risk := risks.get(plot.plot_id)) is not None:
                (expected,) = trainer.predict_values(model_slice, plot.readings, plot.readings.times_s[-1:])
                errors.append(abs(risk - float(expected)))
    return [losses[item.version] for item in forecasts], max(errors)


async def read_forecasts(session: aiohttp.ClientSession, ports: list[int]) -> list[ShownForecast]:
    async def read_forecast(port: int) -> ShownForecast:
        async with session.get(f"http://127.0.0.1:{port}/forecast.json") as response:
            forecast = await response.json()
        risks = {plot["plot_id"]: plot["risk"] for plot in forecast["plots"]}
        return ShownForecast(forecast["model_version"] or 0, risks)

    return await asyncio.gather(*map(read_forecast, ports))


async def run_fleet(
    options: argparse.Namespace, model: ModelSettings, farms: list[Farm], test_days: slice
) -> None:
    period_s = options.period_s
    settings = RoundSettings(
        quorum=options.quorum, period_s=period_s, deadline_s=period_s, force_rounds=options.force_rounds
    )
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(
            LocalCluster(directory, settings, model=model, replica_count=1, start_paused=True)
        )
        cluster.start()
        ports = [stack.enter_context(reserve_ports("127.0.0.1")) for _ in farms]
        configs = []
        for farm, port in zip(farms, ports, strict=True):
            config = build_gateway_config(
                cluster,
                farm.farm_id,
                model=model,
                listen_port=0,
                core_count=1,
                job_cpu_s=period_s / 10,
                update_signal_ratio=options.signal_ratio,
            )
            configs.append(config)
            import_farm(config, farm)
            stack.enter_context(run_gateway(replace(config, forecast_port=port)))
        async with OperatorClient(cluster.client_config) as operator, aiohttp.ClientSession() as session:
            await operator.wait_until_ready()
            while (await operator.get_status()).sensor_count < sum(len(farm.plots) for farm in farms):
                await asyncio.sleep(1)
            await read_forecasts(session, ports)  # It starts each trainer's process.
            await operator.resume(period_s)
            shown = []
            start_s = asyncio.get_running_loop().time()
            for period in range(options.periods):
                await asyncio.sleep(start_s + (period + 1.9) * period_s - asyncio.get_running_loop().time())
                shown.append(await read_forecasts(session, ports))
            status = await operator.pause()
            rounds = await operator.list_rounds(1000)
            versions = np.array([[item.version for item in row] for row in shown])
            weights = {
                version: (await operator.fetch_model(version))[1]
                for version in {status.model_version, *versions.ravel().tolist()}
            }
        losses = {
            key: round(compute_test_loss(model, item, farms, test_days), 4) for key, item in weights.items()
        }
        scores = [
            score_forecasts(config, farm, [row[index] for row in shown], weights, test_days)
            for index, (config, farm) in enumerate(zip(configs, farms, strict=True))
        ]
        farm_losses, risk_errors = zip(*scores, strict=True)
        result = {
            "round_count": sum(item.kind == "training" for item in rounds),
            "abandoned_count": sum(item.abandon_reason is not None for item in rounds),
            "reverts": [(item.version, item.source_version) for item in rounds if item.kind == "revert"],
            "is_resting": status.training.is_resting,
            "has_version_fallen": bool((np.diff(versions, axis=0) < 0).any()),
            "newest_loss": losses[status.model_version],
            "worst_version_loss_by_period": [
                max(losses[version] for version in row) for row in versions.tolist()
            ],
            "mean_forecast_loss_by_period": np.mean(farm_losses, axis=0).round(4).tolist(),
            "max_recomputed_risk_error": max(risk_errors),
            "audit_violations": (await audit_cluster(cluster.client_config)).violations,
        }
        print(json.dumps(vars(options) | result))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--farms", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--quorum", type=int, default=25)
    parser.add_argument("--periods", type=int, default=150)
    parser.add_argument("--period-s", type=float, default=8.0, help="Raise it on a machine with few cores.")
    parser.add_argument("--force-rounds", action="store_true")
    parser.add_argument("--signal-ratio", type=float, default=DEFAULT_SIGNAL_RATIO, help="inf for no noise.")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    os.environ["PYTHONPATH"] = str(EXAMPLE_DIRECTORY)
    layout = create_trainer().layout
    model = ModelSettings(
        trainer="disease_network:NetworkTrainer", parameter_count=layout.block_count * layout.block_size
    )
    asyncio.run(run_fleet(options, model, generate_farms(options.farms, options.seed), TEST_DAYS))


if __name__ == "__main__":
    main()
