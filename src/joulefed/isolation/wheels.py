"""Building, checking and unpacking a trainer's wheel. Nothing here runs its code."""

import importlib.metadata
import io
import platform
import re
import shutil
import zipfile
import zlib
from base64 import urlsafe_b64encode
from contextlib import suppress
from email.parser import BytesHeaderParser
from hashlib import sha256
from pathlib import Path, PurePosixPath

from packaging.requirements import Requirement
from packaging.specifiers import SpecifierSet

from joulefed.errors import InputError
from joulefed.protocol.packages import MAX_PACKAGE_BYTES

MAX_UNPACKED_BYTES = 2**26
MAX_FILE_COUNT = 4096
MAX_PATH_DEPTH = 32
MAX_NAME_BYTES = 255
MAX_PATH_BYTES = 1024
_METADATA_PATH = re.compile(r"[^/]+\.dist-info/METADATA")
_ARCHIVE_ERRORS = (zipfile.BadZipFile, zlib.error, EOFError, OSError, RuntimeError, ValueError, KeyError)


def build_wheel(module_name: str, source: bytes) -> bytes:
    """Return a wheel with one module. The same source gives the same bytes on any machine."""
    directory = f"{module_name}-0.dist-info"
    files = {
        f"{module_name}.py": source,
        f"{directory}/METADATA": f"Metadata-Version: 2.1\nName: {module_name}\nVersion: 0\n".encode(),
        f"{directory}/WHEEL": b"Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    rows = [
        f"{name},sha256={urlsafe_b64encode(sha256(content).digest()).decode().rstrip('=')},{len(content)}\n"
        for name, content in files.items()
    ]
    files[f"{directory}/RECORD"] = "".join([*rows, f"{directory}/RECORD,,\n"]).encode()
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in files.items():
            archive.writestr(zipfile.ZipInfo(name), content)
    return output.getvalue()


class Wheel:
    def __init__(self, data: bytes) -> None:
        """Raises InputError for anything but a wheel within the limits, whose paths stay in its directory."""
        if len(data) > MAX_PACKAGE_BYTES:
            raise InputError(f"the package exceeds the limit of {MAX_PACKAGE_BYTES} bytes")
        try:
            self.files = _read_files(data)
            metadata_paths = list(filter(_METADATA_PATH.fullmatch, self.files))
            if len(metadata_paths) != 1:
                raise ValueError(f"it has {len(metadata_paths)} files *.dist-info/METADATA, expected 1")
            metadata = BytesHeaderParser().parsebytes(self.files[metadata_paths[0]])
            requirements = [Requirement(str(text)) for text in metadata.get_all("Requires-Dist", [])]
            self._requirements = [
                item for item in requirements if item.marker is None or item.marker.evaluate({"extra": ""})
            ]
            self._python_versions = SpecifierSet(str(metadata.get("Requires-Python", "")))
        except _ARCHIVE_ERRORS as error:
            raise InputError(f"the package is not a valid wheel: {error}") from error

    @property
    def sources(self) -> dict[str, bytes]:
        """By module name."""
        return {
            name.removesuffix(".py").removesuffix("/__init__").replace("/", "."): content
            for name, content in self.files.items()
            if name.endswith(".py")
        }

    def check_trainer_name(self, trainer_name: str) -> None:
        """Raise InputError unless the factory is in this wheel, which is what a farm has approved."""
        module_name, _, factory_name = trainer_name.partition(":")
        if module_name not in self.sources:
            raise InputError(f"the package has no module {module_name!r}")
        if not factory_name.isidentifier():
            raise InputError(f"{factory_name!r} is not the name of a class or function")

    def find_unmet_requirement(self) -> str | None:
        """Describe the first of its requirements that this environment does not meet."""
        if not self._python_versions.contains(platform.python_version(), prereleases=True):
            return f"it requires Python {self._python_versions}, and this is {platform.python_version()}"
        for requirement in self._requirements:
            try:
                version = importlib.metadata.version(requirement.name)
            except importlib.metadata.PackageNotFoundError:
                return f"it requires {requirement}, which is not installed"
            if not requirement.specifier.contains(version, prereleases=True):
                return f"it requires {requirement}, and {version} is installed"
        return None

    def unpack_files(self, directory: Path) -> None:
        """Make `directory` have exactly these files, or raise OSError. An intact one is only read."""
        with suppress(OSError):
            paths = (path for path in directory.rglob("*") if not path.is_dir())
            if {path.relative_to(directory).as_posix(): path.read_bytes() for path in paths} == self.files:
                return
        with suppress(FileNotFoundError):
            shutil.rmtree(directory)
        for name, content in self.files.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(content)


def _read_files(data: bytes) -> dict[str, bytes]:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        entries = [entry for entry in archive.infolist() if not entry.filename.endswith("/")]
        if len(entries) > MAX_FILE_COUNT:
            raise ValueError(f"it has {len(entries)} files; the limit is {MAX_FILE_COUNT}")
        size_bytes = sum(entry.file_size for entry in entries)
        if size_bytes > MAX_UNPACKED_BYTES:
            raise ValueError(f"it unpacks to {size_bytes} bytes; the limit is {MAX_UNPACKED_BYTES}")
        files = {}
        for entry in entries:
            parts = entry.filename.split("/")
            if {"", ".", ".."} & set(parts) or len(parts) > MAX_PATH_DEPTH or entry.filename in files:
                raise ValueError(f"the path {entry.filename!r} is repeated, too deep or not below its root")
            name_bytes = max(len(part.encode()) for part in parts)
            if name_bytes > MAX_NAME_BYTES or len(entry.filename.encode()) > MAX_PATH_BYTES:
                raise ValueError(f"the path {entry.filename[:100]!r} is too long")
            if entry.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):  # Others are unbounded.
                raise ValueError(f"{entry.filename!r} is neither stored nor deflated")
            with archive.open(entry) as file:
                files[entry.filename] = file.read(entry.file_size)
    for name in files:
        for parent in PurePosixPath(name).parents:
            if str(parent) in files:
                raise ValueError(f"{str(parent)!r} is both a file and a directory")
    return files
