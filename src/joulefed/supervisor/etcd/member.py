"""The process of this replica's etcd member."""

import asyncio
import contextlib
import math
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

import structlog

from joulefed.config import ReplicaConfig
from joulefed.errors import InputError
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.tasks import wait_for_first
from joulefed.runtime.timeouts import compute_tick_delay, wait_for_event, wait_for_tick
from joulefed.supervisor.certificate_files import (
    encode_revocation_list,
    load_certificates,
    read_replica_root,
    read_revocation_list,
)
from joulefed.supervisor.etcd.command import (
    build_environment,
    build_member_command,
)
from joulefed.supervisor.etcd.data import EtcdData, describe_exit, is_crash
from joulefed.supervisor.processes import set_parent_death_signal, set_timer_slack, stop_process
from joulefed.supervisor.start_gate.gate import Signal

LOG_TAIL_BYTES = 65536
# Each timer or message wakes Go's monitor thread, which then polls every 20 µs until the process is idle
# again: 40% of an idle member's CPU time (journal/quiet-cluster.md). Go itself tolerates polls 10 ms apart.
TIMER_SLACK_S = 0.005
EXPIRY_POLL_INTERVAL_S = 2.0  # The wall clock can step.
LIST_POLL_INTERVAL_S = 2.0
MAX_ISSUING_S = 60  # `cluster init` issues every replica's certificate within this time.

logger = structlog.get_logger()


def _prepare_process() -> None:
    set_parent_death_signal()
    set_timer_slack(TIMER_SLACK_S)


