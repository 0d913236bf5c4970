"""The coordinator's CPU time for the fleet's loss and its outliers: per round, and per batch."""

import argparse
import json
import time
import timeit

import msgspec
import numpy as np

from joulefed.coordinator.log.formats import GatewayEntry
from joulefed.coordinator.log.records import Control, encode_stored
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.quality import assess_quality, collect_figures
from joulefed.learning.block_sums import BlockSums
from joulefed.protocol.messages import GatewayProfile, LossSums, Scores
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.quality import GatewayFigures
from joulefed.protocol.settings import ModelSettings, RoundSettings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, default=7500)
    gateways, model = range(parser.parse_args().gateways), ModelSettings()
    partition, sums = Partition(0), LossSums(48, 22.0, 60.0, 33.0)
    fields = {"label_policy": LabelPolicy.RANDOMIZED, "scores": Scores(sums, sums)}
    partition.registry.register_gateways(
        [GatewayEntry(f"farm{index}", "g", 1, 1, GatewayProfile(60, 4, 4.0), **fields) for index in gateways]
    )
    control = Control(partition_count=1, model=model, settings=RoundSettings(quorum=1), is_paused=False)
    block_sums = BlockSums(np.zeros(1, np.uint32), np.ones(1), np.ones((1, model.block_size), np.float32))

    def add_batches() -> None:
        for gateway in gateways:
            partition.update_sizes.add_batch(0, gateway, block_sums, 1)

    def assess_round() -> None:
        encoded = encode_stored(collect_figures(partition, control, 0.0))
        assess_quality([msgspec.msgpack.decode(encoded, type=GatewayFigures)])

    batches_s, round_s = (
        timeit.timeit(call, timer=time.process_time, number=20) / 20 for call in (add_batches, assess_round)
    )
    print(json.dumps({"cpu_s_per_round": round_s, "cpu_s_per_batch": batches_s / len(gateways)}))


if __name__ == "__main__":
    main()
