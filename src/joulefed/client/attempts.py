"""The overlapping attempts of one operator call."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic

from joulefed.client.calls import OutdatedMembershipError
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import ResultT


class Attempts(Generic[ResultT]):
    """A reply is a replica's name and its result. Each attempt must end by a timeout of its own."""

    def __init__(self) -> None:
        self.causes: dict[str, str] = {}  # Of the last failure, for each replica that has had an attempt.
        self._names: dict[asyncio.Task[ResultT], str] = {}  # Of the pending attempts, oldest first.
        self._receiving: set[asyncio.Task[ResultT]] = set()  # Those that have the headers of a response.

    def start_attempt(self, name: str, call: Callable[[Callable[[], None]], Awaitable[ResultT]]) -> None:
        """`call` takes the function that it calls when the headers have arrived."""

        async def run_call() -> ResultT:
            return await call(lambda: self._receiving.add(task))

        self.causes.setdefault(name, "")
        self._names[task := asyncio.create_task(run_call())] = name

    async def wait_for_reply(self, timeout_s: float | None) -> tuple[str, ResultT] | None:
        """Return None once the newest attempt has failed or `timeout_s` is over, and no body is arriving."""
        newest = list(self._names)[-1]
        timer = asyncio.create_task(asyncio.wait([newest], timeout=timeout_s))
        try:
            while self._receiving or (newest in self._names and not timer.done()):
                await asyncio.wait(
                    [*self._names, *([] if timer.done() else [timer])], return_when=asyncio.FIRST_COMPLETED
                )
                if reply := self._take_reply():
                    return reply
        finally:
            timer.cancel()
        return None

    async def wait_for_remaining(self) -> tuple[str, ResultT] | None:
        """Return None once every attempt has failed."""
        while self._names:
            if reply := await self.wait_for_reply(None):
                return reply
        return None

    def close(self) -> None:
        for task in self._names:
            task.cancel()
            task.add_done_callback(lambda item: item.cancelled() or item.exception())  # Silences asyncio.

    def _take_reply(self) -> tuple[str, ResultT] | None:
        for task in [item for item in self._names if item.done()]:
            name = self._names.pop(task)
            self._receiving.discard(task)
            try:
                return name, task.result()
            except OutdatedMembershipError:
                raise
            except UnavailableError as error:
                self.causes[name] = str(error)
        return None
