"""Time until acknowledgements resume after one replica is lost at the peak of a real-time round.

The lost replica is first made etcd's leader, which is the slower case. A kill closes its connections; a
freeze leaves them silent, like a power cut.
"""

import argparse
import asyncio
import gc
import itertools
import json
import sys
import tempfile
import time
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import Accepted, Batch
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.limits import raise_open_file_limit
from tests.faults.checker import check_history
from tests.faults.harness import Harness, Setup, open_harness
from tests.faults.injection.etcd import move_etcd_leader
from tests.faults.runner import record_client_lags
from tests.faults.workload.fleet import FleetShape

PEAK_FRACTION = 0.6  # Of the quorum. Check-ins then still arrive at their full rate, and so do updates.
WINDOW_S = 10.0  # Batches sent this close to the loss count toward the answer delays.


async def wait_for_updates(harness: Harness, quorum_fraction: float) -> None:
    update_count = quorum_fraction * harness.history.settings.quorum
    while (await harness.operator.get_status(include_replicas=False)).update_count < update_count:
        await asyncio.sleep(0.1)


async def measure_failover(harness: Harness, fault: str, rank: int) -> dict:
    """Lose the leader (`rank` 0) or another replica until the round has ended."""
    round_id = (await harness.wait_for_status(RoundPhase.OPEN)).round_id
    await wait_for_updates(harness, PEAK_FRACTION / 2)
    leader = (await harness.operator.get_status(include_replicas=False)).leader
    target = harness.replicas[sorted(harness.replicas, key=leader.__ne__)[rank]]
    await move_etcd_leader(harness.cluster, target.name)
    await wait_for_updates(harness, PEAK_FRACTION)
    harness.log_event(f"fault: {fault} {target.name}")
    lost_at_s = time.monotonic()
    lags_s = [0.0]
    recorder = asyncio.create_task(record_client_lags(lags_s))
    async with target.lock:
        with target.keep_stopped() if fault == "kill" else target.keep_paused():
            await harness.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
    recorder.cancel()
    return {
        "fault": fault,
        "is_leader": rank == 0,
        "round_id": round_id,
        "lost_at_s": lost_at_s,
        "client_lag_max_s": round(max(lags_s), 2),
    }


def summarize_trial(harness: Harness, lost_at_s: float) -> dict:
    uploads = [item for item in harness.history.select_exchanges(Batch) if item.reply]
    resumed_at_s: dict[int, float] = {}
    for item in sorted(uploads, key=lambda item: item.received_at_s):
        if item.sent_at_s > lost_at_s and isinstance(item.reply, Accepted):
            partition = compute_partition(item.farm_id, harness.cluster.client_config.partition_count)
            resumed_at_s.setdefault(partition, item.received_at_s)
    nearby = [item for item in uploads if abs(item.sent_at_s - lost_at_s) < WINDOW_S]
    delays_s = [item.received_at_s - item.sent_at_s for item in nearby]
    return {
        "resume_s": round(max(resumed_at_s.values()) - lost_at_s, 2),  # In the slowest partition.
        "answer_delay_max_s": round(max(delays_s), 2),
        "updates_in_last_second": sum(
            len(item.request.members) for item in nearby if 0 < lost_at_s - item.sent_at_s < 1
        ),
    }


async def run_trials(options: argparse.Namespace, directory: Path) -> dict:
    setup = Setup(
        seed=options.seed,
        partition_count=options.partitions,
        time_scale=1.0,
        parameter_count=ModelSettings().parameter_count,
        fleet=FleetShape(options.sensors, options.farms, capacity=60, is_erratic=False),
        replica_overrides={"failover_timeout_s": options.timeout_s} if options.timeout_s else {},
        uses_proxies=False,
    )
    async with open_harness(directory, setup) as harness:
        harness.opens_rounds_early = False
        await harness.start_rounds()
        trials = []
        for fault, rank in itertools.product(("kill", "freeze"), range(setup.replica_count)):
            await harness.operator.resume(open_after_s=1.0)
            trials.append(await measure_failover(harness, fault, rank))
            await harness.wait_until_ready(*harness.replicas)
            (outcome,) = await harness.operator.list_rounds(limit=1)
            trials[-1] |= summarize_trial(harness, trials[-1].pop("lost_at_s"))
            trials[-1] |= {"phase": outcome.phase, "publish_delay_s": outcome.publish_delay_s}
            print(json.dumps(trials[-1]), file=sys.stderr)
        await harness.complete_history()
    return {"trials": trials, "violations": check_history(harness.history)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=40_000)
    parser.add_argument("--farms", type=int, default=240, help="every fourth farm has two gateways")
    parser.add_argument("--partitions", type=int, default=1)
    parser.add_argument("--timeout-s", type=float, help="the replicas' failover_timeout_s")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="keep the cluster's logs and data there")
    options = parser.parse_args()
    raise_open_file_limit()
    gc.disable()  # A collection over the history would stall the clients and inflate the measured times.
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(run_trials(options, options.output_directory or Path(directory)))))


if __name__ == "__main__":
    main()
