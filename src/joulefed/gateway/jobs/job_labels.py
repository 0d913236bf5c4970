"""The labels of jobs and scores: the only path from the observations to the backhaul."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field

import structlog

from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.learning.labels import (
    POLICY_FIXES,
    accepts_randomized_labels,
    choose_label_policy,
    compute_label_key_id,
    randomize_labels,
)
from joulefed.learning.series import NO_OBSERVATIONS, Observations
from joulefed.learning.trainer import Trainer
from joulefed.protocol.outcomes import LabelPolicy

logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Farm:
    """A snapshot of the store."""

    sensors: list[SensorRecord] = field(default_factory=list)
    # By plot: the whole history, which is randomized unless the farm has opted out.
    observations: dict[str, Observations] = field(default_factory=dict)
    has_farm_key: bool = False
    label_key_id: int | None = None  # None without sensors.


class JobLabels:
    """Calls `declare_policy` with the first `policy` and label key id, and with every change of either."""

    def __init__(
        self,
        config: GatewayConfig,
        trainer: Trainer,
        declare_policy: Callable[[LabelPolicy, int | None], None],
    ) -> None:
        self.farm = Farm()
        self._config = config
        self._trainer = trainer
        self._declare_policy = declare_policy
        self._configured_policy = choose_label_policy(trainer, config.label_epsilon)
        self._has_other_gateways = False
        self._has_key_conflict = False
        self._set_policy(self._configured_policy, None)

    @property
    def policy(self) -> LabelPolicy:
        return LabelPolicy.MISSING_KEY if self._has_key_conflict else self._declared_policy

    def load_farm(self, store: FarmStore) -> Farm:
        """Read `store`, in which each new observation gets the configured epsilon for good."""
        sensors = store.list_sensors()
        if not self._configured_policy.has_labels:
            return Farm(sensors)
        store.assign_epsilon(self._config.label_epsilon)
        key, observations = store.read_label_key(), {}
        for plot_id in {sensor.plot_id for sensor in sensors}:
            history, epsilons = store.read_history(plot_id)
            # Any other trainer gets here only if the farm has opted out.
            if accepts_randomized_labels(self._trainer):
                history = randomize_labels(
                    history, plot_id, key.secret, epsilons, self._trainer.observation_range
                )
            observations[plot_id] = history
        key_id = compute_label_key_id(key.secret) if sensors else None
        return Farm(sensors, observations, key.is_farm_key, key_id)

    def set_farm(self, farm: Farm) -> None:
        self.farm = farm
        self._update_policy()

    def record_gateways(self, gateway_ids: Collection[str]) -> None:
        """Note the gateways that a sensor's check-in names."""
        if any(gateway_id != self._config.gateway_id for gateway_id in gateway_ids):
            self._has_other_gateways = True
            self._update_policy()

    def record_key_conflict(self, has_conflict: bool) -> None:
        """Note whether another gateway of the farm already randomizes the labels with a different key."""
        if has_conflict and not self._has_key_conflict:
            _log_withheld_labels(LabelPolicy.MISSING_KEY)
        self._has_key_conflict = has_conflict

    def get_history(self, plot_id: str) -> Observations:
        if not self.policy.has_labels:
            return NO_OBSERVATIONS
        return self.farm.observations.get(plot_id, NO_OBSERVATIONS)

    def _update_policy(self) -> None:
        policy = self._configured_policy
        if policy is LabelPolicy.RANDOMIZED and self._has_other_gateways and not self.farm.has_farm_key:
            policy = LabelPolicy.MISSING_KEY
        key_id = self.farm.label_key_id if policy is LabelPolicy.RANDOMIZED else None
        if (policy, key_id) != (self._declared_policy, self._key_id):
            self._set_policy(policy, key_id)

    def _set_policy(self, policy: LabelPolicy, key_id: int | None) -> None:
        self._declared_policy: LabelPolicy = policy
        self._key_id: int | None = key_id
        self._declare_policy(policy, key_id)
        if not policy.has_labels:
            _log_withheld_labels(policy)


def _log_withheld_labels(policy: LabelPolicy) -> None:
    logger.error("labels_withheld", cause=policy.value, fix=POLICY_FIXES[policy])
