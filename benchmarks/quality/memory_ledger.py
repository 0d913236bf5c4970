"""A gateway's privacy ledger without its file."""

from collections.abc import Callable
from pathlib import Path

from joulefed.gateway.store.privacy_ledger import LedgerStore, PrivacyLedger


class MemoryLedger(LedgerStore):
    def __init__(self, get_unix_time: Callable[[], float]) -> None:
        super().__init__(Path(__file__).parent, get_unix_time)  # That directory has no ledger.

    def save_ledger(self, ledger: PrivacyLedger, is_required: bool = False) -> bool:
        self.ledger = ledger
        return True
