"""Lifetimes of concurrent asyncio tasks."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

import structlog

from joulefed.errors import UnavailableError

ResultT = TypeVar("ResultT")


class BackgroundTasks:
    """Holds a reference to each task until it ends. Logs every error but `UnavailableError`."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._remove_task)
        return task

    def _remove_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        error = None if task.cancelled() else task.exception()
        if error is not None and not isinstance(error, UnavailableError):
            structlog.get_logger().error("background_task_failed", exc_info=error)


async def gather_or_cancel(*coroutines: Coroutine[Any, Any, ResultT]) -> list[ResultT]:
    """Return all results. Unlike `asyncio.gather`, cancel the others when one fails."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def wait_for_first(*coroutines: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the result of the coroutine that ends first, after cancelling the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
