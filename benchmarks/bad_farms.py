"""Naming, quarantining and surviving farms with inverted labels: three real replicas and 20 real gateways."""

import argparse
import asyncio
import json
import tempfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.gateway.forecast.evidence import fit_model
from joulefed.gateway.forecast.guard import load_versions
from joulefed.gateway.store.model_cache import CachedModel
from joulefed.protocol.operator import RoundSummary
from joulefed.protocol.quality import Quality
from joulefed.protocol.settings import RoundSettings
from quality.farm_processes import import_observations, start_gateway, wait_for_rounds
from quality.plots import BLOCKS, SCOUTED_DAYS, TRAINER, PlotFleet, invert_labels, list_evidence

PLOTS_PER_FARM = 8
BAD_FARM_FRACTION = 0.75
HISTORY_DAY_COUNT = 48


def list_named_farms(rounds: list[RoundSummary]) -> list[str]:
    return sorted(
        {item.farm_id for summary in rounds if summary.quality for item in summary.quality.outliers}
    )


class Experiment:
    def __init__(
        self, cluster: LocalCluster, operator: OperatorClient, options: argparse.Namespace, stack: ExitStack
    ) -> None:
        self._operator = operator
        self._round_count = options.rounds
        self._max_bad_day_count = options.bad_days
        self._bad_farm_count = int(BAD_FARM_FRACTION * options.farms)
        self._fleet = PlotFleet(options.farms, PLOTS_PER_FARM, options.seed)
        self._honest = self._fleet.generate_examples(SCOUTED_DAYS)
        self._inverted = list(map(invert_labels, self._honest))
        self._day_count = 0
        self._gateways = [
            start_gateway(cluster, f"farm{farm}", plots, self._honest, stack)
            for farm, plots in enumerate(self._fleet.farms)
        ]

    async def run_honest_farms(self) -> dict:
        """Train on the history, then run four phases with a new day of observations every 4 rounds."""
        self._import_days(HISTORY_DAY_COUNT)
        await wait_for_rounds(self._operator, self._round_count)
        rounds = []
        for _ in range(self._round_count):
            self._import_days(1)
            rounds += await wait_for_rounds(self._operator, 4)
        quality = await self._fetch_quality()
        return {
            "published_round_count": sum(summary.publish_delay_s is not None for summary in rounds),
            "named_honest_farms": list_named_farms(rounds),
            "reported_loss": [quality.loss, quality.loss_standard_error, quality.observation_count],
        }

    async def run_one_bad_farm(self) -> dict:
        """Invert one farm's new labels until it is named, then all of them; then quarantine and roll back."""
        version, loss_before = await self._measure_shared_loss()
        named, observation_count = [], 0
        end_day_count = min(self._day_count + self._max_bad_day_count, len(SCOUTED_DAYS))
        while "farm0" not in named and self._day_count < end_day_count:
            self._import_days(1, bad_farm_count=1)
            observation_count += PLOTS_PER_FARM
            named = list_named_farms(await wait_for_rounds(self._operator, 3))
        import_observations(self._gateways[0], self._inverted, slice(self._day_count))
        await wait_for_rounds(self._operator, 2 * self._round_count // 3)
        quality = await self._fetch_quality()
        _, loss_during = await self._measure_shared_loss()
        await self._operator.quarantine_farm("farm0")
        await self._operator.pause()  # These rounds leave no idle time for a rollback.
        await self._operator.roll_back_model(version)
        await self._operator.resume(0.0)
        await wait_for_rounds(self._operator, 2 * self._round_count // 3)
        return {
            "named_farms": named,
            "observations_until_named": observation_count,
            "outliers_with_inverted_history": [(item.farm_id, item.cause) for item in quality.outliers],
            "held_out_loss_before_during_after": [
                loss_before,
                loss_during,
                (await self._measure_shared_loss())[1],
            ],
        }

    async def run_mostly_bad_farms(self) -> dict:
        await self._operator.release_farm("farm0")
        before = self._measure_forecast_losses()
        for config in self._gateways[: self._bad_farm_count]:
            import_observations(config, self._inverted, slice(self._day_count))
        await wait_for_rounds(self._operator, self._round_count)
        after = self._measure_forecast_losses()
        return {
            "shared_loss_with_most_farms_bad": (await self._measure_shared_loss())[1],
            "forecast_loss_before_after": [before.mean(), after.mean()],
            "worst_farm_forecast_ratio": (after / before).max(),
        }

    def _import_days(self, day_count: int, bad_farm_count: int = 0) -> None:
        rows = slice(self._day_count, self._day_count + day_count)
        self._day_count = rows.stop
        for farm, config in enumerate(self._gateways):
            import_observations(config, self._inverted if farm < bad_farm_count else self._honest, rows)

    async def _fetch_quality(self) -> Quality:
        """Return the quality of the last round. A new leader's first round has none, so wait for the next."""
        (summary,) = await self._operator.list_rounds(1)
        while summary.quality is None:
            (summary,) = await wait_for_rounds(self._operator, 1)
        return summary.quality

    async def _measure_shared_loss(self) -> tuple[int, float]:
        """Return the newest version, and the mean held-out loss of the last 8, each from other sensors."""
        newest, losses = (await self._operator.fetch_model())[0], []
        for version in range(max(newest - 7, 0), newest + 1):
            model = CachedModel(version, BLOCKS, (await self._operator.fetch_model(version))[1][:1])
            losses.append(self._fleet.compute_shared_loss(model, self._fleet.plots))
        return newest, float(np.mean(losses))

    def _measure_forecast_losses(self) -> np.ndarray:
        """Return the held-out loss of the version that each honest gateway serves, with its corrections."""
        scouted = [
            (readings, observations.select_range(0, observations.times_s[self._day_count - 1]))
            for readings, observations in self._honest
        ]
        losses = []
        for config, plots in list(zip(self._gateways, self._fleet.farms, strict=True))[
            self._bad_farm_count :
        ]:
            served = load_versions(config.data_directory, config.model).served
            losses.append(
                self._fleet.compute_loss(fit_model(TRAINER, served, list_evidence(scouted, plots)), plots)
            )
        return np.array(losses)


async def run_experiment(directory: Path, options: argparse.Namespace) -> None:
    seed = options.seed
    period_s = options.period_s
    settings = RoundSettings(
        quorum=options.farms * PLOTS_PER_FARM // 4,
        period_s=period_s,
        deadline_s=period_s,
        batch_interval_s=0.02,
    )
    with LocalCluster(directory, settings, partition_count=2) as cluster, ExitStack() as stack:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            experiment = Experiment(cluster, operator, options, stack)
            for run_phase in (
                experiment.run_honest_farms,
                experiment.run_one_bad_farm,
                experiment.run_mostly_bad_farms,
            ):
                print(json.dumps({"seed": seed} | await run_phase()), flush=True)
            await operator.pause()
        print(
            json.dumps(
                {"seed": seed, "audit_violations": (await audit_cluster(cluster.client_config)).violations}
            )
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--farms", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=24, help="of a phase; at least 2")
    parser.add_argument(
        "--bad-days", type=int, default=len(SCOUTED_DAYS), help="the most days to wait for a farm's naming"
    )
    parser.add_argument("--period-s", type=float, default=1.0, help="raise it on a machine with few cores")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_experiment(Path(directory), options))


if __name__ == "__main__":
    main()
