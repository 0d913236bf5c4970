"""The model whose forecast the gateway has shown last, by kind of label.

It goes on serving while its successor has no forecast here. It is stored before it is shown, so that a
restart does not return to an earlier one.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

import structlog
from msgspec.structs import replace

from joulefed.gateway.store.checked_files import read_checked_file, write_checked_file
from joulefed.protocol.messages import Catalog, CatalogEntry
from joulefed.runtime.file_identity import is_file_copy, renew_identity_file

FILE_NAME = "model-shown.bin"
IDENTITY_FILE_NAME = "model-shown.identity"

logger = structlog.get_logger()


class ShownModels:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME
        self._identity_path = data_directory / IDENTITY_FILE_NAME
        self._promotions: dict[str, tuple[str, int]] = {}  # By kind: the name and the promotion number.
        self._lock = asyncio.Lock()
        with suppress(OSError, ValueError):
            if not is_file_copy(self._identity_path):  # The original may have shown a later one.
                self._promotions = read_checked_file(self._path, dict[str, tuple[str, int]])

    def find_predecessor(self, catalog: Catalog, serving: CatalogEntry) -> CatalogEntry | None:
        """Return the entry, with its former promotion number, of an unretired model that was shown last."""
        name, promotion_number = self._promotions.get(serving.label_kind, (serving.name, 0))
        if name == serving.name or promotion_number < catalog.restored_round_id:
            return None
        entries = (replace(item, promotion_number=promotion_number) for item in catalog.models)
        return next(
            (item for item in entries if (item.name, item.label_kind) == (name, serving.label_kind)), None
        )

    async def record_model(self, entry: CatalogEntry) -> None:
        promotion = (entry.name, entry.promotion_number or 0)
        async with self._lock:
            if self._promotions.get(entry.label_kind) != promotion:
                self._promotions[entry.label_kind] = promotion
                await asyncio.to_thread(self._write_files)

    def _write_files(self) -> None:
        try:
            write_checked_file(self._path, self._promotions)
            renew_identity_file(self._identity_path)
        except OSError as error:
            logger.warning("shown_model_not_stored", error=str(error))
            with suppress(OSError):
                self._path.unlink()
