"""A long history in little time: rounds without pauses, in which every job finishes at once."""

import asyncio
import time

from msgspec.structs import replace

from joulefed.errors import JoulefedError
from joulefed.protocol.messages import CheckIns
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.world.scenario import Scenario
from load.command_line import report_progress
from load.fleet import FarmGateway
from load.testbed import Testbed

POLL_INTERVAL_S = 1.0
ROUND_TIMEOUT_S = 60.0


def shorten_jobs(scenario: Scenario) -> Scenario:
    """Return `scenario` with offloads that take no time, so that the planner never waits for a better one."""
    gateway, sensor = replace(scenario.gateway, job_cpu_s=0.001), replace(scenario.sensor, raw_bytes=1000)
    return replace(scenario, gateway=gateway, sensor=sensor)


class InstantGateway(FarmGateway):
    async def run_round(self, round_id: int) -> None:
        farm = self.farm
        farm.start_period()
        await self.wait_for_status(lambda status: status.round_id == round_id)
        ending = asyncio.create_task(self.wait_for_round_end(round_id))
        sensors = list(range(len(farm.sensor_ids)))
        while sensors and not ending.done():
            reply = await self.client.send_request(CheckIns(0, farm.build_check_ins(sensors)))
            decisions = dict(zip(sensors, reply.decisions, strict=True))
            jobs = [sensor for sensor in sensors if decisions[sensor].mode is not Mode.SIT_OUT]
            for sensor in jobs:
                farm.charge_job(sensor, round_id, decisions.pop(sensor).estimated_j)
            if jobs:
                await self.deliver_batch(reply.status, jobs)
            sensors = [sensor for sensor, decision in decisions.items() if decision.wait_s is not None]
            await asyncio.wait([ending], timeout=POLL_INTERVAL_S)
        await ending
        self.saved_batches.clear()


async def generate_history(testbed: Testbed, round_count: int, max_duration_s: float) -> int:
    """Publish `round_count` rounds, or as many as `max_duration_s` allows. Return how many."""
    deadline_s = time.monotonic() + max_duration_s
    for round_id in range(1, round_count + 1):
        try:
            async with asyncio.timeout(ROUND_TIMEOUT_S):
                await asyncio.gather(
                    testbed.operator.resume(0.0),
                    testbed.generators.call_actors(InstantGateway.run_round, round_id),
                )
        except TimeoutError as error:
            raise JoulefedError(
                f"round {round_id} has stalled: {await testbed.operator.get_status()}"
            ) from error
        if round_id % 24 == 0:
            report_progress(f"round {round_id} of {round_count}")
        if time.monotonic() > deadline_s:
            break
    if (version := (await testbed.operator.pause()).model_version) != round_id:
        raise JoulefedError(f"only {version} of {round_id} rounds were published")
    return round_id
