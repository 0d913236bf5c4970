"""Prometheus metrics. They may leave the farm, so none of these depends on a true label or the forecast."""

import asyncio
import shutil
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.gateway.jobs.scoring import Scorer
from joulefed.gateway.jobs.service import SensorService
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.sensor_messages import JobState

_PREFIX = "joulefed_gateway_"


@dataclass(frozen=True)
class GatewayMetrics(Collector):
    service: SensorService
    scorer: Scorer
    fault_sources: dict[str, Callable[[], ConnectionFault | None]]  # By peer.
    is_farm_loaded: asyncio.Event
    collectors: list[Collector] = field(default_factory=list)  # Further ones, which the farm has turned on.

    async def handle_request(self, _: web.Request) -> web.Response:
        await self.is_farm_loaded.wait()  # Until then, the sensor count and the label policy would be wrong.
        return web.Response(body=generate_latest(self), headers={"Content-Type": CONTENT_TYPE_LATEST})

    def collect(self) -> Iterator[Metric]:
        for name, documentation, value in self._list_samples():
            yield GaugeMetricFamily(_PREFIX + name, documentation, value)
        labels = self.service.labels
        policies = GaugeMetricFamily(
            _PREFIX + "label_policy", "1 for the labels that jobs get.", labels=["policy"]
        )
        for policy in LabelPolicy:
            policies.add_metric([policy], policy is self.service.declarer.default.label_policy)
        yield policies
        jobs = GaugeMetricFamily(
            _PREFIX + "last_jobs", "Sensors by the state of their last job.", labels=["state"]
        )
        counts = Counter(
            self.service.delivery.get_job_status(item.sensor_id).state for item in labels.farm.sensors
        )
        for state in JobState:
            jobs.add_metric([state.name.lower()], counts[state])
        yield jobs
        faults = GaugeMetricFamily(
            _PREFIX + "connection_fault", "1 for why a connection delivers nothing.", labels=["peer", "cause"]
        )
        for peer, find_fault in self.fault_sources.items():
            fault = find_fault()
            for cause in FaultCause:
                faults.add_metric([peer, cause], fault is not None and fault.cause is cause)
        yield faults
        yield from self._collect_added_models()
        for collector in self.collectors:
            yield from collector.collect()

    def _collect_added_models(self) -> Iterator[GaugeMetricFamily]:
        models = self.service.models
        versions = GaugeMetricFamily(
            _PREFIX + "added_model_version", "The version that jobs train on.", labels=["model"]
        )
        for runner in models.added.values():
            if runner.cache.model:
                versions.add_metric([runner.config.name], runner.cache.model.version)
        yield versions
        faults = GaugeMetricFamily(
            _PREFIX + "added_model_fault", "1 for why a model gets no jobs.", labels=["model", "cause"]
        )
        for name, error in models.errors.items():
            faults.add_metric([name, error.fault], 1)
        yield faults

    def _list_samples(self) -> Iterator[tuple[str, str, float]]:
        service, farm = self.service, self.service.labels.farm
        round_id = service.rounds.status.round_id
        yield "sensors", "Enrolled sensors.", len(farm.sensors)
        yield (
            "observations",
            "Observations for jobs.",
            sum(len(rows.times_s) for rows in farm.observations.values()),
        )
        yield "unfinished_jobs", "Queued or running offloads.", service.count_unfinished_jobs(round_id)
        if service.delivery.sealer.is_formal:
            spent_ratio = service.delivery.sealer.spent_fraction
            yield "privacy_budget_spent_ratio", "Spent fraction of the formal budget.", spent_ratio
        if service.config.data_directory.exists():
            disk = shutil.disk_usage(service.config.data_directory)
            yield (
                "disk_free_ratio",
                "Free fraction of the data directory's file system.",
                disk.free / disk.total,
            )
        if round_id >= 0:
            overdue_s = max(-service.rounds.get_time_to_next_round(), 0.0)
            yield "round_id", "The newest round that the gateway has heard of.", round_id
            yield "round_overdue_seconds", "Time since it should have heard of the next one.", overdue_s
        if model := service.models.default.cache.model:
            yield "model_version", "The version that the default model's jobs train on.", model.version
        if self.scorer.scores:
            week = self.scorer.scores.week
            yield "scored_observations", "Observations in the reported loss.", week.observation_count
            yield (
                "loss",
                "Mean loss of the shared model on new observations.",
                week.loss_sum / week.observation_count,
            )
