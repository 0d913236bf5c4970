import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.inspection import summarize_farms
from joulefed.protocol.messages import Accepted, Connect, Declare
from joulefed.protocol.outcomes import ErrorCode, Mode
from tests.support.memory_log import GATEWAY, start_round
from tests.support.messages import GATEWAY_PROFILE, MODEL, build_check_ins, build_constant_batch

BATCH = build_constant_batch(1, 0, "a")


@pytest.fixture
def log():
    """An open round, with a gateway whose last `Connect` came from release 0.1.0."""
    log = start_round()
    entry = log.partition.registry.find_gateway(GATEWAY.farm_id, GATEWAY.name).entry
    log.commit_fields(gateways=(replace(entry, protocol_version=1, label_policy=None),))
    return log


@pytest.mark.parametrize(
    "message", [Connect(MODEL.layout), Declare(1, 1, GATEWAY_PROFILE), build_check_ins("z"), BATCH]
)
def test_gateway_of_the_first_release_is_refused_with_the_reason(log, message):
    position = log.partition.position
    reply = log.send_request(message)
    assert reply.code is ErrorCode.FORBIDDEN
    assert "release 0.1.0" in reply.detail and "true labels" in reply.detail
    assert log.partition.position == position


async def test_outdated_gateway_gets_no_job_through_its_sibling(log):
    await log.end_round()
    log.connect_gateway(sibling := replace(GATEWAY, name="sibling", serial="2"))
    log.open_round()
    assert log.send_request(build_check_ins("z"), sibling).decisions[0].mode is Mode.SIT_OUT


def test_gateway_is_named_until_its_upgrade_and_then_delivers_its_outbox(log):
    assert summarize_farms(log.partition, log.view, log.now_s)[0].gateways[0].is_outdated
    log.connect_gateway()
    assert not summarize_farms(log.partition, log.view, log.now_s)[0].gateways[0].is_outdated
    assert isinstance(log.send_request(BATCH), Accepted)


@pytest.mark.parametrize("remedy", ["upgrade", "revocation", "shutdown"])
@pytest.mark.parametrize("changes", [{}, {"name": "new"}, {"farm_id": "new"}])
def test_gateway_is_named_for_as_long_as_it_is_refused(log, changes, remedy):
    def list_outdated_gateways():
        return [
            (farm.farm_id, gateway.gateway_id, gateway.last_contact_s)
            for farm in summarize_farms(log.partition, log.view, log.now_s)
            for gateway in farm.gateways
            if gateway.is_outdated
        ]

    sender = replace(GATEWAY, **changes)
    log.now_s += 2 * 86400.0
    log.send_request(Connect(MODEL.layout), sender)
    assert list_outdated_gateways() == [(sender.farm_id, sender.name, 0.0)]
    if remedy == "upgrade":
        log.connect_gateway(sender)
    elif remedy == "revocation":
        log.control = replace(log.control, revoked_serials=frozenset({sender.serial}))
    else:
        log.now_s += 2 * 86400.0
    assert list_outdated_gateways() == []
