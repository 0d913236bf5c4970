"""Grouping of a process's concurrent swaps into one transaction of the metadata store."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

from joulefed.coordinator.log.records import View
from joulefed.errors import UnavailableError
from joulefed.runtime.tasks import BackgroundTasks


class _Swap(NamedTuple):
    expected: Mapping[str, int]
    values: Mapping[str, bytes]
    result: asyncio.Future[View | None]


class SwapBatcher:
    """Keeps one transaction in flight, so the store's load follows the processes and not the partitions."""

    def __init__(
        self, send_transaction: Callable[[dict[str, int], dict[str, bytes]], Awaitable[tuple[bool, View]]]
    ) -> None:
        """`send_transaction` returns whether the comparisons held, and the view after the transaction."""
        self._send_transaction = send_transaction
        self._tasks = BackgroundTasks()
        self._sender: asyncio.Task[None] | None = None
        self._swaps: list[_Swap] = []

    async def swap_values(self, expected: Mapping[str, int], values: Mapping[str, bytes]) -> View | None:
        swap = _Swap(expected, values, asyncio.get_running_loop().create_future())
        self._swaps.append(swap)
        if self._sender is None or self._sender.done():
            self._sender = self._tasks.start_task(self._send_transactions())
        return await swap.result

    async def _send_transactions(self) -> None:
        while group := self._select_group():
            expected = {key: revision for swap in group for key, revision in swap.expected.items()}
            values = {key: value for swap in group for key, value in swap.values.items()}
            try:
                has_succeeded, view = await self._send_transaction(expected, values)
                if not has_succeeded and view.select_revisions(*expected) == expected:
                    raise UnavailableError("a swap has failed although the store reports no changed key")
            except Exception as error:
                for swap in filter(_is_waiting, group):
                    swap.result.set_exception(error)
                continue
            # A swap that failed only because of another's comparison stays for the next transaction.
            for swap in filter(_is_waiting, group):
                if has_succeeded or view.select_revisions(*swap.expected) != swap.expected:
                    swap.result.set_result(view if has_succeeded else None)

    def _select_group(self) -> list[_Swap]:
        """Return the oldest swaps of which none writes a key that another compares or writes."""
        self._swaps = list(filter(_is_waiting, self._swaps))
        group: list[_Swap] = []
        compared: dict[str, int] = {}
        written: set[str] = set()
        for swap in self._swaps:
            if (
                not written.isdisjoint([*swap.expected, *swap.values])
                or not compared.keys().isdisjoint(swap.values)
                or any(compared.get(key, revision) != revision for key, revision in swap.expected.items())
            ):
                break
            group.append(swap)
            compared.update(swap.expected)
            written.update(swap.values)
        return group


def _is_waiting(swap: _Swap) -> bool:
    return not swap.result.done()
