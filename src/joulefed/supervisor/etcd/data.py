"""The data directory of a stopped etcd member: creating, inspecting and replacing it. Every call blocks.

No message of etcd is taken to mean damage, because each series has others. Instead, `check_machine` starts
etcd on new data. If that works, and the member's own data does not, the data is at fault. A signal, a
timeout or a lack of resources proves nothing, because its cause can end before that experiment. Nor
does a crash of another release of etcd than the one that last served on the data.
"""

import errno
import os
import re
import secrets
import selectors
import shutil
import subprocess
import tempfile
import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import structlog
from msgspec.structs import replace

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.errors import UnavailableError
from joulefed.runtime.fsync import replace_file, sync_path
from joulefed.runtime.listeners import bind_tcp_socket
from joulefed.supervisor.etcd.command import (
    build_environment,
    build_isolated_command,
    get_etcd_directory,
    resolve_bind_address,
)
from joulefed.supervisor.etcd.executable import EtcdExecutable, find_etcd, format_version
from joulefed.supervisor.etcd.pages import find_page_error
from joulefed.supervisor.processes import set_parent_death_signal
from joulefed.supervisor.start_gate.gate import MAX_FAILURE_COUNT, Disk, RaftPosition
from joulefed.tls import create_client_context

ORIGIN_FILE_NAME = "origin"
REPLACED_DIRECTORY_NAME = "etcd-replaced"
# Waits are counted in polls, so that a pause of the whole replica does not end them.
POLL_INTERVAL_S = 0.1
BOOT_POLL_COUNT = 300
LEARNER_POLL_COUNT = 30
POSITION_PATTERN = re.compile(r"newRaft (\w+) \[.*applied: (\d+), lastindex: (\d+), lastterm: (\d+)\]")
CLUSTER_ID_PATTERN = re.compile(r'starting local member".*?"cluster-id":"(\w+)"')
VOTERS_PATTERN = re.compile(r"switched to configuration voters=\(([\d ]*)\)")
# A voter campaigns only after it has saved and applied the membership entries of its log.
CAMPAIGN_PATTERN = re.compile("became (pre-)?candidate")
FATAL_LINE_PATTERN = re.compile(r'^(\{"level":"(fatal|panic)"|panic: |fatal error: ).*', re.MULTILINE)
MAX_CAUSE_LENGTH = 400
# Go's messages for these are the C library's, in lower case.
MACHINE_ERROR_NAMES = ("ENOSPC", "EDQUOT", "EFBIG", "EROFS", "EACCES", "EPERM", "EMFILE", "ENOMEM", "EAGAIN")
MACHINE_ERROR_MESSAGES = (
    *(os.strerror(getattr(errno, name)).lower() for name in MACHINE_ERROR_NAMES),
    "input/output error",
    "out of memory",
    "newosproc",
    "file already locked",
    "listen tcp",
    "downgrade",  # For data of release 0.3.0 or earlier, which has no record of its etcd.
)
logger = structlog.get_logger()


class UnknownPositionError(UnavailableError):
    """etcd runs on new data, and fails on the member's own in a way that proves no corruption."""


class StopProof(msgspec.Struct, frozen=True):
    """The tokens of rule 4, by peer name. They are void for any other log than that of `position`."""

    tokens: dict[str, int]
    position: RaftPosition | None
    is_disk_complete: bool


