import asyncio
import gc
import weakref

import pytest

from joulefed.runtime.timeouts import limit_wait


async def test_wait_ends_with_a_timeout_error():
    with pytest.raises(TimeoutError):
        async with limit_wait(0.01):
            await asyncio.Future()


async def test_result_of_a_limited_wait_is_freed_without_garbage_collection():
    async def create_result():
        async with limit_wait(60.0):
            return set()

    gc.disable()
    try:
        result = weakref.ref(await asyncio.create_task(create_result()))
        await asyncio.sleep(0)
        assert result() is None
    finally:
        gc.enable()
