"""Running a device's coroutine as a daemon."""

import asyncio
import signal
from collections.abc import Coroutine
from contextlib import suppress


def run_until_signal(coroutine: Coroutine[object, object, None]) -> None:
    """Run `coroutine` on asyncio's own event loop. SIGTERM and SIGINT cancel it, which is not an error."""

    async def run_task() -> None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    asyncio.run(run_task())
