"""The steps from a catalog's entry to code that may run: signature, download, content and approval."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from pathlib import Path

from joulefed.client.gateway import RequestRejectedError
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.jobs.model_faults import ModelFaultError
from joulefed.gateway.store.package_serials import PackageSerials
from joulefed.isolation.sandbox import Sandbox
from joulefed.isolation.trainer import TrainerCode
from joulefed.isolation.wheels import Wheel
from joulefed.protocol.messages import CatalogEntry
from joulefed.protocol.models import ModelFault
from joulefed.protocol.packages import SignedPackage

APPROVAL_INTERVAL_S = 2.0  # Real seconds.


class DeliveredCode:
    """One model's package, in that model's directory. The methods raise ModelFaultError."""

    def __init__(self, config: GatewayConfig, entry: CatalogEntry, package: SignedPackage) -> None:
        self.package = package
        self._config = config
        self._entry = entry
        self._directory = config.describe_model(entry).directory
        self._path = self._directory / f"{package.digest}.whl"  # Incomplete during its download.
        # By digest, so that a second entry with this name cannot replace approved code while it runs.
        self._code_directory = self._directory / package.digest

    def check_signature(self, serials: PackageSerials) -> None:
        if not serials.has_valid_signature(self._entry):
            detail = f"its package is not signed by {self._config.tls.authority}"
            raise ModelFaultError(ModelFault.SIGNATURE_INVALID, detail)
        if serials.is_outdated(self._entry.name, self.package.serial):
            detail = f"its signature with serial={self.package.serial} has been replaced or retired"
            raise ModelFaultError(ModelFault.SIGNATURE_OUTDATED, detail)

    async def download_package(self, fetch_parts: Callable[[int], AsyncGenerator[bytes, None]]) -> None:
        """Fetch what the disk lacks. `fetch_parts` yields the bytes from an offset on."""
        try:
            offset = await asyncio.to_thread(self._prepare_file)
            async with aclosing(fetch_parts(offset)) as parts:
                async for data in parts:
                    await asyncio.to_thread(_write_part, self._path, offset, data)
                    offset += len(data)
        except OSError as error:
            raise ModelFaultError(ModelFault.PACKAGE_NOT_STORED, str(error)) from error
        except (InputError, RequestRejectedError) as error:
            raise ModelFaultError(ModelFault.PACKAGE_INVALID, str(error)) from error

    def unpack_code(self) -> TrainerCode:
        """Verify the stored package, and restore any unpacked file that differs from it. This blocks."""
        try:
            data = self._path.read_bytes()
            if not self.package.describes_content(data):
                raise InputError(f"{self._path} does not have the signed digest")
            wheel = Wheel(data)
            wheel.check_trainer_name(self._entry.trainer)
            wheel.unpack_files(self._code_directory)
        except OSError as error:
            raise ModelFaultError(ModelFault.PACKAGE_NOT_STORED, str(error)) from error
        except InputError as error:
            raise ModelFaultError(ModelFault.PACKAGE_INVALID, str(error)) from error
        if not self.is_approved():
            raise self._describe_missing_approval()
        cause = wheel.find_unmet_requirement()
        if cause:
            raise ModelFaultError(ModelFault.MISSING_DEPENDENCY, cause)
        sandbox = Sandbox(
            private_paths=(self._config.data_directory.absolute(), self._config.tls.key.absolute())
        )
        return TrainerCode(self._code_directory, sandbox)

    def is_approved(self) -> bool:
        """A list that cannot be read approves nothing."""
        if self._config.approved_trainers is None:
            return True
        with suppress(OSError):
            lines = self._config.approved_trainers.read_text("utf-8-sig", "replace").lower().splitlines()
            return any(line.split()[:1] == [self.package.digest] for line in lines)
        return False

    async def wait_for_approval(self) -> None:
        while not self.is_approved():
            await asyncio.sleep(APPROVAL_INTERVAL_S)

    async def enforce_approval(self) -> None:
        """Run until the farm withdraws its approval."""
        if self._config.approved_trainers is None:
            await asyncio.Future()
        while self.is_approved():
            await asyncio.sleep(APPROVAL_INTERVAL_S)
        raise self._describe_missing_approval()

    def _describe_missing_approval(self) -> ModelFaultError:
        detail = (
            f"{self._config.approved_trainers} lacks the line {self.package.digest}; "
            f"the code is in {self._code_directory}"
        )
        return ModelFaultError(ModelFault.TRAINER_NOT_APPROVED, detail)

    def _prepare_file(self) -> int:
        """Return how many bytes are stored. A complete file with another digest starts again."""
        self._directory.mkdir(parents=True, exist_ok=True)
        with suppress(FileNotFoundError):
            data = self._path.read_bytes()
            if len(data) < self.package.size_bytes or self.package.describes_content(data):
                return len(data)
        self._path.write_bytes(b"")
        return 0


def _write_part(path: Path, offset: int, data: bytes) -> None:
    """It needs no fsync, because each start verifies the file."""
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)
