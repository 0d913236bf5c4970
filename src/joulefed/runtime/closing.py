"""The base class of clients that hold connections."""

from abc import ABC, abstractmethod
from typing import Self


class AsyncClosable(ABC):
    """An asynchronous context manager that calls `close` on exit."""

    @abstractmethod
    async def close(self) -> None: ...

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
