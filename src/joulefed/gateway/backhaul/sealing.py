"""Turns updates into the batch that leaves the farm: sums them, adds the noise, and rounds the result."""

import math
import os
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.errors import JoulefedError
from joulefed.gateway.backhaul.accountant import compute_max_rho, compute_signal_ratio
from joulefed.gateway.config import GatewayConfig, ModelConfig
from joulefed.gateway.store.privacy_ledger import LedgerStore
from joulefed.gateway.store.update_pool import PartialSum
from joulefed.learning.aggregation import Update, pack_batch, sum_updates
from joulefed.learning.block_sums import BlockSums, round_batch
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.noise import (
    MIN_DAY_COUNT,
    REFILL_FRACTION,
    WeightedDays,
    add_noise,
    compute_noise_std,
    count_days,
)
from joulefed.learning.series import Times
from joulefed.learning.tensors import Mask, TensorTable
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import Batch, Member, ModelTerms
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.settings import PrecisionBits

_ROUNDING_MARGIN = 1e-9  # Of the formal budget, so that the sum of the batches' `rho` stays within it.


class BatchWithheldError(JoulefedError):
    """The batch would exceed the farm's `update_epsilon`, or its cost cannot be stored."""


class SealTerms(NamedTuple):
    round_id: int
    base_version: int
    precision_bits: PrecisionBits
    clip_norm: float
    table: TensorTable
    model: ModelTerms
    config: ModelConfig | None = None  # Default: that of the default model.


class BatchSealer:
    """The only path from updates to the backhaul. One thread at a time may call `seal_batch`.

    All models reveal the same readings, so their batches spend one budget.
    """

    def __init__(self, config: GatewayConfig, get_unix_time: Callable[[], float]) -> None:
        self.is_formal = math.isfinite(config.update_epsilon)
        self.adds_noise = config.adds_noise  # To the default model.
        self._default_model = config.default_model
        self._total_ratio = config.update_signal_ratio
        self._get_unix_time = get_unix_time
        self._max_rho = math.inf  # This gateway's part of the farm's.
        if self.is_formal:
            farm_rho = compute_max_rho(config.update_epsilon, config.update_delta)
            self._max_rho = farm_rho / config.farm_gateway_count
        self._max_batch_rho = self._max_rho * (1 - _ROUNDING_MARGIN) / config.update_batch_count
        self.store = LedgerStore(config.data_directory, get_unix_time)

    @property
    def signal_ratio(self) -> float | None:
        """Of all batches with noise together; None if the farm has opted out."""
        signal_ratio = min(self._total_ratio, compute_signal_ratio(self._max_rho))
        return min(signal_ratio, MAX_QUANTITY) if math.isfinite(signal_ratio) else None

    @property
    def spent_fraction(self) -> float:
        """Of the formal budget; 0 without one."""
        return min(self.store.ledger.spent_rho / self._max_rho, 1.0) if self.is_formal else 0.0

    @property
    def is_spent(self) -> bool:
        return self.is_formal and self.store.ledger.spent_rho + self._max_batch_rho > self._max_rho

    def find_obstacle(self, times_s: Times, model: ModelConfig | None = None) -> LabelPolicy | None:
        """Return why no job may train on the observations at `times_s`, if there is a reason."""
        if not (model or self._default_model).adds_noise:
            return None
        if self.is_spent:
            return LabelPolicy.BUDGET_SPENT
        if count_days(times_s) < MIN_DAY_COUNT:
            return LabelPolicy.TOO_FEW_DAYS
        return None

    def weigh_update(
        self, update: Update, times_s: Times, max_weight: float, model: ModelConfig | None = None
    ) -> tuple[Update, int]:
        """Return `update` as it may leave, and its day count. Its job had observations at `times_s`.

        A trainer's `example_count` can depend on the readings, and a member's weight gets no noise.
        """
        day_count = max(count_days(times_s, update.weight), 1)
        if (model or self._default_model).adds_noise:
            update = update._replace(weight=float(min(max(len(times_s), 1), max_weight)))
        return update, day_count

    def seal_batch(self, parts: Sequence[PartialSum], terms: SealTerms) -> Batch:
        """Return the batch of `parts`, or raise BatchWithheldError. Each call spends budget."""
        members = {sensor_id: member for part in parts for sensor_id, member in part.members.items()}
        block_sums = sum_updates([part.content for part in parts])
        noise_std = 0.0
        model = terms.config or self._default_model
        if model.adds_noise:
            block_sums, noise_std = self._add_noise(block_sums, list(members.values()), terms, model.name)
        rows = [Member(sensor_id, float(member.weight)) for sensor_id, member in members.items()]
        batch = pack_batch(terms.round_id, terms.base_version, rows, block_sums)
        batch = replace(batch, noise_std=noise_std, model_id=model.model_id)
        return round_batch(batch, terms.table, terms.precision_bits, terms.clip_norm)

    def _add_noise(
        self, block_sums: BlockSums, members: list[WeightedDays], terms: SealTerms, model_name: str
    ) -> tuple[BlockSums, float]:
        table = terms.table
        with self.store.lock:
            signal_ratio, is_trained = self._spend_budget(block_sums, members, terms, model_name)
        update_fraction = len(members) / max(terms.model.quorum, 1)
        noise_std = compute_noise_std(table.layout, update_fraction, terms.model.noise_std)
        noise_std *= self.store.ledger.budget.noise_fraction
        total_weight = sum(member.weight for member in members)
        signal_ratio = min(signal_ratio, terms.clip_norm / noise_std)
        noised = add_noise(block_sums, total_weight, table, noise_std, signal_ratio, os.urandom, is_trained)
        return noised, noise_std

    def _spend_budget(
        self, block_sums: BlockSums, members: list[WeightedDays], terms: SealTerms, model_name: str
    ) -> tuple[float, Mask | None]:
        """Return the batch's signal ratio, and which of its values get noise, unless all do."""
        if self.is_spent:
            raise BatchWithheldError("the farm's update_epsilon is spent")
        ledger = self.store.ledger
        table = terms.table
        signal_ratio, budget = ledger.budget.spend_on_batch(
            terms.round_id, self._get_unix_time(), members, self._total_ratio
        )
        ledger = replace(ledger, budget=budget)
        is_trained = None
        if self.is_formal:
            signal_ratio = min(signal_ratio, compute_signal_ratio(self._max_batch_rho))
            # Also for a lower ratio, which can depend on how many observations the readings cover.
            ledger = replace(ledger, spent_rho=ledger.spent_rho + self._max_batch_rho)
        elif table.tensors:
            # Noise would destroy a frozen layer or a constant table, which the tensor table may not mark.
            # Once a tensor has changed it always gets noise, so that no later batch shows whether it did.
            names = table.find_changed_names(ModelSlice(block_sums.blocks, block_sums.sums))
            names |= ledger.trained_tensors.get(model_name, frozenset())
            ledger = replace(ledger, trained_tensors=ledger.trained_tensors | {model_name: names})
            is_trained = table.get_named_mask(block_sums.blocks, names)
        try:  # Without a formal budget, a full disk must not cost a round.
            is_stored = self.store.save_ledger(ledger, is_required=self.is_formal)
        except OSError as error:
            raise BatchWithheldError(f"the privacy ledger cannot be written: {error}") from error
        if not is_stored:
            # A restart would repeat the stored balance, so spend only what a round refills.
            signal_ratio = min(signal_ratio, self._total_ratio * math.sqrt(REFILL_FRACTION))
        return signal_ratio, is_trained
