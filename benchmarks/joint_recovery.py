"""Reconstruct synthetic farms' readings from all of a gateway's noised figures together. Requires PyTorch.

First it seals batches with the gateway's code, and measures their signal ratio under each schedule: "8b/96"
is 96 rounds at 8 bits. Then it prints the percent that the best estimate gains on its prior, on farms outside
its pool. Each farm's signal comes from the gateway's code, and the noise is drawn at the measured ratio,
which allows hundreds of farms per cell. A control has 1,000 times the signal. The `crafted` rows assume an
operator who publishes weights that are made to reveal the temperature (journal/independent-recovery.md).
Set TMPDIR to a memory file system, because each batch writes the ledger.
"""

import argparse
import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import normalize

from joulefed.learning.held_out import find_held_out_rows
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.protocol.tensors import Tensor as NamedTensor
from joulefed.protocol.tensors import TensorKind
from loss_recovery import compute_losses, list_versions, predict_risks
from quality.federation import Federation
from quality.posterior import (
    NOISE_DRAW_COUNT,
    Products,
    compute_gain,
    compute_products,
    measure_gain,
    sum_products,
)
from quality.reconstruction import VALUE_COUNT, WIDTHS, Layers, compute_update, list_windows, measure_errors
from quality.released_figures import Schedule, measure_signal_ratios, release_score_signals, seal_signals
from quality.synthetic_farms import Farm, generate_farms

PRECISIONS = (32, 8, 4, 1)
MODEL_COUNT = 4
HELD_OUT_DAY_COUNT = 18  # As after 90 days.
TRAINING_STEP_COUNTS = {"untrained": 0, "trained": 400}
# The model "normalizing" is the trained one with running statistics of its raw inputs, the worst case.
NORMALIZING_TENSORS = (
    NamedTensor("weights", (VALUE_COUNT,)),
    NamedTensor("running_mean", WIDTHS[:1], TensorKind.MEAN),
    NamedTensor("running_var", WIDTHS[:1], TensorKind.VARIANCE),
)
EXAMPLE_ROUND_COUNT = 10
DISTINCT_VERSION_COUNT = 20  # The scored versions repeat, which lets their noise be averaged.
CONTROL_FACTOR = 1000.0  # Of the signal, in place of no noise.


class Case(NamedTuple):
    model: str
    day_count: int
    sensor_count: int
    # "own" are the farm's, which the estimate does not know. "equal" are all 1, and so are "one day",
    # but the other days' gradients are 0 and only that day's error counts. "known" are the farm's too.
    labels: str = "own"

    @property
    def has_scores(self) -> bool:
        return self.day_count > 1 and self.labels == "own" and self.model not in ("example", "normalizing")


CASES = [
    *itertools.starmap(Case, itertools.product(TRAINING_STEP_COUNTS, (1, 32), (1, 30), ("own", "equal"))),
    *(Case(model, 32, count, "one day") for model in TRAINING_STEP_COUNTS for count in (1, 30)),
    *(Case(model, 4, 30, "equal") for model in TRAINING_STEP_COUNTS),
    Case("example", 32, 1),
    Case("normalizing", 32, 30),
    Case("normalizing", 32, 1, "one day"),
    *itertools.starmap(Case, itertools.product(("crafted",), (1, 32), (1, 30))),
    *itertools.starmap(Case, itertools.product(TRAINING_STEP_COUNTS, (32,), (1, 30), ("known",))),
]


