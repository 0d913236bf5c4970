"""Run the models of the start gate, the members and the groups at sizes too large for the test suite."""

import argparse
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from tests.supervisor import test_group_model
from tests.supervisor.start_gate import test_voter_model
from tests.supervisor.start_gate.gate_model import GateModel, LostWriteError
from tests.supervisor.start_gate.growth_model import GrowthModel
from tests.supervisor.start_gate.test_cluster_lives import run_schedules


def explore_gate(unreadable_count: int) -> dict[str, int]:
    """Let `unreadable_count` machines fail to run etcd. Raise LostWriteError if a state loses a write."""
    state_count, unrecoverable = GateModel(unreadable_indexes=tuple(range(unreadable_count))).explore_states()
    return {"state_count": state_count, "unrecoverable_count": len(unrecoverable)}


def run_seed(seed: int) -> str:
    """Return the outcome of one schedule each of groups, of their voters, and of a cluster without groups."""
    try:
        test_group_model.run_schedules([seed])
        test_voter_model.run_schedules([seed])
        return "isolated_start" if run_schedules([seed])["isolated start"] else "recovered"
    except AssertionError as error:
        print(f"seed {seed}: {error}", file=sys.stderr, flush=True)
        return "lost_write" if isinstance(error, LostWriteError) else "stalled"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--schedules", type=int, default=5000)
    parser.add_argument("--unreadable", type=int, choices=range(4), default=3, help="machines of the gate")
    parser.add_argument("--names", type=int, default=6, help="of the replicas in a growth")
    parser.add_argument("--parallel", type=int, default=2)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.schedules)
    with ProcessPoolExecutor(options.parallel) as executor:
        gate = executor.submit(explore_gate, options.unreadable)
        growth = executor.submit(GrowthModel(name_count=options.names).explore_states)
        outcomes = Counter(executor.map(run_seed, seeds, chunksize=20))
    print(json.dumps({"gate": gate.result(), "growth_state_count": growth.result(), "schedules": outcomes}))
    sys.exit(bool(gate.result()["unrecoverable_count"] or outcomes["lost_write"] or outcomes["stalled"]))


if __name__ == "__main__":
    main()