class EtcdData:
    def __init__(self, config: ReplicaConfig) -> None:
        self.directory = get_etcd_directory(config)
        self._config = config
        self._executable: EtcdExecutable | None = None
        self._origin_path = config.data_directory / ORIGIN_FILE_NAME
        self._stop_proof_path = self.directory / "stop-proof"
        self._corruption_path = self.directory / "corrupt"
        self._upgrade_path = self.directory / "upgraded"
        self._origin_id_path = config.data_directory / f"{ORIGIN_FILE_NAME}-id"
        self._founders_path = self.directory / "founders"
        self._version_path = self.directory / "etcd-version"

    def get_executable(self) -> EtcdExecutable:
        """Return the etcd that the last inspection found. Raise InputError if there is none."""
        self._executable = self._executable or find_etcd(self._config.etcd_executable)
        return self._executable

    def write_origin(self, origin: str) -> None:
        replace_file(self._origin_id_path, secrets.token_hex(16).encode())
        replace_file(self._origin_path, origin.encode())

    def describe_disk(self, position: RaftPosition | None) -> Disk:
        origin = _read_text(self._origin_path) or None
        return Disk(
            position,
            origin,
            origin_id=_read_text(self._origin_id_path) if origin else "",
            founder_ids=frozenset(_read_text(self._founders_path).split()),
        )

    def record_start(self) -> None:
        """Call this before the member first connects to its peers."""
        if not self._has_log():
            self.record_version()
        elif self.has_other_version():  # It may write what the recorded one cannot read.
            self._write_version("unknown")
        if not self._upgrade_path.exists():
            replace_file(self._upgrade_path, b"")
        if self._origin_path.exists():
            self._origin_path.unlink()
            sync_path(self._config.data_directory)
            self._origin_id_path.unlink(missing_ok=True)

    def record_version(self) -> None:
        """Record that this release of etcd can run on the data."""
        self._write_version(format_version(self.get_executable().version))

    def has_other_version(self) -> bool:
        return self._read_version() not in (None, format_version(self.get_executable().version))

    def create_first_entries(
        self, token: str, replicas: Sequence[ReplicaAddress], founder_ids: Iterable[str] = ()
    ) -> None:
        """Write the initial log of the cluster that `token` identifies. It is equal on all `replicas`."""
        self.erase_data()
        replace_file(self._founders_path, " ".join(founder_ids).encode())
        self._upgrade_path.touch()
        self.record_version()
        command = build_isolated_command(self._config, self.get_executable(), token, replicas)
        if not CAMPAIGN_PATTERN.search(log := self._boot_isolated(command)[0]):
            self.erase_data()
            raise UnavailableError(f"etcd does not start, even on new data: {find_exit_cause(log)}")
        sync_path(self.directory)
        sync_path(self.directory.parent)

    def read_position(self) -> RaftPosition | None:
        """Return the end of the log, or None if the data is absent, proven corrupt, or crashes etcd twice.

        No etcd API reports it, so this boots the member in isolation and parses its log. If etcd fails for
        another cause than the data, this raises the error of `check_machine`, or UnknownPositionError.
        """
        self._executable = None
        # Without a write-ahead log, etcd would start empty under its old member id.
        if not self._has_log() or self._corruption_path.exists():
            return None
        with suppress(OSError):  # The boot shows whether the machine is at fault.
            if cause := find_page_error((self.directory / "member/snap/db").read_bytes()):
                logger.error("etcd_data_unusable", cause=cause)
                return None
        command, crash_count = build_isolated_command(self._config, self.get_executable()), 0
        for _ in range(MAX_FAILURE_COUNT):
            log, exit_code = self._boot_isolated(command)
            if exit_code is None and (position := self._build_position(log)):
                return position
            self.check_machine()
            crash_count += is_crash(exit_code, log)
        if crash_count < MAX_FAILURE_COUNT or self.has_other_version():
            raise UnknownPositionError(
                f"etcd {format_version(self.get_executable().version)} did not read {self.directory}, "
                f"whose last etcd is {self._read_version() or 'unknown'}: {describe_exit(exit_code, log)}"
            )
        logger.error("etcd_data_unusable", cause=find_exit_cause(log))
        return None

    def read_position_of_copy(self) -> RaftPosition | None:
        """Inspect a temporary copy, because etcd cannot boot on a full or read-only disk."""
        with tempfile.TemporaryDirectory(prefix="joulefed-etcd-") as directory:
            copy = EtcdData(replace(self._config, data_directory=Path(directory)))
            command = build_isolated_command(copy._config, self.get_executable())
            shutil.copytree(self.directory, copy.directory, ignore=shutil.ignore_patterns("*.tmp"))
            log, exit_code = copy._boot_isolated(command)
        return self._build_position(log) if exit_code is None else None

    def mark_corrupt(self, cause: str) -> None:
        logger.error("etcd_data_unusable", cause=cause)
        self._corruption_path.touch()

    def check_machine(self) -> None:
        """Raise OSError or JoulefedError if a member would fail on this machine, whatever its data."""
        create_client_context(self._config.tls)
        host = resolve_bind_address(self._config)
        for port in (self._config.address.port + 1, self._config.address.port + 2):
            bind_tcp_socket((host, port)).close()
        directory = self._config.data_directory / "etcd-check"
        try:
            trial_data = EtcdData(replace(self._config, data_directory=directory))
            trial_data.create_first_entries("check", [self._config.address])
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    def set_aside_data(self) -> None:
        """Leave an empty directory, and keep the data until the next call that finds a log."""
        if self._has_log():
            replaced_directory = self.directory.with_name(REPLACED_DIRECTORY_NAME)
            shutil.rmtree(replaced_directory, ignore_errors=True)
            self.directory.rename(replaced_directory)
            sync_path(self.directory.parent)
        self.erase_data()

    def erase_data(self) -> None:
        """Leave an empty directory. A crash leaves either that or all of the data."""
        erased_directory = self.directory.with_name("etcd-erased")
        shutil.rmtree(erased_directory, ignore_errors=True)
        if self.directory.exists():
            self.directory.rename(erased_directory)
            sync_path(self.directory.parent)
            shutil.rmtree(erased_directory, ignore_errors=True)
        self.directory.mkdir(mode=0o700, parents=True)

    def write_stop_proof(self, tokens: dict[str, int], is_disk_complete: bool) -> None:
        proof = StopProof(tokens, self.read_position(), is_disk_complete)
        replace_file(self._stop_proof_path, msgspec.json.encode(proof))

    def read_stop_proof(self, position: RaftPosition | None) -> StopProof | None:
        try:
            proof = msgspec.json.decode(self._stop_proof_path.read_bytes(), type=StopProof)
        except (OSError, msgspec.DecodeError):
            return None
        return proof if position is not None and proof.position == position else None

    def _write_version(self, version: str) -> None:
        if self._read_version() != version:
            replace_file(self._version_path, f"{version} {zlib.crc32(version.encode())}".encode())

    def _read_version(self) -> str | None:
        """Return None if the file is absent or corrupt."""
        version, _, checksum = _read_text(self._version_path).partition(" ")
        return version if checksum == str(zlib.crc32(version.encode())) else None

    def _build_position(self, log: str) -> RaftPosition | None:
        position = _parse_position(log)
        return position and replace(position, predates_upgrade=not self._upgrade_path.exists())

    def _has_log(self) -> bool:
        try:  # `Path.glob` would take a directory that it may not read for an empty one.
            return any(path.suffix == ".wal" for path in (self.directory / "member/wal").iterdir())
        except OSError as error:
            return error.errno not in (errno.ENOENT, errno.ENOTDIR)

    def _boot_isolated(self, command: Sequence[str]) -> tuple[str, int | None]:
        """Run the member until it has replayed its log. Return its output, and any exit code."""
        with (
            tempfile.TemporaryDirectory(prefix="joulefed-etcd-") as socket_directory,
            subprocess.Popen(
                command,
                cwd=socket_directory,
                env=build_environment(self._config),
                stdin=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                preexec_fn=set_parent_death_signal,
            ) as process,
        ):
            try:
                return _read_until_replayed(process)
            finally:
                process.kill()


