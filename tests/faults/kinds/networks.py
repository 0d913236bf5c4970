"""Partitions, lost replies and delays. Clients still reach a replica that is cut off from its peers."""

from collections.abc import Callable, Container

from tests.faults.injection.network import CLIENT, GATEWAY_GROUPS, Flow, Rule, Service
from tests.faults.kinds.fault import Fault

_LOSS_PROBABILITY = 0.2


def is_peer_flow(flow: Flow, *replicas: str) -> bool:
    """Whether `flow` runs between one of `replicas` and another replica, in either direction."""
    ends = {flow.sender, flow.receiver}
    return not ends.isdisjoint(replicas) and len(ends) == 2 and CLIENT not in ends


async def isolate_replica(fault: Fault) -> None:
    await _block_flows(fault, lambda flow: is_peer_flow(flow, fault.target.name))


async def isolate_all_replicas(fault: Fault) -> None:
    await _block_flows(fault, lambda flow: is_peer_flow(flow, flow.sender))


async def cut_one_link(fault: Fault) -> None:
    ends = {fault.target.name, fault.shuffle_peers()[0].name}
    await _block_flows(fault, lambda flow: {flow.sender, flow.receiver} == ends)


async def cut_one_link_for_a_round(fault: Fault) -> None:
    ends = {fault.target.name, fault.shuffle_peers()[0].name}
    with fault.harness.network.apply_rule(Rule(lambda flow: {flow.sender, flow.receiver} == ends)):
        await fault.require_progress()
        if fault.is_alone:
            await fault.harness.fleet.wait_for_decisions()


async def block_outbound(fault: Fault) -> None:
    name = fault.target.name
    await _block_flows(fault, lambda flow: is_peer_flow(flow, name) and flow.sender == name)


async def block_inbound(fault: Fault) -> None:
    name = fault.target.name
    await _block_flows(fault, lambda flow: is_peer_flow(flow, name) and flow.receiver == name)


async def block_blob_traffic(fault: Fault) -> None:
    await _block_flows(
        fault, lambda flow: is_peer_flow(flow, fault.target.name) and flow.service == Service.WORKER
    )


async def block_raft_traffic(fault: Fault) -> None:
    name = fault.target.name
    await _block_flows(fault, lambda flow: is_peer_flow(flow, name) and flow.service == Service.ETCD_PEER)


async def delay_swaps(fault: Fault) -> None:
    """Hold the replica's etcd requests past their timeout, then deliver them."""

    def matches(flow: Flow) -> bool:
        return flow.service == Service.ETCD_CLIENT and flow.sender == fault.target.name and not flow.is_reply

    await _apply_rule(fault, Rule(matches))


async def lose_peer_replies(fault: Fault) -> None:
    """Reset connections in place of some replies of etcd and of peers, so that outcomes are unknown."""

    def matches(flow: Flow) -> bool:
        is_candidate = (
            flow.is_reply and flow.receiver == fault.target.name and flow.service != Service.ETCD_PEER
        )
        return is_candidate and fault.generator.random() < _LOSS_PROBABILITY

    await _apply_rule(fault, Rule(matches, delay_s=0.0, resets=True))


async def lose_client_replies(fault: Fault) -> None:
    def matches(flow: Flow) -> bool:
        return flow.receiver == CLIENT and fault.generator.random() < _LOSS_PROBABILITY

    await _apply_rule(fault, Rule(matches, delay_s=0.0, resets=True))


async def cut_backhaul(fault: Fault) -> None:
    await _block_flows(fault, lambda flow: CLIENT in (flow.sender, flow.receiver))


async def hide_replica_from_clients(fault: Fault) -> None:
    await _block_flows(fault, lambda flow: {flow.sender, flow.receiver} == {CLIENT, fault.target.name})


async def hide_replica_from_all_gateways(fault: Fault) -> None:
    await _hide_replica_for_rounds(fault, GATEWAY_GROUPS)


async def hide_replica_from_some_gateways(fault: Fault) -> None:
    await _hide_replica_for_rounds(fault, [fault.generator.choice(GATEWAY_GROUPS)])


async def slow_down_network(fault: Fault) -> None:
    delay_s = fault.generator.uniform(0.05, 0.8)
    await _apply_rule(fault, Rule(lambda flow: flow.sender == fault.target.name != flow.receiver, delay_s))


async def _hide_replica_for_rounds(fault: Fault, groups: Container[int]) -> None:
    """Drop or refuse the traffic of `groups`. Every gateway must be served through the other replicas."""
    fleet = fault.harness.fleet
    delay_s = fault.generator.choice((None, None, 0.0))

    def matches(flow: Flow) -> bool:
        return flow.group in groups and fault.target.name in (flow.sender, flow.receiver)

    with fault.harness.network.apply_rule(Rule(matches, delay_s, resets=delay_s is not None)):
        await fault.require_progress()
        if fault.is_alone:
            await fleet.wait_for_decisions()


async def _block_flows(fault: Fault, matches: Callable[[Flow], bool]) -> None:
    """At the end, the held bytes are delivered, or lost with their connections."""
    await _apply_rule(fault, Rule(matches, resets=fault.generator.random() < 0.3))


async def _apply_rule(fault: Fault, rule: Rule) -> None:
    with fault.harness.network.apply_rule(rule):
        await fault.sleep_for_duration()
    fault.harness.log_event(f"the network rule had hit_count={rule.hit_count}")


REPLICATED_KINDS = (
    isolate_replica,
    isolate_all_replicas,
    cut_one_link,
    cut_one_link_for_a_round,
    block_outbound,
    block_inbound,
    block_blob_traffic,
    block_raft_traffic,
    delay_swaps,
    lose_peer_replies,
    hide_replica_from_all_gateways,
    hide_replica_from_some_gateways,
)
FAULT_KINDS = (
    *REPLICATED_KINDS,
    lose_client_replies,
    cut_backhaul,
    hide_replica_from_clients,
    slow_down_network,
)
