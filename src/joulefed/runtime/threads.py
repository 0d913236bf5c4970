"""Threads for NumPy and compression, which release the GIL."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from joulefed.runtime.limits import count_cores

ResultT = TypeVar("ResultT")

COMPUTATION_THREAD_COUNT = min(count_cores(), 4)  # More would only contend for the GIL.

# Apart from asyncio's default pool, where name lookups would wait behind the computations.
_executor = ThreadPoolExecutor(COMPUTATION_THREAD_COUNT, thread_name_prefix="computation")


async def run_computation(operation: Callable[[], ResultT]) -> ResultT:
    """Return the result of `operation`. Once it has started, a cancellation does not stop it."""
    return await asyncio.get_running_loop().run_in_executor(_executor, operation)
