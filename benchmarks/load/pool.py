"""Generator processes. Each runs many actors, such as gateways, on one event loop."""

import asyncio
import gc
import multiprocessing
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, Self

import psutil
import uvloop

from joulefed.errors import JoulefedError
from joulefed.supervisor.processes import set_parent_death_signal
from load.resources import ProcessUsage, count_tcp_segments, measure_cpu_time, measure_peak_rss

# The state of a generator process.
_loop: asyncio.AbstractEventLoop
_actors: list[Any] = []


class GeneratorPool:
    """`process_count` processes, each of which may run on any of `cores`."""

    def __init__(self, cores: Sequence[int], process_count: int) -> None:
        context = multiprocessing.get_context("spawn")
        self._executors = [
            ProcessPoolExecutor(1, context, _initialize_process, (cores,)) for _ in range(process_count)
        ]
        process_ids = [executor.submit(os.getpid) for executor in self._executors]
        self.processes = [psutil.Process(process_id.result()) for process_id in process_ids]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process, executor in zip(self.processes, self._executors, strict=True):
            with suppress(psutil.NoSuchProcess):
                process.kill()
            executor.shutdown()

    async def create_actors(self, factory: Callable[[list], list], specifications: list) -> None:
        """Deal `specifications` to the processes, each of which passes its share to `factory`."""
        step = len(self._executors)
        await asyncio.gather(
            *(
                asyncio.wrap_future(executor.submit(_create_actors, factory, specifications[index::step]))
                for index, executor in enumerate(self._executors[: len(specifications)])
            )
        )

    async def measure_usage(self) -> list[ProcessUsage]:
        segment_counts = [count / len(self.processes) for count in count_tcp_segments()]
        return [
            ProcessUsage(measure_cpu_time([process]), measure_peak_rss([process]), *segment_counts)
            for process in self.processes
        ]

    async def call_actors(self, method: Callable, *arguments: object) -> list:
        """Run the coroutine function `method`, or each actor's override of it, on all actors concurrently."""
        calls = [executor.submit(_call_actors, method, arguments) for executor in self._executors]
        return [
            result for share in await asyncio.gather(*map(asyncio.wrap_future, calls)) for result in share
        ]


def _initialize_process(cores: Sequence[int]) -> None:
    global _loop
    set_parent_death_signal()
    os.sched_setaffinity(0, cores)
    gc.set_threshold(100_000)  # A full collection would stall the loop, and count as the cluster's latency.
    # The loop has its own thread, so that connections stay alive between calls.
    _loop = uvloop.new_event_loop()
    threading.Thread(target=_loop.run_forever, daemon=True).start()


def _create_actors(factory: Callable[[list], list], specifications: list) -> None:
    async def run_factory() -> None:
        _actors.extend(factory(specifications))

    asyncio.run_coroutine_threadsafe(run_factory(), _loop).result()


def _call_actors(method: Callable, arguments: tuple) -> list:
    async def gather_results() -> list:
        return await asyncio.gather(
            *(getattr(actor, method.__name__, partial(method, actor))(*arguments) for actor in _actors)
        )

    gc.freeze()
    try:
        return asyncio.run_coroutine_threadsafe(gather_results(), _loop).result()
    except JoulefedError as error:
        raise JoulefedError(str(error)) from error  # Not every subclass can be unpickled.
