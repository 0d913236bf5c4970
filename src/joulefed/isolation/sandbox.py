"""Confinement of a process that is about to import a delivered trainer (journal/trainer-delivery.md).

It can then read only its own code and the installed libraries, and write only to a directory of its own.
"""

import os
import resource
import site
import sys
import sysconfig
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import joulefed
from joulefed.isolation.file_access import restrict_with_landlock, restrict_with_namespace
from joulefed.isolation.system_calls import restrict_system_calls

MAX_FILE_BYTES = 2**28
MAX_OOM_SCORE = 1000  # The kernel ends this process before the daemon.
_SYSTEM_PATHS = (
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/local/lib",
    "/usr/share/zoneinfo",
    "/etc/alternatives",
    "/etc/ld.so.cache",
    "/dev/urandom",
    "/proc/cpuinfo",
    "/sys/devices/system/cpu",
)


class Sandbox(NamedTuple):
    private_paths: tuple[Path, ...] = ()  # The sandbox is refused if it would include one of them.
    uses_landlock: bool = True  # If the kernel has it. Otherwise it uses a namespace.


def list_library_directories() -> list[Path]:
    """Return where this interpreter's packages are. PYTHONPATH can name directories with any content."""
    directories = [sysconfig.get_path("stdlib"), *site.getsitepackages(), *joulefed.__path__]
    if site.ENABLE_USER_SITE:
        directories.append(site.getusersitepackages())
    return [*map(Path, directories), Path(sys.base_prefix, "lib")]


def enter_sandbox(sandbox: Sandbox, code_directory: Path, temporary_directory: Path | None) -> None:
    """Confine this process for good, or raise OSError. A read-only disk has no `temporary_directory`."""
    if sys.platform != "linux":
        raise OSError(f"sys.platform={sys.platform!r} is not Linux")
    if len(list(Path("/proc/self/task").iterdir())) > 1:
        raise OSError("the process has a second thread, which would stay unconfined")
    candidates = (*map(Path, _SYSTEM_PATHS), *list_library_directories(), code_directory)
    readable_paths = [path for path in candidates if os.path.exists(path)]  # noqa: PTH110
    for private_path in sandbox.private_paths:
        for path in readable_paths:
            if private_path.resolve().is_relative_to(path.resolve()):
                raise OSError(f"{private_path} is in {path}, which a trainer must be able to read")
    writable_paths = [Path(os.devnull)]
    if temporary_directory is not None:
        writable_paths.append(temporary_directory)
    _limit_resources()
    _restrict_files(sandbox, readable_paths, writable_paths)
    working_directory = str(temporary_directory or code_directory)
    os.chdir(working_directory)
    restrict_system_calls()
    tempfile.tempdir = os.environ["HOME"] = os.environ["TMPDIR"] = working_directory
    # PyTorch creates this directory when it first builds an optimizer.
    os.environ["TORCHINDUCTOR_CACHE_DIR"] = working_directory
    sys.path[:] = [entry for entry in sys.path if any(map(Path(entry).is_relative_to, readable_paths))]


def _limit_resources() -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with suppress(ValueError):  # The limit is lower already.
        resource.setrlimit(resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, MAX_FILE_BYTES))
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(str(MAX_OOM_SCORE))


def _restrict_files(sandbox: Sandbox, readable_paths: list[Path], writable_paths: list[Path]) -> None:
    causes = []
    mechanisms = (restrict_with_landlock, restrict_with_namespace)
    for restrict_files in mechanisms if sandbox.uses_landlock else mechanisms[1:]:
        try:
            restrict_files(readable_paths, writable_paths)
        except OSError as error:
            causes.append(str(error))
        else:
            return
    raise OSError("; ".join(causes))
