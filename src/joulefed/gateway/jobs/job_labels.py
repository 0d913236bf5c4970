"""The labels of jobs and scores: the only path from the observations to the backhaul."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np
import structlog

from joulefed.csv_files.ids import normalize_id
from joulefed.gateway.config import GatewayConfig, ModelConfig
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import (
    FarmStore,
    LabelKeyState,
    Retirement,
    SensorRecord,
    index_plot_ids,
)
from joulefed.gateway.store.label_periods import find_withheld_rows
from joulefed.learning.held_out import split_history
from joulefed.learning.labels import (
    POLICY_FIXES,
    LabelKey,
    accepts_randomized_labels,
    choose_label_policy,
    compute_label_tag,
    randomize_labels,
)
from joulefed.learning.series import NO_OBSERVATIONS, Observations, Times
from joulefed.learning.trainer import Trainer
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.outcomes import LabelPolicy

WRITE_TIMEOUT_S = 0.2  # A sensor's request writes from the event loop.

logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Farm:
    """A snapshot of the store."""

    sensors: list[SensorRecord] = field(default_factory=list)
    # By plot: the whole history, which is randomized unless the farm has opted out.
    observations: dict[str, Observations] = field(default_factory=dict)
    key_state: LabelKeyState | None = None  # None unless the policy is RANDOMIZED and there are observations.
    # By plot and time: the draw time of each observation that has no stored epsilon.
    unused_times_s: dict[str, dict[int, int]] = field(default_factory=dict)
    retirements: dict[str, list[Retirement]] = field(default_factory=dict)  # By sensor id.
    has_own_key: bool = False
    label_tag: int = 0  # Changes with `observations`.


class JobLabels:
    """One model's labels. Calls `declare_policy` with the first `policy` and label key, and each change."""

    def __init__(
        self,
        config: GatewayConfig,
        trainer: Trainer,
        declare_policy: Callable[[LabelPolicy, LabelKey | None], None],
        model: ModelConfig | None = None,
    ) -> None:
        self._model = model or config.default_model
        self._kind = self._model.label_kind
        self._epsilon = config.get_label_epsilon(self._kind)
        self.farm = Farm()
        self.store: FarmStore | None = None  # Set while the gateway serves.
        self._unsaved_uses: set[tuple[str, tuple[int, ...]]] = set()
        self._splits: dict[str, tuple[Observations, Observations]] = {}  # By plot, of `farm`.
        self._trainer = trainer
        self._declare_policy = declare_policy
        self._configured_policy = choose_label_policy(trainer, self._epsilon)
        self._key_state: LabelKeyState | None = None  # That of `farm`, with the coordinator's newest answer.
        self._saved_key_state: LabelKeyState | None = None
        self._set_policy(self._configured_policy, None)

    @property
    def is_key_pending(self) -> bool:
        """Whether the coordinator has yet to accept the key. Until then, no label's value may be used."""
        return self._key_state is not None and self._key_state.farm_key_id is None

    def is_key_new(self) -> bool:
        return self.is_key_pending and self.farm.has_own_key

    def load_farm(self, store: FarmStore) -> Farm:
        """Read `store`. An observation that nothing has used yet has the configured epsilon.

        It keeps a lower one of an earlier load: an old or full disk may lack the record of a use.
        """
        sensors, retirements = store.list_sensors(), store.read_retirements()
        has_own_key = store.has_own_label_key()
        kind = self._kind
        is_imported = kind == DEFAULT_LABEL_KIND or (
            store.read_label_ranges().get(kind) == tuple(self._trainer.observation_range)
        )
        if (
            not (is_imported and self._configured_policy.has_labels)
            or (key_state := store.read_label_key()) is None
        ):
            return Farm(sensors, retirements=retirements)
        store.respell_plot_ids()  # Release 0.3.0 stored those of earlier imports as they were written.
        key, epsilon, observations, unused = key_state.key, self._epsilon, {}, {}
        secret = key.derive_secret(kind)
        unlimited_ids = []
        histories = {
            plot_id: store.read_history(plot_id, key.start_unix_s, kind)
            for plot_id in {sensor.plot_id for sensor in sensors}
        }
        # Last, so that they cover a concurrent import's rows.
        periods = store.read_label_periods().get_plot_periods(index_plot_ids(sensors))
        is_private = math.isfinite(epsilon) or store.has_finite_epsilon(kind)
        for plot_id, (history, draw_times_s, epsilons, max_epsilons) in histories.items():
            is_unused = np.isnan(epsilons)
            epsilons[is_unused] = np.fmin(max_epsilons[is_unused], epsilon)
            if not (max_epsilons[is_unused] <= epsilon).all():
                unlimited_ids.append(plot_id)
            unused[plot_id] = dict(np.column_stack([history.times_s, draw_times_s])[is_unused].tolist())
            # Any other trainer gets here only if the farm has opted out.
            if accepts_randomized_labels(self._trainer):
                drawn, value_range = history._replace(times_s=draw_times_s), self._trainer.observation_range
                labels = randomize_labels(drawn, normalize_id(plot_id), secret, epsilons, value_range)
                history = Observations(history.times_s, labels.values)
            is_withheld = find_withheld_rows(periods, plot_id, history.times_s, draw_times_s)
            if is_private:
                history = Observations(history.times_s[~is_withheld], history.values[~is_withheld])
            elif is_withheld.any() and self._model.is_default:
                # The model may have been trained on them under another plot id.
                with suppress(StorageError):
                    store.scores.skip_labels(plot_id, history.times_s[is_withheld].tolist())
            observations[plot_id] = history
        if unlimited_ids:
            with suppress(StorageError):  # The next load repeats it.
                store.limit_epsilons(epsilon, unlimited_ids, kind)
        is_randomized = self._configured_policy is LabelPolicy.RANDOMIZED
        label_tag = compute_label_tag(observations, secret)
        randomizing_state = key_state if is_randomized else None
        return Farm(sensors, observations, randomizing_state, unused, retirements, has_own_key, label_tag)

    def record_use(self, plot_id: str, times_s: Times) -> None:
        """Fix the epsilon of these labels. Call this before anything that depends on them leaves."""
        unused = self.farm.unused_times_s.get(plot_id, {})
        draws_s = [draw_s for time_s in times_s.tolist() if (draw_s := unused.pop(time_s, None)) is not None]
        if draws_s:
            self._unsaved_uses.add((plot_id, tuple(draws_s)))
            self.save_uses()

    def save_uses(self) -> None:
        """A use that cannot be stored stays in memory: two epsilons reveal no more than the higher one."""
        with suppress(StorageError):
            for use in self._unsaved_uses.copy():
                assert self.store is not None
                self.store.assign_epsilon(self._epsilon, *use, WRITE_TIMEOUT_S, self._kind)
                self._unsaved_uses.discard(use)

    def set_farm(self, farm: Farm) -> None:
        self.farm = farm
        self._splits = {}
        if not (self._key_state and farm.key_state and self._key_state.key == farm.key_state.key):
            self._set_key_state(farm.key_state)
        self._saved_key_state = farm.key_state

    def record_key_answer(self, state: LabelKeyState) -> bool:
        """Note the coordinator's answer to a key. Return whether it changes the current key's state."""
        if self._key_state is None or self._key_state.key != state.key or self._key_state == state:
            return False
        self._set_key_state(state)
        return True

    async def save_key_answer(self, store: FarmStore) -> None:
        """Store a new answer, for `gateway observations import`, `doctor` and the next start."""
        if (state := self._key_state) and state != self._saved_key_state:
            await asyncio.to_thread(store.record_farm_key_id, state)
            self._saved_key_state = state

    def get_history(self, plot_id: str) -> Observations:
        if not self.policy.has_labels:
            return NO_OBSERVATIONS
        return self.farm.observations.get(plot_id, NO_OBSERVATIONS)

    def get_training_history(self, plot_id: str) -> Observations:
        return self._split_history(plot_id)[0]

    def get_held_out_history(self, plot_id: str) -> Observations:
        return self._split_history(plot_id)[1]

    def _split_history(self, plot_id: str) -> tuple[Observations, Observations]:
        history = self.get_history(plot_id)
        if not self._model.settings.is_validated or len(history.times_s) == 0:
            return history, NO_OBSERVATIONS
        if plot_id not in self._splits:
            self._splits[plot_id] = split_history(self._model.farm_id, history)
        return self._splits[plot_id]

    def _set_key_state(self, state: LabelKeyState | None) -> None:
        self._key_state = state
        if state and state.is_refused:  # It is never declared again: a restored cluster would accept it.
            self._set_policy(LabelPolicy.MISSING_KEY, None)
        elif self._configured_policy.has_labels and not (state or self.farm.observations):
            self._set_policy(LabelPolicy.NO_OBSERVATIONS, None)
        else:
            self._set_policy(self._configured_policy, state.key if state else None)

    def _set_policy(self, policy: LabelPolicy, key: LabelKey | None) -> None:
        self.policy: LabelPolicy = policy
        self._declare_policy(policy, key)
        if not policy.has_labels:
            logger.error("labels_withheld", cause=policy.value, fix=POLICY_FIXES[policy])
