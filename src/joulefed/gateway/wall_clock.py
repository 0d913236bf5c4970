"""The time of day on a gateway, which is the cluster's.

A gateway often has no battery-backed clock and no NTP, yet the time decides whether a risk is current, how
much of a cell's energy is released, and how sensors stamp their readings. So each answer to a declaration
carries a replica's time, and the gateway keeps it as an offset from the kernel's boot clock, which no step of
the system clock moves. `clock.json` passes that offset to commands and to a restarted daemon until the next
boot. Before the first answer, the system clock is all there is.

One replica's clock may be wrong too. A time that would move the gateway's is therefore adopted only if a
majority of the replicas agrees on it.
"""

import asyncio
import time
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec

from joulefed.client.calls import call_endpoint
from joulefed.config import ClientConfig, ReplicaAddress, TlsFiles
from joulefed.errors import JoulefedError
from joulefed.learning.series import MAX_TIME_S
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.endpoints import HEALTH
from joulefed.protocol.operator import Parameters
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.http import create_session
from joulefed.runtime.state_files import read_state_file
from joulefed.tls import create_client_context

FILE_NAME = "clock.json"
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
# A smaller difference may be the delay of a slow backhaul, so the system clock then counts as right.
MAX_CLOCK_OFFSET_S = 60.0
REQUEST_TIMEOUT_S = 120.0


class _ClockFile(msgspec.Struct):
    boot_id: str
    boot_unix_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_TIME_S)]
    checksum: int | None = None  # Release 0.3.0 wrote none.

    def __post_init__(self) -> None:
        checksum = zlib.crc32(msgspec.json.encode(self.boot_unix_s))
        if self.checksum not in (None, checksum):
            raise ValueError(f"checksum={self.checksum}, expected {checksum}")
        self.checksum = checksum


class BootTime(NamedTuple):
    boot_id: str
    uptime_s: float


class WallClock:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME
        self._boot_unix_s: float | None = None  # The cluster's time when the boot clock read 0.
        with suppress(OSError):
            if (
                stored := read_state_file(self._path, _ClockFile)
            ) and stored.boot_id == BOOT_ID_PATH.read_text():
                self._boot_unix_s = stored.boot_unix_s
        self._stored_unix_s = self._boot_unix_s or 0.0

    def get_unix_time(self) -> float:
        system_unix_s = time.time()
        if self._boot_unix_s is None:
            return system_unix_s
        cluster_unix_s = self._boot_unix_s + _read_boot_clock()
        return system_unix_s if abs(system_unix_s - cluster_unix_s) <= MAX_CLOCK_OFFSET_S else cluster_unix_s

    def get_offset(self) -> float | None:
        """Return the seconds by which the system clock is ahead of the cluster's, or None if unknown."""
        return None if self._boot_unix_s is None else time.time() - self._boot_unix_s - _read_boot_clock()

    def convert_boot_time(self, boot_time: BootTime) -> float | None:
        """Return the cluster's time at `boot_time`, or None if it is unknown for that boot."""
        if self._boot_unix_s is None or boot_time.boot_id != (read_boot_time().boot_id or None):
            return None
        return self._boot_unix_s + boot_time.uptime_s

    def correct_past_time(self, unix_time_s: int) -> int:
        """Return the cluster's time of a past event, if `unix_time_s` is from a fast system clock."""
        offset_s = self.get_offset() or 0.0
        lead_s = unix_time_s - (time.time() - offset_s)
        if offset_s > MAX_CLOCK_OFFSET_S and MAX_CLOCK_OFFSET_S < lead_s <= offset_s + MAX_CLOCK_OFFSET_S:
            return unix_time_s - 60 * round(
                offset_s / 60
            )  # Rounded, so that a redelivery gets the same time.
        return unix_time_s

    async def adopt_time(self, unix_time_s: float, config: ClientConfig) -> bool:
        """Take the time from `unix_time_s`, which one replica of the cluster `config` has just sent.

        Return False if that needed a majority of the replicas, and none agreed.
        """
        if not 0 <= unix_time_s <= MAX_TIME_S:
            return True
        samples = [unix_time_s - _read_boot_clock()]
        if abs(unix_time_s - self.get_unix_time()) > MAX_CLOCK_OFFSET_S:
            replicas = MembershipCache(config).membership.addresses
            if len(replicas) > 1:
                samples = _select_majority(await _fetch_boot_times(replicas, config.tls), len(replicas))
        if samples:
            self._boot_unix_s = samples[0]
            if abs(samples[0] - self._stored_unix_s) > MAX_CLOCK_OFFSET_S / 4:
                await asyncio.to_thread(self._write_file, samples[0])
        return bool(samples)

    def _write_file(self, boot_unix_s: float) -> None:
        with suppress(OSError):  # Other processes then use the system clock.
            replace_file(self._path, msgspec.json.encode(_ClockFile(BOOT_ID_PATH.read_text(), boot_unix_s)))
            self._stored_unix_s = boot_unix_s


def format_duration(duration_s: float) -> str:
    minute_count = round(duration_s / 60)
    if minute_count < 120:
        return f"{minute_count} min"
    if minute_count < 2 * 1440:
        hour_count, minute_count = divmod(minute_count, 60)
        return f"{hour_count} h {minute_count} min".removesuffix(" 0 min")
    day_count, hour_count = divmod(round(minute_count / 60), 24)
    return f"{day_count} days {hour_count} h".removesuffix(" 0 h")


def describe_offset(offset_s: float | None) -> str:
    """Return text such as `3 days behind`, or an empty string unless the clock is known to be wrong."""
    if offset_s is None or abs(offset_s) <= MAX_CLOCK_OFFSET_S:
        return ""
    return f"{format_duration(abs(offset_s))} {'ahead' if offset_s > 0 else 'behind'}"


def read_boot_time() -> BootTime:
    """Return the present time. Its `boot_id` is empty on a system that has none."""
    with suppress(OSError):
        return BootTime(BOOT_ID_PATH.read_text(), _read_boot_clock())
    return BootTime("", 0.0)


def _read_boot_clock() -> float:
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


async def _fetch_boot_times(replicas: Sequence[ReplicaAddress], tls: TlsFiles) -> list[float]:
    """Return the time of this machine's boot on the clock of each replica that answers."""
    samples: list[float] = []

    async def add_sample(replica: ReplicaAddress) -> None:
        with suppress(JoulefedError):
            url = replica.get_worker_url(0)
            health = await call_endpoint(session, url, HEALTH, Parameters(), REQUEST_TIMEOUT_S)
            samples.append(health.unix_time_s - _read_boot_clock())

    async with create_session(create_client_context(tls)) as session, asyncio.TaskGroup() as group:
        tasks = [group.create_task(add_sample(replica)) for replica in replicas]
        for completion in asyncio.as_completed(tasks):
            await completion
            if _select_majority(samples, len(tasks)):
                break
        for task in tasks:
            task.cancel()
    return samples


def _select_majority(samples: list[float], replica_count: int) -> list[float]:
    """Return those of `samples` with which more than half of `replica_count` replicas agree."""
    return [
        sample
        for sample in samples
        if 2 * sum(abs(sample - other) <= MAX_CLOCK_OFFSET_S for other in samples) > replica_count
    ]
