import asyncio
import math
from types import SimpleNamespace

import pytest

from joulefed.client import operator
from joulefed.config import ClientConfig, ReplicaAddress
from joulefed.deployment.certificates import Authority
from joulefed.errors import UnavailableError
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import ModelQuery


class FakeResponse:
    """A body of one byte after each of `delays_s`."""

    status = 200

    def __init__(self, delays_s):
        self.content, self.content_length, self._delays_s = self, len(delays_s), list(delays_s)

    async def readany(self):
        return await asyncio.sleep(self._delays_s.pop(0), b"x") if self._delays_s else b""

    async def read(self):
        return b"".join([await self.readany() for _ in range(self.content_length)])

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        pass


@pytest.fixture
def fetch_body(tmp_path, monkeypatch):
    """Return a function that fetches in virtual time, and returns the body, or None, and the duration.

    Each of its arguments lists one replica's delays: before the headers, and before each byte of the body.
    """
    files = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.OPERATOR, "anna")
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(operator, "time", clock)

    def advance_clock(timeout_s):
        clock.now_s += timeout_s or 0.0
        return []

    async def call_replicas(replica_delays_s):
        async def send_request(_, url, **__):
            header_delay_s, *body_delays_s = delays_by_url[url.removesuffix(endpoints.MODEL.path)]
            return await asyncio.sleep(header_delay_s, FakeResponse(body_delays_s))

        replicas = [ReplicaAddress(f"r{i}", "127.0.0.1", 7400 + 10 * i) for i in range(len(replica_delays_s))]
        delays_by_url = {item.get_worker_url(0): replica_delays_s[i] for i, item in enumerate(replicas)}
        monkeypatch.setattr(operator, "create_session", lambda _: SimpleNamespace(request=send_request))
        client = operator.OperatorClient(ClientConfig(partition_count=1, replicas=tuple(replicas), tls=files))
        loop = asyncio.get_running_loop()
        loop.time, loop._selector.select = clock.monotonic, advance_clock
        try:
            return await client.call_endpoint(endpoints.MODEL, ModelQuery()), clock.now_s
        except UnavailableError:
            return None, clock.now_s

    return lambda *replica_delays_s: asyncio.run(call_replicas(replica_delays_s))


@pytest.mark.parametrize("replica_count", [1, 3])
def test_body_that_keeps_arriving_has_no_time_limit(fetch_body, replica_count):
    assert fetch_body(*[[0] + [1] * 100] * replica_count) == (b"x" * 100, pytest.approx(100))


def test_stalled_body_is_fetched_from_the_next_replica(fetch_body):
    assert fetch_body([0, 1, math.inf], [0, 0, 0]) == (b"xx", pytest.approx(11))


@pytest.mark.parametrize("replica_count", [1, 3])
def test_silent_replicas_exceed_the_timeout_by_at_most_one_short_attempt(fetch_body, replica_count):
    body, duration_s = fetch_body(*[[math.inf]] * replica_count)
    assert body is None and 10 <= duration_s <= 10 + operator.FIRST_ATTEMPT_TIMEOUT_S


def test_every_replica_gets_an_attempt(fetch_body):
    assert fetch_body(*[[math.inf]] * 6, [2, 0])[0] == b"x"


@pytest.mark.parametrize(
    ("header_delays_s", "expected_duration_s"),
    [((4, math.inf, 4), 4), ((math.inf, 6.5, 6.5), 9.5), ((9, 9, 9), 9), ((9,), 9)],
)
def test_slow_reply_within_the_timeout_is_accepted(fetch_body, header_delays_s, expected_duration_s):
    replicas = [[delay_s, 0] for delay_s in header_delays_s]
    assert fetch_body(*replicas) == (b"x", pytest.approx(expected_duration_s))


def test_no_attempt_starts_while_a_body_is_arriving(fetch_body):
    assert fetch_body([0] + [1] * 20, [0, 0]) == (b"x" * 20, pytest.approx(20))
