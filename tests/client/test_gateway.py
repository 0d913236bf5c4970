"""Routing and retries of the gateway's client, against scripted replicas."""

import asyncio
from collections import Counter

import pytest

from joulefed.client import routing
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.config import ClientConfig, ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.protocol.messages import Decisions, FetchModel, Rejected, Retry, RoundChanged, WatchRound
from joulefed.protocol.outcomes import ErrorCode, RetryCause
from tests.support.messages import build_check_ins

OWNER, DEAD, FROZEN = "owner", "dead", "frozen"
CHECK_INS = build_check_ins("a")


def build_redirect(owner):
    return Retry(RetryCause.NOT_OWNER, 0.01, owner)


class ScriptedTransport:
    """Each replica follows its list of behaviours, and then repeats the last."""

    def __init__(self, **scripts):
        self.scripts = scripts
        self.request_counts = Counter()

    async def exchange(self, url, request, timeout_s):
        name = url.removeprefix("https://")[0]
        script = self.scripts[name]
        behaviour = script[min(self.request_counts[name], len(script) - 1)]
        self.request_counts[name] += 1
        self.last_request = request
        await (asyncio.Future() if behaviour == FROZEN else asyncio.sleep(0))
        if behaviour == DEAD:
            raise UnavailableError("connection refused")
        if behaviour == OWNER:
            return RoundChanged(None) if isinstance(request, WatchRound) else Decisions([name], None)
        return behaviour

    async def close(self):
        pass


async def send_requests(transport, request_count=1, request=CHECK_INS):
    """Return the names of the replicas that gave the final replies."""
    replicas = tuple(ReplicaAddress(name, name, 1) for name in "abc")
    async with GatewayClient(
        ClientConfig(partition_count=1, replicas=replicas, tls=None), "f", transport
    ) as client:
        replies = await asyncio.gather(*(client.send_request(request) for _ in range(request_count)))
    return {reply.decisions[0] for reply in replies}


async def test_failed_requests_share_one_search_and_age_their_reports():
    transport = ScriptedTransport(a=[DEAD], b=[build_redirect("a"), build_redirect("c")], c=[OWNER])
    assert await send_requests(transport, 20) == {"c"}
    assert transport.request_counts["b"] == 2
    assert transport.last_request.check_ins[0].age_s > 0


async def test_owner_that_fails_one_commit_keeps_its_gateways():
    transport = ScriptedTransport(a=[Retry(RetryCause.UNAVAILABLE, 0.01), OWNER], b=[OWNER], c=[OWNER])
    assert await send_requests(transport) == {"a"}


@pytest.mark.parametrize("behaviour", [FROZEN, build_redirect(None)])
async def test_frozen_or_isolated_owner_is_abandoned(monkeypatch, behaviour):
    monkeypatch.setattr(routing, "PROBE_DELAY_S", 0.01)
    monkeypatch.setattr(routing, "RECLAIM_TIMEOUT_S", 0.01)
    assert await send_requests(ScriptedTransport(a=[behaviour], b=[build_redirect("c")], c=[OWNER])) == {"c"}


async def test_fetch_from_a_frozen_owner_is_abandoned(monkeypatch):
    for name in ("PROBE_DELAY_S", "FETCH_WAIT_S"):
        monkeypatch.setattr(routing, name, 0.01)
    transport = ScriptedTransport(a=[FROZEN], b=[build_redirect("c")], c=[OWNER])
    assert await send_requests(transport, request=FetchModel(0)) == {"c"}


async def test_rejection_during_a_search_is_raised():
    transport = ScriptedTransport(a=[DEAD], b=[Rejected(ErrorCode.FORBIDDEN, "revoked")], c=[OWNER])
    with pytest.raises(RequestRejectedError, match="revoked"):
        await send_requests(transport)