def craft_version(windows: Tensor, cold_logit: float, warm_logit: float) -> Layers:
    """Return a network whose output shows whether a window is warmer than the median of `windows` (n, 96).

    Its third unit is large and has no effect, so an update is nearly the mean error times one direction.
    """
    weights = torch.tensor((1.0, 0.0)).repeat(windows.shape[-1] // 2)
    sums = windows @ weights
    hidden = (torch.cat((weights, -sums.median()[None])) / sums.std()).repeat(3, 1)
    hidden[:2, -1] += torch.tensor((0.25, -0.25))
    hidden[2] = 0
    hidden[2, -1] = 1000
    slope = 2 * (warm_logit - cold_logit)
    return [hidden, torch.tensor([[slope, -slope, 0.0, cold_logit]])]


@dataclass(eq=False)
class Evaluation:
    pool_count: int
    target_count: int
    round_counts: list[int]
    total_ratio: float
    seed: int
    is_autumn: bool

    def generate_fleet(self, sensor_count: int) -> Iterator[Farm]:
        """Yield the pool, and then the targets."""
        yield from generate_farms(self.pool_count, 2 * self.seed, sensor_count)
        yield from generate_farms(self.target_count, 2 * self.seed + 1, sensor_count)

    @cache  # noqa: B019
    def stack_fleet(self, sensor_count: int) -> tuple[Tensor, Tensor]:
        """Return the windows (farm, plot, day, 96) and the bits (farm, plot, day)."""
        windows, bits = zip(*map(list_windows, self.generate_fleet(sensor_count)), strict=True)
        return torch.stack(windows), torch.stack(bits)

    @cache  # noqa: B019
    def list_model_versions(self, model: str) -> tuple[Layers, list[Layers]]:
        """Return the version that the farms train, and those that they score, with the best first."""
        windows, bits = (part[: self.pool_count].flatten(0, 2) for part in self.stack_fleet(1))
        if model == "crafted":  # The scored ones are of a second model.
            scored = [craft_version(windows, 6, 0), craft_version(windows, 0, 6)]
            return craft_version(windows, -3, 3), scored
        step_count = TRAINING_STEP_COUNTS.get(model, TRAINING_STEP_COUNTS["trained"])
        versions = list_versions(windows, bits, DISTINCT_VERSION_COUNT, step_count)
        return versions[0], versions

    @cache  # noqa: B019
    def measure_ratios(self, sensor_count: int, day_count: int) -> dict[str, float]:
        """Return the batches' signal ratio by schedule."""
        round_count = max(self.round_counts)
        ratios = {}
        for bits in PRECISIONS:
            schedule = Schedule(round_count, bits)
            row = measure_signal_ratios(
                sensor_count, day_count, schedule, self.total_ratio, self.round_counts
            )
            ratios |= {f"{bits}b/{count}": ratio for count, ratio in zip(self.round_counts, row, strict=True)}
        schedules = {
            "resealed": Schedule(1, batches_per_round=round_count),
            "restarts": Schedule(round_count, restarts=True),
            "models": Schedule(round_count, batches_per_round=MODEL_COUNT, has_further_models=True),
            "10 farms": Schedule(round_count, farm_count=10),
        }
        for name, schedule in schedules.items():
            counts = [schedule.round_count * schedule.batches_per_round]
            (ratios[name],) = measure_signal_ratios(
                sensor_count, day_count, schedule, self.total_ratio, counts
            )
        print(f"Signal ratios of {day_count} days and {sensor_count} sensors:", format_row(ratios, ".2f"))
        return ratios

    def compute_updates(self, case: Case, days: np.ndarray) -> Iterator[Tensor]:
        """Yield each farm's updates (sensor, value)."""
        if case.model == "example":
            federation = Federation(generate_farms(10, 2 * self.seed, 2), known_days=days)
            weights = federation.trainer.initialize_weights()
            for round_id in range(EXAMPLE_ROUND_COUNT):
                weights = federation.run_round(weights, round_id)
            for farm in self.generate_fleet(case.sensor_count):
                updates = federation.train_farm(weights, farm, farm.plots, 1).updates
                yield torch.stack([torch.from_numpy(update.delta.ravel()) for update in updates])
            return
        layers, _ = self.list_model_versions(case.model)
        shares = torch.eye(len(days))[0] if case.labels == "one day" else 1.0
        variance, mean = torch.var_mean(self.stack_fleet(1)[0][: self.pool_count, 0, days], (0, 1))
        for windows, bits in zip(*self.stack_fleet(case.sensor_count), strict=True):
            known_bits = bits if case.labels in ("own", "known") else torch.ones_like(bits)
            parts = [compute_update(layers, windows[:, days], known_bits[:, days], shares)]
            if case.model == "normalizing":
                variances, means = torch.var_mean((windows[:, days] - mean) / variance.sqrt(), 1)
                parts += [means, variances - 1]
            yield torch.cat(parts, 1)

    def observe_batches(self, case: Case, days: np.ndarray) -> Products:
        """Return the products at a signal ratio of 1."""
        schedule = Schedule(1)
        if case.model == "normalizing":  # In a small fleet, statistics and gradients have the same noise.
            schedule = Schedule(1, farm_count=1, tensors=NORMALIZING_TENSORS)
        signals = None
        for index, updates in enumerate(self.compute_updates(case, days)):
            (signal,) = seal_signals(updates, case.day_count, schedule, self.total_ratio)
            if signals is None:
                signals = torch.empty(self.pool_count + self.target_count, len(signal))
            signals[index] = signal
        signals /= signals.norm(dim=1).max()
        return compute_products(signals, self.pool_count)

    def observe_scores(self, case: Case, days: np.ndarray) -> Products:
        """The trainer has the example's metric, the mean error."""
        _, (best, *later) = self.list_model_versions(case.model)
        indexes = [0] + [1 + index % len(later) for index in range(max(self.round_counts))]
        rows = []
        for windows, bits in zip(*self.stack_fleet(case.sensor_count), strict=True):
            held_out = windows[:, days]
            risks = torch.stack([predict_risks(layers, held_out) for layers in (best, *later)])
            is_one = bits[:, days].bool()
            zero_losses, one_losses = compute_losses(risks).unbind(-1)
            losses = torch.where(is_one, one_losses, zero_losses).mean((1, 2))[indexes]
            metrics = ((risks - bits[:, days]).mean((1, 2))[indexes] + 1) / 2
            rows.append(release_score_signals(losses.tolist(), metrics.tolist(), len(days), self.total_ratio))
        return compute_products(torch.tensor(rows), self.pool_count)

    def measure_gains_with_labels(
        self, case: Case, days: np.ndarray, factors: dict[str, float]
    ) -> dict[str, tuple[float, float]]:
        """The pool's updates are computed again with each target's labels. Every update is fully clipped."""
        layers, _ = self.list_model_versions(case.model)
        pool = self.stack_fleet(1)[0][: self.pool_count, 0, days]
        errors = {name: [] for name in factors}
        farms = zip(*self.stack_fleet(case.sensor_count), self.compute_updates(case, days), strict=True)
        for windows, bits, updates in itertools.islice(farms, self.pool_count, None):
            figures = torch.cat((compute_update(layers, pool, bits[:, days].mean(0)), updates.mean(0)[None]))
            figures = normalize(figures)
            noise = torch.randn(NOISE_DRAW_COUNT, VALUE_COUNT) @ figures[:-1].T
            products = figures[:-1] @ figures[-1]
            target = windows[:1, days]
            prior_errors = measure_errors(pool.mean(0), target, True)
            scales = torch.tensor(list(factors.values()))[:, None, None]
            estimates = torch.tensordot((scales**2 * products + scales * noise).softmax(-1), pool, 1)
            for name, draws in zip(factors, estimates, strict=True):
                errors[name].append((prior_errors, measure_errors(draws, target, True)))
        return {name: compute_gain(np.array(rows)) for name, rows in errors.items()}

    def measure_gains(self, case: Case) -> dict[str, tuple[float, float]]:
        ratios = self.measure_ratios(case.sensor_count, case.day_count)
        is_held_out = find_held_out_rows("farm", generate_farms(1, 0, 1)[0].plots[0].labels.times_s)
        order = -1 if self.is_autumn else 1
        held_out_days = np.flatnonzero(is_held_out)[::order][:HELD_OUT_DAY_COUNT].copy()
        days = np.flatnonzero(~is_held_out)[::order][: case.day_count].copy()
        first_plots = self.stack_fleet(case.sensor_count)[0][:, 0]
        windows = first_plots[:, days[:1] if case.labels == "one day" else days]
        factors = {"control": CONTROL_FACTOR} | ratios
        if case.labels == "known":
            return self.measure_gains_with_labels(case, days, factors)
        batches = self.observe_batches(case, days)
        gains = {
            name: measure_gain(batches.scale_signal(factor), windows) for name, factor in factors.items()
        }
        if case.has_scores:
            scores = self.observe_scores(case, held_out_days)
            held_out = first_plots[:, held_out_days]
            gains["scores' control"] = measure_gain(scores.scale_signal(CONTROL_FACTOR), held_out)
            gains["scores"] = measure_gain(scores, held_out)
            joint = sum_products(scores, batches.scale_signal(max(ratios.values())))
            gains["joint"] = max(measure_gain(joint, windows), measure_gain(joint, held_out))
        return gains


def format_row(figures: dict[str, float], number_format: str) -> str:
    return ", ".join(f"{name} {figure:{number_format}}" for name, figure in figures.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pool-farms", type=int, default=1000)
    parser.add_argument("--trials", type=int, default=500, help="Farms per cell.")
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 96, 672])
    parser.add_argument("--signal-ratio", type=float, default=DEFAULT_SIGNAL_RATIO)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--autumn", action="store_true", help="Use the season's last days, not its first.")
    parser.add_argument("--cases", type=int, nargs="+", default=range(len(CASES)), help="Indexes in CASES.")
    options = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(options.seed)
    evaluation = Evaluation(
        options.pool_farms, options.trials, options.rounds, options.signal_ratio, options.seed, options.autumn
    )
    for index in options.cases:
        gains = evaluation.measure_gains(CASES[index])
        max_error = max(error for name, (_, error) in gains.items() if "control" not in name)
        row = format_row({name: gain for name, (gain, _) in gains.items()}, ".1f")
        print(f"{index} {CASES[index]}, standard errors up to {max_error:.1f}: {row}", flush=True)


if __name__ == "__main__":
    main()
