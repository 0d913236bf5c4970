"""Keeps the high-water mark in a replica's bundle current."""

import asyncio
from pathlib import Path
from typing import NoReturn

import structlog

from joulefed.config import ReplicaConfig, forbid_downgrade
from joulefed.coordinator.log.high_water import HighWaterMark, raise_high_water_mark
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, View
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import InputError

ROUNDS_PER_WRITE = 1000


def guard_restored_numbers(config_path: Path, view: View) -> None:
    """Forbid a downgrade if release 0.4.0 or later has restored the cluster of `view`."""
    if 0 < view.control.restored_round_id <= view.commands.count:  # An earlier restore raises no count.
        try:
            forbid_downgrade(config_path)
        except InputError as error:
            structlog.get_logger().warning("downgrade_guard_not_stored", error=str(error))


class HighWaterWriter:
    def __init__(self, config: ReplicaConfig) -> None:
        self._directory = config.tls.certificate.parent
        self._stored = HighWaterMark()

    async def follow_view(self, tracker: ViewTracker) -> NoReturn:
        while True:
            await self.store_mark(view := tracker.view)
            await tracker.wait_for_change(view, ROUND_KEY, CONTROL_KEY)

    async def store_mark(self, view: View) -> None:
        round_id = view.round.round_id - view.round.round_id % ROUNDS_PER_WRITE
        control = view.control
        mark = HighWaterMark(
            max(round_id, control.restored_round_id),
            control.revoked_serials,
            gateway_serials=control.paged.serials,
        )
        if mark == self._stored:
            return
        try:
            await asyncio.to_thread(raise_high_water_mark, self._directory, mark)
            self._stored = mark
        except (OSError, InputError) as error:
            structlog.get_logger().warning("high_water_mark_not_stored", error=str(error))
