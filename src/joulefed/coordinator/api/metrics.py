"""Prometheus metrics of one worker. The number of series does not grow with the fleet."""

import math
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from prometheus_client import REGISTRY, CollectorRegistry, Counter, Gauge, Histogram, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from joulefed.protocol.messages import Refused, Rejected, Retry
from joulefed.protocol.models import ModelRole
from joulefed.protocol.operator import ClusterStatus, FarmStatus, ModelOutcome, ModelStatus, RoundSummary
from joulefed.protocol.outcomes import ErrorCode, RefusalReason, RetryCause, RoundPhase
from joulefed.protocol.quality import Quality
from joulefed.protocol.training import TrainingState

MAX_SERIES_COUNT = 20  # Per metric that names farms or gateways.

# Name without the prefix, help text, and a value, or the labels of each series whose value is 1, or each
# series' value by its label `name`.
Sample = tuple[str, str, float | list[dict[str, str]] | dict[str, float]]
_METADATA_AGE = ("metadata_age_seconds", "Time since this worker last reached the metadata store.")


class WorkerMetrics:
    """The counters of one partition. The workers of a process are scraped separately."""

    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        self.commit_duration = Histogram(
            "joulefed_commit_duration_seconds", "Duration of a group commit.", registry=registry
        )
        self.queued_items = Gauge(
            "joulefed_queued_items", "Check-ins and updates that wait for a commit.", registry=registry
        )
        self.takeovers = Counter(
            "joulefed_takeovers", "Times that this worker has claimed its partition.", registry=registry
        )
        self.forwarded_requests = Counter(
            "joulefed_forwarded_requests", "Gateway requests passed to the owner.", registry=registry
        )
        self._refusals = self._create_counter(
            "joulefed_refused_updates", "Refused updates.", "reason", RefusalReason
        )
        self._rejections = self._create_counter(
            "joulefed_rejected_requests", "Invalid gateway requests.", "code", ErrorCode
        )
        self._retries = self._create_counter(
            "joulefed_retried_requests", "Gateway requests that were told to retry.", "cause", RetryCause
        )

    def count_failure(self, reply: Retry | Rejected | Refused) -> None:
        if isinstance(reply, Retry):
            self._retries.labels(reply.cause).inc()
        elif isinstance(reply, Rejected):
            self._rejections.labels(reply.code).inc()
        else:
            for refusal in reply.refusals:
                self._refusals.labels(refusal.reason).inc()

    def render_metrics(self, samples: Sequence[Sample]) -> bytes:
        return b"".join(map(generate_latest, (REGISTRY, self._registry, _Gauges(samples))))

    def _create_counter(self, name: str, documentation: str, label: str, values: Iterable[str]) -> Counter:
        """Return a counter that exports 0 for each of `values`: `increase` misses a series' first sample."""
        counter = Counter(name, documentation, [label], registry=self._registry)
        for value in values:
            counter.labels(value)
        return counter


def render_metadata_age(view_age_s: float) -> bytes:
    """Return all that an isolated worker tells a scraper, whose certificate may have been revoked."""
    return generate_latest(_Gauges([(*_METADATA_AGE, view_age_s)]))


def sample_worker(
    data_directory: Path,
    certificate_expiry_unix_s: float,
    view_age_s: float,
    farms: Sequence[FarmStatus] | None,
    missing_farm_count: int,
) -> list[Sample]:
    """`farms` is None on a standby. `missing_farm_count` others have not connected since a restore."""
    disk = shutil.disk_usage(data_directory)
    gateways = [gateway for farm in farms or () for gateway in farm.gateways]
    silent_count = missing_farm_count + sum(farm.is_silent for farm in farms or ())
    full_count = sum(gateway.job_count >= gateway.capacity > 0 for gateway in gateways)
    outdated = [
        {"farm": farm.farm_id, "gateway": gateway.gateway_id}
        for farm in farms or ()
        for gateway in farm.gateways
        if gateway.is_outdated
    ]
    expiries_s = [item.certificate_expiry_unix_s for item in gateways if not item.is_revoked]
    return [
        (
            "gateway_certificate_expiry_timestamp_seconds",
            "Earliest expiry of a certificate that an owned gateway uses.",
            min(filter(None, expiries_s), default=math.inf),
        ),
        ("outdated_gateway", "An owned gateway that is refused until its upgrade.", outdated),
        ("partition_owned", "1 if this worker owns its partition.", farms is not None),
        (*_METADATA_AGE, view_age_s),
        ("disk_free_ratio", "Free fraction of the data directory's file system.", disk.free / disk.total),
        (
            "certificate_expiry_timestamp_seconds",
            "Expiry of the replica certificate.",
            certificate_expiry_unix_s,
        ),
        ("silent_farms", "Owned farms without a check-in for two periods.", silent_count),
        ("full_gateways", "Owned gateways at capacity in the current or last round.", full_count),
    ]


def sample_replica(is_failing: bool) -> list[Sample]:
    return [("replica_failing", "1 if this replica's supervisor, disk or etcd member fails.", is_failing)]


