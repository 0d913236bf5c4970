"""An operator's commands during a fault."""

from joulefed.supervisor.start_gate.client import GateClient
from tests.faults.harness import retry_until_available
from tests.faults.injection.network import CLIENT, Rule, route_as_client
from tests.faults.kinds.commands import request_rollback
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.processes import kill_at_once


async def roll_back_with_lost_replies(fault: Fault) -> None:
    """The client repeats a rollback whose reply is lost. That must yield one version, not two."""
    harness = fault.harness
    rule = Rule(lambda flow: flow.receiver == CLIENT and fault.generator.random() < 0.3, 0.0, resets=True)
    async with harness.operator_lock:
        await retry_until_available(harness.operator.pause)
        summaries = await retry_until_available(lambda: harness.operator.list_rounds(limit=1000))
        versions = [0, *(summary.version for summary in summaries)]
        version = max(fault.generator.choice(versions), harness.history.oldest_version)
        with harness.network.apply_rule(rule):
            await request_rollback(harness, version)
        await retry_until_available(lambda: harness.operator.resume(open_after_s=0.0))


async def vouch_for_second_replica(fault: Fault) -> None:
    """Lose the largest minority, restart another replica with an intact disk, and override its start gate."""
    harness = fault.harness
    async with harness.disk_loss_lock, fault.lock_all_replicas():
        # The damaged replica must be the lost one, or the other two could lack a blob.
        fault.target = harness.corrupt_replica or fault.target
        *lost, restarted = [fault.target, *fault.split_peers()[0]]
        kill_at_once([*lost, restarted])
        restarted.start()
        config = route_as_client(harness.cluster.replica_configs[restarted.name])
        async with GateClient(config.tls) as client:
            await retry_until_available(lambda: client.vouch_for_disk(config.address))
        await fault.wait_for_progress()
        for replica in lost:
            replica.start()


REPLICATED_KINDS = (vouch_for_second_replica,)
FAULT_KINDS = (roll_back_with_lost_replies, *REPLICATED_KINDS)