class EtcdMember:
    def __init__(self, config: ReplicaConfig, lock_descriptor: int) -> None:
        self.data = EtcdData(config)
        self.exit_cause = ""  # Of the last unrequested exit.
        self.crash_count = 0  # Of the consecutive exits that the data may have caused.
        self.expiries_unix_s: set[int] = set()  # Of the certificates with which replicas can connect.
        self._expiries_changed = asyncio.Event()
        self._started_unix_s = 0.0
        self._config = config
        self._lock_descriptor = lock_descriptor
        self._process: asyncio.subprocess.Process | None = None
        self._log_tail = b""
        self._revocation_list_path = config.data_directory.absolute() / "revoked.crl"
        self._peer_list_path = config.data_directory.absolute() / "refused-peers.crl"
        self._isolated_serials: frozenset[str] = frozenset()
        self._revoked_serials: frozenset[str] | None = None
        self._list_contents: dict[Path, bytes] = {}  # By path, the revocation list that was last written.
        self.refused_serials: frozenset[str] = frozenset()  # The process has no connection from these.
        self._is_restarting = False
        self._peer_urls: Mapping[str, str] | None = None

    def read_revoked_serials(self) -> frozenset[str]:
        return read_revocation_list(self._revocation_list_path) | (self._revoked_serials or frozenset())

    def revoke_certificates(self, serials: frozenset[str]) -> None:
        """Refuse new connections from `serials`, such as a removed replica's. etcd rereads the file."""
        if serials != self._revoked_serials:
            self._write_lists(serials)

    def _write_lists(self, serials: frozenset[str]) -> None:
        self._revoked_serials = None  # After a failed write, the next call writes again.
        for path, items in (
            (self._revocation_list_path, serials),
            (self._peer_list_path, serials | self._isolated_serials),
        ):
            replace_file(path, content := encode_revocation_list(items))
            self._list_contents[path] = content
        self._revoked_serials = serials

    async def _repair_lists(self) -> NoReturn:
        """etcd refuses every new connection while its revocation list is damaged."""
        while True:
            for path, content in self._list_contents.items():
                with contextlib.suppress(OSError):
                    if path.read_bytes() == content:
                        continue
                with contextlib.suppress(OSError):  # The next poll tries again.
                    replace_file(path, content)
                    logger.warning("revocation_list_repaired", path=str(path))
            await wait_for_tick(LIST_POLL_INTERVAL_S)

    def isolate_from(self, serials: frozenset[str]) -> None:
        """Until the next call, also refuse new Raft connections from `serials`."""
        if serials != self._isolated_serials:
            self._isolated_serials = serials
            self._write_lists(self.read_revoked_serials())

    def close_connections(self, serials: frozenset[str]) -> None:
        """End any connection from `serials`, which `revoke_certificates` has been given.

        etcd checks a certificate only at the handshake, and has no request that closes a connection. So
        `wait_for_exit` restarts it. That needs no permission of the gate: the disk has stayed mounted.
        """
        if not serials <= self.refused_serials:
            self._request_restart("restarting_etcd_for_revocation")

    def discard_queued_messages(self) -> None:
        """Restart the process on its data, as `close_connections` does, which empties the leader's queue."""
        self._request_restart("restarting_etcd_for_transfer")

    def force_election(self) -> None:
        """Restart a leader on its data, as `close_connections` does, so that the others elect a new one."""
        self._request_restart("restarting_etcd_for_election")

    def measure_io_bytes(self) -> tuple[int, int]:
        """Return the bytes that the process has read and written, on sockets and files; 0 if unknown."""
        if self._process is not None:
            with contextlib.suppress(OSError, KeyError):
                words = Path(f"/proc/{self._process.pid}/io").read_text().split()
                counters = dict(zip(words[::2], words[1::2], strict=False))
                return int(counters["rchar:"]), int(counters["wchar:"])
        return 0, 0

    def add_expiries(self, expiries_unix_s: frozenset[int]) -> None:
        if not expiries_unix_s <= self.expiries_unix_s:
            self.expiries_unix_s |= expiries_unix_s
            self._expiries_changed.set()

    def _request_restart(self, event: str) -> None:
        if self._process is not None and not self._is_restarting:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
                self._is_restarting = True
                logger.info(event)

    async def _close_expired_connections(self) -> NoReturn:
        while True:
            unix_s = time.time()
            delays_s = [item - unix_s for item in self.expiries_unix_s if item >= self._started_unix_s]
            delay_s = min(delays_s, default=math.inf)
            if delay_s < 0:
                self._request_restart("restarting_etcd_for_expiry")
                delay_s = math.inf
            self._expiries_changed.clear()
            await wait_for_event(
                self._expiries_changed, min(delay_s, compute_tick_delay(EXPIRY_POLL_INTERVAL_S))
            )

    async def start(self, peer_urls: Mapping[str, str] | None = None) -> None:
        """Start the member, unless it was started and not stopped since."""
        if self._process is not None:
            return
        try:
            await self._start_process(peer_urls)
        except OSError as error:
            self.exit_cause = str(error)
            raise

    async def _start_process(self, peer_urls: Mapping[str, str] | None) -> None:
        self.data.record_start()
        self._peer_urls = peer_urls
        self._write_lists(serials := self.read_revoked_serials())
        trusted_root = self.data.directory / "replica-root.pem"
        trusted_root.write_bytes(read_replica_root(self._config.tls))
        with contextlib.suppress(InputError):  # etcd's own failure reports an unreadable certificate.
            expiry_unix_s = int(
                load_certificates(self._config.tls.certificate)[0].not_valid_after_utc.timestamp()
            )
            self.expiries_unix_s |= {expiry_unix_s, expiry_unix_s + MAX_ISSUING_S}
        self._log_tail, self._started_unix_s = b"", time.time()
        self._process = await asyncio.create_subprocess_exec(
            *build_member_command(
                self._config,
                self.data.get_executable(),
                trusted_root,
                self._revocation_list_path,
                peer_urls,
                self._peer_list_path,
            ),
            env=build_environment(self._config),
            stdin=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
            pass_fds=[self._lock_descriptor],
            preexec_fn=_prepare_process,
        )
        self.refused_serials, self._is_restarting = serials, False

    async def stop(self) -> None:
        if self._process is not None:
            await stop_process(self._process)
            self._process = None

    async def wait_for_exit(self) -> Signal:
        """Read the running member's log until it exits, and return what the exit means for the gate."""
        while True:
            exit_code = await wait_for_first(
                self._read_log(), self._close_expired_connections(), self._repair_lists()
            )
            if not self._is_restarting:
                break
            await self._start_process(self._peer_urls)
        log = self._log_tail.decode(errors="replace")
        self.exit_cause = describe_exit(exit_code, log)
        self.crash_count = self.crash_count + 1 if is_crash(exit_code, log) else 0
        logger.error("etcd_exited", exit_code=exit_code, cause=self.exit_cause)
        return Signal.ETCD_FAILED if exit_code >= 0 else Signal.RESTART_NEEDED

    async def _read_log(self) -> int:
        """Return the exit code."""
        assert self._process is not None and self._process.stderr is not None
        while chunk := await self._process.stderr.read(LOG_TAIL_BYTES):
            self._log_tail = (self._log_tail + chunk)[-LOG_TAIL_BYTES:]
        return await self._process.wait()
