"""Reconstruct synthetic farms' readings from the batches that a gateway's own code seals. Requires PyTorch.

Prints by how many percent each estimate lowers the mean absolute error of its prior, in the channel where it
gains most. quality/reconstruction.py has the estimates. The prior of the last two knows the farm's level, and
has only other weather. Set TMPDIR to a memory file system, because each batch writes the ledger.
"""

import argparse
import itertools
import math
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch

from joulefed.gateway.backhaul.sealing import SealTerms
from joulefed.learning.block_sums import decode_block_sums
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO, REFILL_INTERVAL_S, NoiseBudget
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import ModelTerms
from joulefed.protocol.settings import ModelLayout
from quality.posterior import compute_gain
from quality.reconstruction import (
    VALUE_COUNT,
    Estimator,
    Observation,
    build_informed_pool,
    compute_update,
    list_windows,
    measure_errors,
    train_layers,
)
from quality.released_figures import sum_sensors
from quality.synthetic_farms import DAY_COUNT, generate_farms

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tests.support.sealing import create_sealer

POOL_FARM_COUNT = 1500
ROUND_COUNTS = (1, 96, 672)
PRECISIONS = (32, 8, 4, 1)
RESEAL_COUNT = 672  # Of one round's updates, as if the coordinator refused every batch.
BLOCK_SIZE = 256
DITHERED_BLOCK_COUNT = 128  # The fewest that are coded in 1 bit. The network fills a quarter.
UPDATE_NORM = 9.0  # Nearly `round.clip_norm`, so that every batch has as much signal as its budget allows.
METHODS = ("row space", "matching", "posterior", "regression", "level: post.", "level: regr.")
NO_NOISE = "no noise"


class Case(NamedTuple):
    training_step_count: int  # Of the model that the farm trains.
    day_count: int
    sensor_count: int
    has_dominant_day: bool = False  # The other days' gradients are 0, and only this day's error counts.


CASES = [
    *itertools.starmap(Case, itertools.product((0, 400), (1, 32), (1, 30))),
    Case(0, 4, 1),
    Case(400, 32, 1, has_dominant_day=True),
]


@cache
def generate_pool() -> tuple[torch.Tensor, torch.Tensor]:
    windows, bits = zip(*map(list_windows, generate_farms(POOL_FARM_COUNT, 0, plot_count=1)), strict=True)
    return torch.cat(windows), torch.cat(bits)


@cache
def train_model(step_count: int) -> list[torch.Tensor]:
    windows, bits = generate_pool()
    return train_layers(windows.flatten(0, 1), bits.flatten(), step_count)


def observe_batches(
    updates: torch.Tensor, day_count: int, precision_bits: int, round_ids: list[int], total_ratio: float
):
    """Seal `updates` once per round id. Yield the best combination of the batches so far after each."""
    block_count = DITHERED_BLOCK_COUNT if precision_bits == 1 else math.ceil(VALUE_COUNT / BLOCK_SIZE)
    layout = ModelLayout(block_count, BLOCK_SIZE)
    part = sum_sensors(updates * UPDATE_NORM / updates.norm(dim=1).max(), day_count, layout)
    unix_time_s = 1e9
    budget = NoiseBudget()  # The coordinator can compute each batch's signal ratio.
    weighted_sum = np.zeros(VALUE_COUNT)
    squared_ratio = 0.0
    with tempfile.TemporaryDirectory() as directory:
        sealer = create_sealer(Path(directory), lambda: unix_time_s, update_signal_ratio=total_ratio)
        for round_id in round_ids:
            unix_time_s = 1e9 + REFILL_INTERVAL_S * round_id
            terms = SealTerms(round_id, 0, precision_bits, 10.0, get_table(layout), ModelTerms())
            batch = sealer.seal_batch([part], terms)
            assert batch.precision_bits == precision_bits
            _, weights, sums = decode_block_sums(batch, layout)
            values = (sums / weights[:, None]).ravel()[:VALUE_COUNT]
            ratio, budget = budget.spend_on_batch(round_id, unix_time_s, part.members.values(), total_ratio)
            noise_std = values.std()  # With the coding's.
            ratio *= batch.noise_std / noise_std
            weighted_sum += ratio * values / noise_std
            squared_ratio += ratio**2
            combined_ratio = math.sqrt(squared_ratio)
            yield Observation(torch.from_numpy(weighted_sum / combined_ratio).float(), combined_ratio)