def is_crash(exit_code: int | None, log: str) -> bool:
    """Return whether etcd ended itself with a fatal error that its data may have caused."""
    fatal_line = FATAL_LINE_PATTERN.search(log)
    if exit_code is None or exit_code <= 0 or fatal_line is None:
        return False
    return not any(message in fatal_line[0] for message in MACHINE_ERROR_MESSAGES)


def describe_exit(exit_code: int | None, log: str) -> str:
    if exit_code is None:
        return f"no progress within {BOOT_POLL_COUNT * POLL_INTERVAL_S:g} s"
    return find_exit_cause(log) if exit_code >= 0 else f"signal {-exit_code}"


def find_exit_cause(log: str) -> str:
    """Return the line of `log` that best explains why etcd ended."""
    fatal_line = FATAL_LINE_PATTERN.search(log)
    line = fatal_line[0] if fatal_line else log.rstrip().rpartition("\n")[2]
    return line.partition(',"stacktrace"')[0][:MAX_CAUSE_LENGTH]


def _read_text(path: Path) -> str:
    return path.read_text(errors="replace") if path.exists() else ""


def _parse_position(log: str) -> RaftPosition | None:
    position, cluster_id = POSITION_PATTERN.search(log), CLUSTER_ID_PATTERN.search(log)
    if position is None or cluster_id is None or not (voter_lists := VOTERS_PATTERN.findall(log)):
        return None
    voter_ids = frozenset(map(int, voter_lists[-1].split()))
    snapshot_index, index, term = map(int, position.groups()[1:])
    return RaftPosition(int(cluster_id[1], 16), int(position[1], 16), voter_ids, term, index, snapshot_index)


def _read_until_replayed(process: subprocess.Popen[bytes]) -> tuple[str, int | None]:
    """Read until the member campaigns, exits or hangs. One that is no voter only falls silent."""
    assert process.stderr is not None
    selector = selectors.PollSelector()
    selector.register(process.stderr, selectors.EVENT_READ)
    log, poll_count, learner_poll_count = "", 0, 0
    while poll_count < BOOT_POLL_COUNT and learner_poll_count < LEARNER_POLL_COUNT:
        if not selector.select(POLL_INTERVAL_S):
            position = _parse_position(log)
            poll_count += 1
            learner_poll_count += position is not None and position.member_id not in position.voter_ids
        elif not (chunk := os.read(process.stderr.fileno(), 65536)):
            return log, process.wait()
        elif CAMPAIGN_PATTERN.search(log := log + chunk.decode(errors="replace")):
            break
    return log, None
