"""What a gateway has spent of its farm's privacy, in a file that is replaced atomically."""

import math
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
import structlog
from msgspec.structs import replace

from joulefed.gateway.store.checked_files import read_checked_file, write_checked_file
from joulefed.learning.noise import LOW_BALANCE, REFILL_FRACTION, NoiseBudget

FILE_NAME = "privacy-ledger.bin"
MAX_SCORE_FRACTION = 1 / 8  # Of a balance, per score.

logger = structlog.get_logger()


class PrivacyLedger(msgspec.Struct, frozen=True):
    """All models share the budgets and `spent_rho`, since they describe the same readings."""

    budget: NoiseBudget = NoiseBudget()
    spent_rho: float = 0.0  # By the batches that were sealed with a finite `update_epsilon`.
    trained_tensors: dict[str, frozenset[str]] = {}  # By model: the tensors that an update has changed.
    change_budget: NoiseBudget = NoiseBudget()  # Its balance depends on the readings, so it must not leave.
    level_budget: NoiseBudget = NoiseBudget()


class LedgerStore:
    """Hold `lock` from reading `ledger` until `save_ledger` has returned."""

    def __init__(self, data_directory: Path, get_unix_time: Callable[[], float]) -> None:
        self.ledger = _load_ledger(data_directory, get_unix_time())
        self.lock = threading.Lock()
        self._path = data_directory / FILE_NAME
        self._get_unix_time = get_unix_time

    def has_batch_budget(self) -> bool:
        return self.ledger.budget.refill_balance(self._get_unix_time()).balance >= LOW_BALANCE

    def save_ledger(self, ledger: PrivacyLedger, is_required: bool = False) -> bool:
        """Adopt `ledger`, and return whether it is stored. If that `is_required`, raise OSError instead."""
        is_stored = True
        try:
            write_checked_file(self._path, ledger)
        except OSError as error:
            if is_required:
                raise
            logger.warning("privacy_ledger_not_stored", error=str(error))
            is_stored = False
        self.ledger = ledger
        return is_stored

    def spend_on_score(self, name: Literal["change_budget", "level_budget"], max_fraction: float) -> float:
        """Return the fraction of the budget `name` that a score may use, which is now spent."""
        with self.lock:
            budget: NoiseBudget = getattr(self.ledger, name).refill_balance(self._get_unix_time())
            spent = min(max_fraction, MAX_SCORE_FRACTION * budget.balance)
            budget = replace(budget, balance=budget.balance - spent)
            is_stored = self.save_ledger(replace(self.ledger, **{name: budget}))
        # A restart would repeat a balance that is not stored.
        return spent if is_stored else min(spent, REFILL_FRACTION)


def _load_ledger(data_directory: Path, unix_time_s: float) -> PrivacyLedger:
    """Return the stored ledger. One that is damaged or unreadable counts as spent at `unix_time_s`."""
    path = data_directory / FILE_NAME
    try:
        return read_checked_file(path, PrivacyLedger)
    except FileNotFoundError:
        return PrivacyLedger()
    except (OSError, ValueError) as error:
        logger.error("privacy_ledger_unreadable", path=str(path), error=str(error), effect="counted as spent")
        empty = NoiseBudget(0.0, 0, unix_time_s)
        return PrivacyLedger(empty, spent_rho=math.inf, change_budget=empty, level_budget=empty)
