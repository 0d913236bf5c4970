"""Which signatures of trainers a gateway still accepts. A replica could otherwise replay an old one."""

from pathlib import Path
from typing import NamedTuple

import structlog

from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.checked_files import read_checked_file, write_checked_file
from joulefed.protocol.messages import Catalog, CatalogEntry
from joulefed.runtime.signatures import is_signed_by_authority

# Two copies, because the cluster cannot replace them. Operators who delete the models delete model*.
FILE_NAMES = ("model-serials.bin", "model-serials-copy.bin")

logger = structlog.get_logger()


class _NewestSignature(NamedTuple):
    serial: int
    is_retired: bool


class PackageSerials:
    def __init__(self, config: GatewayConfig) -> None:
        self._config = config
        self._paths = [config.data_directory / name for name in FILE_NAMES]
        self._newest: dict[str, _NewestSignature] = {}  # By model name.
        self._stored = [_read_signatures(path) for path in self._paths]
        for signatures in self._stored:
            for name, signature in signatures.items():
                self._raise_to(name, signature)

    def has_valid_signature(self, entry: CatalogEntry) -> bool:
        if entry.package is None:
            return False
        settings = self._config.describe_model(entry).settings
        statement = entry.package.build_statement(entry.name, entry.label_kind, settings)
        try:
            return is_signed_by_authority(self._config.tls.authority, statement, entry.package.signature)
        except (OSError, ValueError):  # The authority's file is damaged.
            return False

    def is_outdated(self, name: str, serial: int) -> bool:
        signature = _NewestSignature(serial, is_retired=False)
        return signature < self._newest.get(name, signature)

    def record_catalog(self, catalog: Catalog) -> None:
        """Note the cluster's newest catalog. A model that it no longer has is retired. This blocks."""
        names = set()
        for entry in catalog.models:
            names.add(entry.name)
            if entry.package is not None and self.has_valid_signature(entry):
                self._raise_to(entry.name, _NewestSignature(entry.package.serial, is_retired=False))
        for name in self._newest.keys() - names:
            self._raise_to(name, self._newest[name]._replace(is_retired=True))
        for index, path in enumerate(self._paths):
            try:
                if self._stored[index] != self._newest:
                    write_checked_file(path, self._newest)
                    self._stored[index] = dict(self._newest)
            except OSError as error:
                logger.warning("serials_not_stored", error=str(error))

    def _raise_to(self, name: str, signature: _NewestSignature) -> None:
        self._newest[name] = max(signature, self._newest.get(name, signature))


def _read_signatures(path: Path) -> dict[str, _NewestSignature]:
    try:
        return read_checked_file(path, dict[str, _NewestSignature])
    except (OSError, ValueError):
        return {}
