"""Held-out loss per round of the disease model, in one process and without the planner."""

import argparse
import json
import time

import numpy as np

from joulefed.learning import disease
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.simulation.dataset import Dataset


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=96)
    parser.add_argument("--slice-blocks", type=int, default=4)
    parser.add_argument("--decay", type=float, default=disease.CORRECTION_DECAY)
    parser.add_argument(
        "--fixed", action="store_true", help="select the same quarter of the fleet each round"
    )
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    disease.CORRECTION_DECAY = options.decay

    layout, settings = ModelSettings().layout, RoundSettings(quorum=options.sensors // 4)
    trainer = disease.create_trainer(layout)
    random = np.random.default_rng(options.seed)
    farms = np.sort(random.integers(0, max(options.sensors // 133, 6), options.sensors))
    draws = (random.choice(layout.block_count - 1, options.slice_blocks - 1, replace=False) for _ in farms)
    slices = [np.append(0, np.sort(draw) + 1).astype(np.uint32) for draw in draws]
    dataset = Dataset(options.seed, layout, farms, slices.__getitem__)

    weights = trainer.initialize_weights()
    losses, train_cpu_s = [dataset.compute_held_out_loss(trainer, weights)], 0.0
    for index in range(options.rounds):
        order = np.arange(options.sensors) if options.fixed else random.permutation(options.sensors)
        sensors, time_s = order[: settings.quorum], index * settings.period_s
        start_s = time.process_time()
        weights = dataset.train_version(
            trainer, weights, sensors, time_s, settings.clip_norm, settings.max_weight
        )
        train_cpu_s += time.process_time() - start_s
        losses.append(dataset.compute_held_out_loss(trainer, weights))
    print(json.dumps({"losses": losses, "job_cpu_s": train_cpu_s / options.rounds / settings.quorum}))


if __name__ == "__main__":
    main()
