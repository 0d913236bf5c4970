import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.inspection import summarize_farms
from joulefed.protocol.messages import Accepted, Connect, Declare
from joulefed.protocol.outcomes import ErrorCode, LabelPolicy, Mode
from tests.support.memory_log import GATEWAY, start_round
from tests.support.messages import GATEWAY_PROFILE, MODEL, build_check_ins, build_constant_batch

BATCH = build_constant_batch(1, 0, "a")


@pytest.fixture(params=[(1, None), (2, LabelPolicy.RANDOMIZED)], ids=["0.1.0", "0.3.0"])
def log(request):
    """An open round, with a gateway whose last `Connect` came from a release before 0.4.0."""
    log = start_round()
    protocol_version, label_policy = request.param
    entry = log.partition.registry.find_gateway(GATEWAY.farm_id, GATEWAY.name).entry
    log.commit_fields(
        gateways=(replace(entry, protocol_version=protocol_version, label_policy=label_policy),)
    )
    return log


@pytest.mark.parametrize(
    "message",
    [
        Connect(MODEL.layout),
        Connect(MODEL.layout, 2),
        Declare(1, 1, GATEWAY_PROFILE),
        build_check_ins("z"),
        BATCH,
    ],
)
def test_outdated_gateway_is_refused_with_the_upgrade_step(log, message):
    position = log.partition.position
    reply = log.send_request(message)
    assert reply.code is ErrorCode.FORBIDDEN
    assert "before release 0.4.0" in reply.detail and "upgrade the gateway" in reply.detail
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