def sample_cluster(status: ClusterStatus, last_round: RoundSummary) -> list[Sample]:
    return [
        ("round_id", "Id of the newest round.", status.round_id),
        ("model_version", "Newest published version.", status.model_version),
        ("paused", "1 if the operator has paused rounds.", status.is_paused),
        (
            "slow_replica",
            "A replica that is far slower than the others, and has handed over its partitions.",
            [{"name": item.name, "resource": item.resource.value} for item in status.slow_replicas],
        ),
        ("sensors", "Registered sensors.", status.sensor_count),
        ("gateways", "Registered gateways.", status.gateway_count),
        ("round_quorum", "Quorum of the newest round.", status.quorum),
        ("round_assigned_jobs", "Jobs assigned in the newest round.", status.assigned_count),
        ("round_updates", "Updates saved in the newest round.", status.update_count),
        (
            "last_round_deadline_missed",
            "1 if the last ended round was late or abandoned.",
            last_round.is_deadline_missed,
        ),
        (
            "last_round_close_delay_seconds",
            "Opening to close of the last ended round.",
            last_round.close_delay_s,
        ),
    ]


def sample_models(models: Sequence[ModelStatus], last_outcomes: Iterable[ModelOutcome]) -> list[Sample]:
    """Return a series for each of the unretired `models`, by the label `name`."""
    abandoned_names = {outcome.name for outcome in last_outcomes if outcome.phase is RoundPhase.ABANDONED}
    gauges: list[tuple[str, str, Callable[[ModelStatus], float | None]]] = [
        ("per_model_version", "Newest version of the model.", lambda model: model.version),
        (
            "per_model_serving",
            "1 if the model serves a forecast.",
            lambda model: model.role is ModelRole.SERVING,
        ),
        (
            "per_model_resting",
            "1 if the model waits for new labels.",
            lambda model: model.training.is_resting,
        ),
        ("per_model_round_quorum", "Its quorum in the newest round, or 0.", lambda model: model.quorum),
        ("per_model_round_updates", "Its updates in the newest round.", lambda model: model.update_count),
        (
            "per_model_abandoned",
            "1 if the last ended round abandoned it.",
            lambda model: model.name in abandoned_names,
        ),
        (
            "per_model_validation_loss",
            "Loss of its newest scored version on held-out labels.",
            lambda model: model.training.scores[-1].loss if model.training.scores else None,
        ),
    ]
    samples: list[Sample] = []
    for name, documentation, get_value in gauges:
        values = {model.name: get_value(model) for model in models}
        known_values = {key: value for key, value in values.items() if value is not None}
        samples.append((name, documentation, known_values))
    return samples


def sample_quality(quality: Quality, quarantined_farm_ids: frozenset[str]) -> list[Sample]:
    # A gateway can stand out in several models.
    keys = dict.fromkeys((item.farm_id, item.gateway_id, item.cause.value) for item in quality.outliers)
    outliers = [
        {"farm": farm_id, "gateway": gateway_id, "cause": cause}
        for farm_id, gateway_id, cause in keys
        if farm_id not in quarantined_farm_ids
    ]
    figures = [
        ("scored_observations", "Observations in the fleet's loss.", quality.observation_count),
        ("fleet_loss", "Mean loss on new observations.", quality.loss),
        ("fleet_loss_standard_error", "Standard error of that loss.", quality.loss_standard_error),
        ("fleet_untrained_loss", "Loss of the untrained model on them.", quality.untrained_loss),
    ]
    return [
        ("outlier_farm", "A farm whose loss or updates stand out.", outliers),
        *((name, documentation, value) for name, documentation, value in figures if value is not None),
    ]


def sample_training(training: TrainingState) -> list[Sample]:
    samples: list[Sample] = [
        ("model_resting", "1 if the model waits for new labels.", training.is_resting),
        (
            "model_validated",
            "1 if enough held-out labels have been scored.",
            training.best_version is not None,
        ),
    ]
    if training.best_version is not None:
        samples.append(("best_version", "Version with the lowest validation loss.", training.best_version))
    if training.pinned_version is not None:
        samples.append(("pinned_version", "Version to which forecasts are pinned.", training.pinned_version))
    if training.scores:
        score = training.scores[-1]
        samples += [
            ("scored_version", "Newest version with a validation loss.", score.version),
            ("validation_loss", "Its loss on held-out labels.", score.loss),
            (
                "validation_loss_change",
                "That loss less the best earlier version's.",
                score.loss_change or 0.0,
            ),
            ("validation_loss_noise", "Standard deviation of the noise in that loss.", score.noise_std),
            ("validation_labels", "Held-out labels in that loss.", score.label_count),
            ("trainer_metric", "The trainer's own metrics of that version.", score.metrics),
        ]
    return samples


@dataclass(frozen=True)
class _Gauges(Collector):
    samples: Sequence[Sample]

    def collect(self) -> Iterator[GaugeMetricFamily]:
        for name, documentation, value in self.samples:
            family = GaugeMetricFamily(f"joulefed_{name}", documentation)
            if isinstance(value, list):
                for labels in value[:MAX_SERIES_COUNT]:
                    family.add_sample(family.name, labels, 1)
            elif isinstance(value, dict):
                for label, item in value.items():
                    family.add_sample(family.name, {"name": label}, item)
            else:
                family.add_metric([], value)
            yield family
