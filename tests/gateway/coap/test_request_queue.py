"""The order of requests that wait for the gateway's CPU."""

import asyncio
import contextlib
from functools import partial
from types import SimpleNamespace

import pytest
from aiocoap import Code, Message

from joulefed.gateway.coap import request_queue
from joulefed.gateway.coap.request_queue import RequestQueue
from joulefed.gateway.jobs.service import SensorService
from joulefed.protocol.sensor_messages import (
    AirtimeReply,
    AirtimeRequest,
    JobStatus,
    StatusRequest,
    Transfer,
)
from joulefed.sensor.requests import send_request
from joulefed.sensor.transport import SensorTransport
from tests.support.waiting import wait_until


class RecordingQueue(RequestQueue):
    """A request whose name starts with "job" is one of a job. Serving any takes 0.1 s of a manual clock."""

    def __init__(self, monkeypatch):
        self.served_names = []
        self.intervals_s = []
        super().__init__(lambda request: request.payload.startswith(b"job"), self.intervals_s.append)
        clock = SimpleNamespace(monotonic=lambda: 0.1 * len(self.served_names))
        monkeypatch.setattr(request_queue, "time", clock)

    def add_name(self, name):
        request = Message(code=Code.POST, payload=name.encode())
        return self.add_request(name, request, partial(self.served_names.append, name))


async def test_jobs_go_first_without_starving_check_ins_and_a_retransmission_is_dropped(monkeypatch):
    queue = RecordingQueue(monkeypatch)
    jobs = [f"job{index}" for index in range(10)]
    assert [queue.add_name(name) for name in ("a", "b", "a", *jobs)] == [True, True, False] + [True] * 10
    await wait_until(lambda: len(queue.served_names) == 12)
    assert queue.served_names == [*jobs[:8], "a", *jobs[8:], "b"]
    assert not any(queue.intervals_s)


async def test_check_ins_cannot_fill_the_room_of_jobs(monkeypatch):
    monkeypatch.setattr(request_queue, "MAX_QUEUED_BYTES", 5000)
    queue = RecordingQueue(monkeypatch)
    names = ("a", "b", "c", "job1", "job2", "job3")
    assert [name for name in names if queue.add_name(name)] == ["a", "b", "job1", "job2"]


async def test_overload_lasts_while_many_requests_have_waited_long(monkeypatch):
    queue = RecordingQueue(monkeypatch)
    for index in range(300):
        queue.add_name(str(index))
    await wait_until(lambda: len(queue.served_names) == 300)
    assert [index for index, interval_s in enumerate(queue.intervals_s) if interval_s] == list(range(10, 284))
    assert queue.intervals_s[283] == pytest.approx(0.1, rel=0.05)


@pytest.mark.parametrize("transport", ["udp", "tcp"])
async def test_request_of_a_job_overtakes_those_that_arrived_earlier(farm, transport, monkeypatch):
    other_ids = [f"s{index}" for index in range(8)]
    farm.enroll_sensors(*other_ids)
    gateway = await farm.start_gateway(transports=(transport,))
    await gateway.is_declared.wait()
    answered_ids = []
    async with contextlib.AsyncExitStack() as stack:
        # A socket each, since one carries a single request at a time.
        channels = {
            sensor_id: farm.open_channel(sensor_id, await stack.enter_async_context(SensorTransport()))
            for sensor_id in (*other_ids, "a")
        }
        for channel in channels.values():
            await send_request(channel, StatusRequest(1), JobStatus)
        await send_request(channels["a"], AirtimeRequest(1, Transfer.READINGS, 0.1), AirtimeReply)
        handle_request = SensorService.handle_request

        def record_sensor(service, sensor, request):
            answered_ids.append(sensor.sensor_id)
            return handle_request(service, sensor, request)

        monkeypatch.setattr(SensorService, "handle_request", record_sensor)
        await asyncio.gather(*(send_request(item, StatusRequest(1), JobStatus) for item in channels.values()))
    assert answered_ids[0] == "a"
