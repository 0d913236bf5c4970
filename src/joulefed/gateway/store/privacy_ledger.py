"""What a gateway's batches have spent of its farm's privacy, in a file that is replaced atomically."""

import math
from pathlib import Path

import msgspec
import structlog
from blake3 import blake3

from joulefed.learning.noise import NoiseBudget
from joulefed.runtime.fsync import replace_file

FILE_NAME = "privacy-ledger.bin"
_CHECKSUM_BYTES = 32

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
        data = path.read_bytes()
        content = data[_CHECKSUM_BYTES:]
        if blake3(content).digest() != data[:_CHECKSUM_BYTES]:
            raise ValueError("the checksum differs")
        return msgspec.msgpack.decode(content, type=PrivacyLedger)
    except FileNotFoundError:
        return PrivacyLedger()
    except (OSError, ValueError, msgspec.DecodeError) as error:
        logger.error("privacy_ledger_unreadable", path=str(path), error=str(error), effect="counted as spent")
        return PrivacyLedger(NoiseBudget(0.0, 0, unix_time_s), spent_rho=math.inf)


def save_ledger(data_directory: Path, ledger: PrivacyLedger) -> None:
    content = msgspec.msgpack.encode(ledger)
    replace_file(data_directory / FILE_NAME, blake3(content).digest() + content)