def list_observations(updates: torch.Tensor, day_count: int, total_ratio: float) -> dict[str, Observation]:
    mean = updates.mean(0)
    observations = {NO_NOISE: Observation(1e5 * mean / mean.norm(), 1e5)}
    for precision_bits in PRECISIONS:
        round_ids = list(range(1, max(ROUND_COUNTS) + 1))
        combinations = list(observe_batches(updates, day_count, precision_bits, round_ids, total_ratio))
        for round_count in ROUND_COUNTS:
            observations[f"{precision_bits} bits, {round_count} rounds"] = combinations[round_count - 1]
    *_, observations["32 bits, resealed"] = observe_batches(
        updates, day_count, 32, [1] * RESEAL_COUNT, total_ratio
    )
    return observations


def run_trial(case: Case, total_ratio: float, seed: int) -> dict[tuple[str, str], np.ndarray]:
    """Return the errors (prior or estimate, channel) on one new farm, by observation and method."""
    torch.set_num_threads(1)
    windows, bits = list_windows(generate_farms(1, seed, case.sensor_count)[0])
    first_day = np.random.default_rng((seed, 1)).integers(DAY_COUNT - case.day_count)
    days = slice(first_day, first_day + case.day_count)
    pool, _ = generate_pool()
    informed_pool = build_informed_pool(pool, windows)
    windows = windows[:, days]
    bits = bits[:, days]
    layers = train_model(case.training_step_count)
    scored_days = slice(1 if case.has_dominant_day else None)
    shares = torch.zeros(case.day_count)
    shares[scored_days] = 1
    plain = Estimator(layers, pool[:, days], bits.mean(0), shares)
    informed = Estimator(layers, informed_pool[:, days], bits.mean(0), shares)
    methods = (
        (plain.prior_mean, plain.estimate_from_row_space),
        (plain.centroids, plain.estimate_by_gradient_matching),
        (plain.prior_mean, plain.estimate_posterior_mean),
        (plain.prior_mean, plain.estimate_by_regression),
        (informed.prior_mean, informed.estimate_posterior_mean),
        (informed.prior_mean, informed.estimate_by_regression),
    )
    updates = compute_update(layers, windows, bits, shares)
    errors = {}
    for name, observation in list_observations(updates, case.day_count, total_ratio).items():
        for method, (prior, estimate_windows) in zip(METHODS, methods, strict=True):
            is_ordered = prior is not plain.centroids
            rows = scored_days if is_ordered else slice(None)
            pair = (prior[rows], estimate_windows(observation)[rows])
            errors[name, method] = np.array(
                [measure_errors(estimates, windows[:, scored_days], is_ordered) for estimates in pair]
            )
    for method in METHODS:  # Four draws of the noise, and so a lower standard error.
        rows = [errors[f"{bits} bits, {max(ROUND_COUNTS)} rounds", method] for bits in PRECISIONS]
        errors["all precisions", method] = np.mean(rows, axis=0)
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=40, help="Farms per case.")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--signal-ratio", type=float, default=DEFAULT_SIGNAL_RATIO)
    parser.add_argument("--cases", type=int, nargs="+", default=range(len(CASES)), help="Indexes in CASES.")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes, get_context("spawn")) as pool:
        for index in arguments.cases:
            first_seed = arguments.first_seed + index * arguments.trials
            seeds = range(first_seed, first_seed + arguments.trials)
            trials = list(pool.map(partial(run_trial, CASES[index], arguments.signal_ratio), seeds))
            prior = np.mean([trial[NO_NOISE, "posterior"][0] for trial in trials], axis=0)
            print(f"\n{CASES[index]}: the prior's error is {prior[0]:.1f} °C and {prior[1]:.1f}% humidity")
            print(f"{'':22}" + "".join(f"{method:>14}" for method in METHODS))
            gains = defaultdict(list)
            for name, method in trials[0]:
                gains[name].append(compute_gain(np.array([trial[name, method] for trial in trials])))
            for name, row in gains.items():
                print(
                    f"{name:22}" + "".join(f"{gain:7.1f} ± {error:4.1f}" for gain, error in row), flush=True
                )


if __name__ == "__main__":
    main()
