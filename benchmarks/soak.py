"""Memory, open files and disk use of three real replicas over many consecutive rounds."""

import argparse
import json
import sys
import tempfile
from collections import Counter
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from joulefed.protocol.outcomes import RoundPhase
from tests.faults.checker import check_history
from tests.faults.harness import Setup, open_harness
from tests.faults.injection.replica import Replica
from tests.faults.runner import count_outcomes
from tests.faults.workload.fleet import FleetShape

SAMPLE_COUNT = 10
FILE_PATTERNS = {
    "etcd_database_bytes": "etcd/member/snap/db",
    "etcd_log_bytes": "etcd/member/wal/*",
    "segment_bytes": "blobs/*/*/segment.*",
    "blob_bytes": "blobs/*/*/*",
}


def measure_replica(replica: Replica) -> Counter:
    """Return the totals of each kind of process and file."""
    usage = Counter()
    with replica.keep_paused():
        for index, process in enumerate(replica.list_processes()):
            role = "supervisor" if index == 0 else "etcd" if process.name() == "etcd" else "workers"
            usage[f"{role}_rss_bytes"] += process.memory_info().rss
            usage[f"{role}_open_file_count"] += process.num_fds()
        for name, pattern in FILE_PATTERNS.items():
            usage[name] = sum(path.stat().st_size for path in replica.disk.directory.glob(pattern))
    return usage


async def run_rounds(options: argparse.Namespace, directory: Path) -> dict:
    fleet = FleetShape(sensor_count=options.sensors, farm_count=max(options.sensors // 48, 4))
    samples = []
    async with open_harness(directory, Setup(fleet=fleet, retention_s=3000.0, uses_proxies=False)) as harness:
        await harness.start_rounds()
        pids = {process.pid for replica in harness.replicas.values() for process in replica.list_processes()}
        for number in range(1, SAMPLE_COUNT + 1):
            round_id = options.rounds * number // SAMPLE_COUNT
            while (await harness.wait_for_status(*RoundPhase)).round_id < round_id:
                pass
            highest = Counter()
            for replica in harness.replicas.values():
                highest |= measure_replica(replica)
            samples.append({"round_id": round_id, **highest})
            print(json.dumps(samples[-1]), file=sys.stderr)
        pids -= {process.pid for replica in harness.replicas.values() for process in replica.list_processes()}
        await harness.complete_history()
    return {
        "samples": samples,  # Each value is the highest of the three replicas.
        "restarted_process_count": len(pids),
        "counts": count_outcomes(harness.history),
        "violations": check_history(harness.history),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=500)
    parser.add_argument("--sensors", type=int, default=960)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(run_rounds(options, Path(directory)))))


if __name__ == "__main__":
    main()
