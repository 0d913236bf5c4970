"""The order in which the jobs of several models get a gateway's cores."""

import asyncio
import math

import pytest

from joulefed.gateway.jobs.core_pool import CorePool
from joulefed.isolation.trainer import MAX_OVERDUE_JOB_COUNT
from tests.support.waiting import wait_until


class Jobs:
    """Each job runs until its task is cancelled."""

    def __init__(self):
        self.pool = CorePool(2)
        self.started = []
        self.tasks = {}

    async def submit_jobs(self, names, model_id, overdue_s=math.inf):
        for name in names:
            self.tasks[name] = asyncio.create_task(self._run_job(name, model_id, overdue_s))
        await asyncio.sleep(0)

    async def end_jobs(self, names):
        tasks = [self.tasks.pop(name) for name in names]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _run_job(self, name, model_id, overdue_s):
        async with self.pool.use_core(model_id, lambda: overdue_s):
            self.started.append(name)
            await asyncio.Future()


@pytest.fixture
async def jobs():
    jobs = Jobs()
    yield jobs
    await jobs.end_jobs(list(jobs.tasks))


async def test_jobs_start_in_order_of_arrival_and_a_cancelled_one_takes_no_core(jobs):
    for names, model_id in (("abc", 0), ("de", 1), ("f", 0)):
        await jobs.submit_jobs(names, model_id)
    assert jobs.started == list("ab")
    await jobs.end_jobs("dab")
    await wait_until(lambda: jobs.started == list("abce"))


async def test_fast_model_passes_the_queue_of_a_slow_one(jobs):
    await jobs.submit_jobs("abc", 0)
    await jobs.submit_jobs("de", 1, overdue_s=0.01)
    await wait_until(lambda: jobs.started == list("abde"))
    await jobs.end_jobs("dea")
    await wait_until(lambda: jobs.started == list("abdec"))


async def test_stuck_jobs_of_one_model_are_bounded(jobs):
    await jobs.submit_jobs(range(20), 0, overdue_s=0.0)
    await jobs.submit_jobs("a", 1, overdue_s=0.0)
    assert jobs.started == [*range(2 + MAX_OVERDUE_JOB_COUNT), "a"]
