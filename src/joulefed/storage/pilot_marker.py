"""A file that exists from a replica's restart until an operator or a peer shows that it missed no growth.

A growth waits for every unrevoked gateway that may have connected, so those would refuse an outdated replica,
as would its operator. A new gateway could not tell, and must wait for the operator. Only a cluster of one or
two active replicas creates this file. A pilot also creates it after a gap in its time (`ClockGapDetector`).
"""

import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import structlog

from joulefed.config import ReplicaConfig
from joulefed.protocol.identity import Identity
from joulefed.protocol.membership import Membership
from joulefed.runtime.timeouts import wait_for_tick
from joulefed.storage.blobs import compute_digest

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
BOOTSTRAP_FILE_NAME = "bootstrap-boot-id"
GATEWAY_MARKERS_NAME = "unconfirmed-gateways"
MAX_CLOCK_GAP_S = 10.0
CLOCK_CHECK_INTERVAL_S = 1.0


def get_pilot_marker_path(config: ReplicaConfig) -> Path:
    return config.data_directory / "unconfirmed"


def record_confirmation(config: ReplicaConfig) -> None:
    """End the waits that need an operator's request."""
    with suppress(OSError):
        get_pilot_marker_path(config).unlink()
    shutil.rmtree(config.data_directory / GATEWAY_MARKERS_NAME, ignore_errors=True)


def compute_clock_offset(unix_time_s: float) -> float:
    """Return how far the time that a gateway or a peer has just stated is ahead of this machine's."""
    return unix_time_s - time.time()


def record_bootstrap(config: ReplicaConfig) -> None:
    with suppress(OSError):
        content = f"{BOOT_ID_PATH.read_text().strip()} {time.time()}"
        (config.data_directory / BOOTSTRAP_FILE_NAME).write_text(content)


def is_bootstrap_recent(config: ReplicaConfig) -> bool:
    """Return whether the bootstrap was in this boot, and at most MAX_CLOCK_GAP_S ago."""
    with suppress(OSError, ValueError):
        boot_id, unix_time_s = (config.data_directory / BOOTSTRAP_FILE_NAME).read_text().split()
        is_same_boot = boot_id == BOOT_ID_PATH.read_text().strip()
        return is_same_boot and time.time() - float(unix_time_s) <= MAX_CLOCK_GAP_S
    return False


class ClockGapDetector:
    """Detects that a process may have resumed from a snapshot of its memory, which causes no restart.

    Time has then passed without the process. Either its clock jumps, or it falls behind the gateways' clocks.
    A jump is recorded in files, because a pilot restarts its workers when it moves to etcd.
    """

    def __init__(self, config: ReplicaConfig, get_membership: Callable[[], Membership]) -> None:
        self._marker_path = get_pilot_marker_path(config)
        self._gateway_markers_path = config.data_directory / GATEWAY_MARKERS_NAME
        self._growth_marker_path = config.data_directory / "unconfirmed-growth"
        self.get_membership = get_membership
        self._checked_unix_s = time.time()
        self._max_offsets_s: dict[str, float] = {}  # By serial number, how far a gateway's clock is ahead.
        self._first_offsets_s: dict[str, float] = {}
        self._pending_paths: set[Path] = set()  # Of the markers that could not be created yet.
        self._blocked_serials: set[str] = set()
        self._membership: Membership | None = None
        self._is_growing = True

    async def monitor_clock(self) -> NoReturn:
        while True:
            self._check_clock()
            await wait_for_tick(CLOCK_CHECK_INTERVAL_S)

    def record_gateway_offset(self, serial: str, offset_s: float, declared_offset_s: float = 0.0) -> None:
        """An offset that was known before a growth began does not block the gateway.

        `declared_offset_s` is the one in the log, which outlives this process.
        """
        is_gap = _raise_offset(self._max_offsets_s, serial, offset_s)
        if self._max_offsets_s.get(serial, 0.0) <= declared_offset_s + MAX_CLOCK_GAP_S:
            self._blocked_serials.discard(serial)
        elif is_gap and self.get_membership().can_be_outgrown:
            self._blocked_serials.add(serial)
            _log_blocked_gateways(offset_s, serial)

    def record_first_time(self, sender: Identity, unix_time_s: int) -> None:
        """Of a gateway that has never connected. It may still connect, to correct a wrong clock."""
        self.record_gateway_offset(sender.serial, offset_s := compute_clock_offset(unix_time_s))
        if _raise_offset(self._first_offsets_s, sender.serial, offset_s):
            self._add_gateway_marker(sender)

    def is_gateway_unconfirmed(self, sender: Identity) -> bool:
        return self._is_pilot() and self._has_marker(self._get_gateway_marker_path(sender))

    def is_gateway_blocked(self, serial: str) -> bool:
        """Return whether the registered replicas must join first: no client can tell that they have."""
        return self.has_gap_in_growth() or (self._is_growing and serial in self._blocked_serials)

    def has_gap_in_growth(self) -> bool:
        """Return whether the clock has jumped since the present growth began."""
        self._check_clock()
        return self._is_growing and self._has_marker(self._growth_marker_path)

    def is_unconfirmed(self) -> bool:
        self._check_clock()
        return self._has_marker(self._marker_path)

    def unblock_gateways(self) -> None:
        self._blocked_serials.clear()
        self._pending_paths.discard(self._growth_marker_path)
        with suppress(OSError):
            self._growth_marker_path.unlink()

    def _has_marker(self, path: Path) -> bool:
        return path in self._pending_paths or path.exists()

    def _check_clock(self) -> None:
        if (membership := self.get_membership()) is not self._membership:
            if self._is_growing and not membership.can_be_outgrown:
                self.unblock_gateways()
            self._membership, self._is_growing = membership, membership.can_be_outgrown
        previous_unix_s, self._checked_unix_s = self._checked_unix_s, time.time()
        if (gap_s := self._checked_unix_s - previous_unix_s) > MAX_CLOCK_GAP_S:
            self._record_jump(gap_s)
        if self._pending_paths:
            self._store_markers()

    def _record_jump(self, gap_s: float) -> None:
        if self._is_pilot():
            self._pending_paths.add(self._marker_path)
        if self._is_growing:
            self._pending_paths.add(self._growth_marker_path)
            _log_blocked_gateways(gap_s, None)

    def _is_pilot(self) -> bool:
        """Larger lists rely on the checks in `deployment/members.py`."""
        return len(self.get_membership().owner_names) == 1

    def _add_gateway_marker(self, sender: Identity) -> None:
        if self._is_pilot():
            self._pending_paths.add(self._get_gateway_marker_path(sender))
            self._store_markers()

    def _get_gateway_marker_path(self, sender: Identity) -> Path:
        return self._gateway_markers_path / compute_digest(f"{sender.farm_id}\0{sender.name}".encode())

    def _store_markers(self) -> None:
        for path in list(self._pending_paths):
            with suppress(OSError):
                path.parent.mkdir(exist_ok=True)
                path.touch()
                self._pending_paths.remove(path)


def _raise_offset(offsets_s: dict[str, float], serial: str, offset_s: float) -> bool:
    """Return whether `offset_s` is a new gap. A constant offset counts once."""
    if is_gap := offset_s > offsets_s.get(serial, 0.0) + MAX_CLOCK_GAP_S:
        offsets_s[serial] = offset_s
    return is_gap


def _log_blocked_gateways(gap_s: float, serial: str | None) -> None:
    structlog.get_logger().warning(
        "gateways_wait_for_growth",
        serial=serial,
        error=f"after gap_s={gap_s:.0f} in its clock, this machine could be a resumed snapshot",
        fix="start or remove the registered replicas",
    )
