"""Clock faults in a replica's Python processes. etcd counts ticks, and its clock is not changed."""

import asyncio
import contextlib
from collections.abc import Iterator

from tests.faults.kinds.fault import Fault
from tests.faults.kinds.processes import kill_at_once, start_in_random_order

_OFFSETS_S = (3.0, 60.0, 3600.0, 30 * 86400.0)
_BOOT_S = 8.0


async def skew_wall_clock(fault: Fault) -> None:
    """Step the wall clock forward or backward, and step it back later."""
    with _step_wall_clock(fault):
        await fault.sleep_for_duration()


async def restart_with_wrong_clock(fault: Fault) -> None:
    """Boot all replicas, one with a wrong wall clock, so that none has seen the round change itself."""
    async with fault.lock_all_replicas() as replicas:
        with _step_wall_clock(fault):
            kill_at_once(replicas)
            await start_in_random_order(fault, replicas)
            await asyncio.sleep(_BOOT_S)


async def change_clock_rate(fault: Fault) -> None:
    fault.target.control.monotonic_drift = fault.generator.choice((-0.9, -0.5, 1.0, 19.0))
    _record_jump(fault, fault.target.control.monotonic_drift * fault.duration_s)
    await fault.sleep_for_duration()
    fault.target.control.monotonic_drift = 0.0


async def advance_monotonic_clock(fault: Fault) -> None:
    """Make every timeout expire at once, as after the migration of a virtual machine."""
    offset_s = fault.generator.choice(_OFFSETS_S[:2])
    _record_jump(fault, offset_s)
    fault.target.control.monotonic_offset_s += offset_s


def _record_jump(fault: Fault, offset_s: float) -> None:
    fault.harness.history.clock_jump_s += abs(offset_s) * fault.harness.history.time_scale


@contextlib.contextmanager
def _step_wall_clock(fault: Fault) -> Iterator[None]:
    offset_s = fault.generator.choice((-1, 1)) * fault.generator.choice(_OFFSETS_S)
    fault.harness.log_event(f"wall clock {offset_s=}")
    _record_jump(fault, offset_s)
    fault.target.control.wall_clock_offset_s += offset_s
    yield
    fault.target.control.wall_clock_offset_s -= offset_s


FAULT_KINDS = (skew_wall_clock, restart_with_wrong_clock, change_clock_rate, advance_monotonic_clock)
