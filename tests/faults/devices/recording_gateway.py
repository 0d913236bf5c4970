"""Runs the joulefed command line, and prints its backhaul messages, jobs, upload sizes and OSCORE nonces."""

import contextlib
import hashlib
import itertools
import os
import time
from collections.abc import Callable, Iterator
from unittest import mock

import msgspec
from aiocoap import oscore

from joulefed.cli.main import main
from joulefed.client.transport import GatewayTransport
from joulefed.gateway.jobs.service import SensorService
from joulefed.gateway.round import waiting_updates
from joulefed.gateway.round.core import RoundCore
from joulefed.protocol.messages import Reply, Request
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import ReadingsUpload
from tests.faults.history import ToldJob
from tests.faults.injection.network import route_learned_addresses
from tests.faults.injection.patching import replace_attribute, wrap_method

ASKS_BEFORE_SEALING_VARIABLE = "FAULTS_ASKS_BEFORE_SEALING"


class RequestSent(msgspec.Struct, tag=True):
    number: int
    time_s: float
    worker_url: str
    request: Request


class ReplyReceived(msgspec.Struct, tag=True):
    number: int
    time_s: float
    reply: Reply


class NonceUsed(msgspec.Struct, tag=True):
    digest: bytes


class ReadingsReceived(msgspec.Struct, tag=True):
    sensor_id: str
    round_id: int
    byte_count: int


class JobTold(msgspec.Struct, tag=True):
    job: ToldJob


Event = JobTold | RequestSent | ReplyReceived | NonceUsed | ReadingsReceived


def parse_event(line: bytes) -> Event:
    return msgspec.msgpack.decode(bytes.fromhex(line.decode()), type=Event)


@contextlib.contextmanager
def observe_nonces(record_digest: Callable[[bytes], None]) -> Iterator[None]:
    """Pass the digest of the key and the nonce of each OSCORE encryption to `record_digest`."""

    def wrap_encrypt(original):
        def encrypt(cipher, plaintext, additional_data, key, nonce):
            record_digest(hashlib.sha256(key + nonce).digest()[:16])
            return original(cipher, plaintext, additional_data, key, nonce)

        return classmethod(encrypt)

    with contextlib.ExitStack() as stack:
        for cipher in (oscore.AES_CCM, oscore.AES_GCM):
            stack.enter_context(mock.patch.object(cipher, "encrypt", wrap_encrypt(cipher.encrypt.__func__)))
        yield


def _write_event(event: Event) -> None:
    print(msgspec.msgpack.encode(event).hex(), flush=True)


def _record_exchanges() -> None:
    numbers = itertools.count()

    @wrap_method(GatewayTransport)
    async def exchange(original, transport, worker_url, request, *arguments, **options):
        number = next(numbers)
        _write_event(RequestSent(number, time.monotonic(), worker_url, request))
        reply = await original(transport, worker_url, request, *arguments, **options)
        _write_event(ReplyReceived(number, time.monotonic(), reply))
        return reply


def _record_uploads() -> None:
    @wrap_method(SensorService)
    def handle_request(original, service, sensor, request):
        if isinstance(request, ReadingsUpload):
            _write_event(ReadingsReceived(sensor.sensor_id, request.round_id, len(request.readings)))
        return original(service, sensor, request)


def _record_jobs() -> None:
    @wrap_method(RoundCore)
    def answer_check_in(original, core, check_in, now_s):
        decision = original(core, check_in, now_s)
        if decision.mode != Mode.SIT_OUT:
            _write_event(
                JobTold(ToldJob(time.monotonic(), "", core.view.status.round_id, check_in, decision))
            )
        return decision


def _ask_before_each_sealing() -> None:
    """Treat the small updates of the schedules like dense ones."""
    replace_attribute(waiting_updates, "MIN_ADMITTED_BYTES", 1)


if __name__ == "__main__":
    if os.environ.get(ASKS_BEFORE_SEALING_VARIABLE):
        _ask_before_each_sealing()
    _record_jobs()
    _record_exchanges()
    _record_uploads()
    with route_learned_addresses(), observe_nonces(lambda digest: _write_event(NonceUsed(digest))):
        main()
