"""What a gateway's batches have spent of its farm's privacy, in a file that is replaced atomically."""

import math
from pathlib import Path

import msgspec
import structlog

from joulefed.gateway.store.checked_files import read_checked_file, write_checked_file
from joulefed.learning.noise import NoiseBudget

FILE_NAME = "privacy-ledger.bin"

logger = structlog.get_logger()


class PrivacyLedger(msgspec.Struct, frozen=True):
    """All models share `budget` and `spent_rho`, since their batches describe the same readings."""

    budget: NoiseBudget = NoiseBudget()
    spent_rho: float = 0.0  # By the batches that were sealed with a finite `update_epsilon`.
    trained_tensors: dict[str, frozenset[str]] = {}  # By model: the tensors that an update has changed.


def load_ledger(data_directory: Path, unix_time_s: float) -> PrivacyLedger:
    """Return the stored ledger. One that is damaged or unreadable counts as spent at `unix_time_s`."""
    path = data_directory / FILE_NAME
    try:
        return read_checked_file(path, PrivacyLedger)
    except FileNotFoundError:
        return PrivacyLedger()
    except (OSError, ValueError) as error:
        logger.error("privacy_ledger_unreadable", path=str(path), error=str(error), effect="counted as spent")
        return PrivacyLedger(NoiseBudget(0.0, 0, unix_time_s), spent_rho=math.inf)


def save_ledger(data_directory: Path, ledger: PrivacyLedger) -> None:
    write_checked_file(data_directory / FILE_NAME, ledger)
