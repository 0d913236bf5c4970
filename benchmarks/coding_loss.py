"""Held-out loss and bytes of two dense networks under each coding, with and without the privacy noise.

The runs of one seed have the same data, jobs and noise. They use the gateway's and the leader's
functions, in one process each. Requires PyTorch.
"""

import argparse
import itertools
import math
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from alternatives.dense_codings import RotatedSigns, StochasticRounding
from joulefed.learning.aggregation import Accumulator, Update, build_batch
from joulefed.learning.block_sums import decode_block_sums, round_batch
from joulefed.learning.blocks import ModelSlice, Values
from joulefed.learning.buffer_coding import encode_buffers, split_buffers
from joulefed.learning.clipping import bound_update
from joulefed.learning.history_sample import sample_history
from joulefed.learning.noise import (
    DEFAULT_SIGNAL_RATIO,
    NoiseBudget,
    WeightedDays,
    add_noise,
    compute_noise_std,
)
from joulefed.learning.steps import add_whole_step, compute_change, compute_version, encode_step
from joulefed.learning.tensor_kinds import infer_kind
from joulefed.learning.tensors import TensorTable, get_model_table
from joulefed.learning.validation import find_batch_errors
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelSettings
from load.command_line import parse_count, report_progress, run_benchmark
from quality.federation import Federation, create_trainer
from quality.night_minimum import MinimumFederation, MinimumTrainer, build_minimum_network, label_minimums
from quality.synthetic_farms import Farm, generate_farms

# Of (batches, steps): a `precision_bits`, or a rejected coding at about the same size as 1 bit.
CODINGS = {
    "float32": (32, 32),
    "4_bits": (4, 4),
    "dithered": (1, 1),
    "dithered_batches": (1, 32),
    "dithered_steps": (32, 1),
    "stochastic": (StochasticRounding(3.7), StochasticRounding(7.0)),
    "rotated": (RotatedSigns(0.0), RotatedSigns(1.55)),
}
PERIOD_S = 900.0


class Run(NamedTuple):
    task: str
    has_noise: bool
    coding: str
    seed: int


def create_federation(task: str, farms: list[Farm]) -> Federation:
    if task == "example":
        return Federation(farms)
    network = build_minimum_network()
    return MinimumFederation(label_minimums(farms), MinimumTrainer(create_trainer(network).layout, network))


def describe_model(trainer) -> ModelSettings:
    arrays = {name: tensor.numpy() for name, tensor in trainer.initial_tensors.items()}
    return ModelSettings(
        trainer="custom",
        parameter_count=trainer.layout.block_count * trainer.layout.block_size,
        tensor_shapes=trainer.shapes,
        tensor_kinds={name: infer_kind(name, array, arrays) for name, array in arrays.items()},
    )


def transmit_values(coding, values: Values, table: TensorTable, seed: bytes) -> tuple[Values, int]:
    """Return `values` after a rejected `coding`, and their encoded size."""
    gradients, buffers = split_buffers(values, table.all_blocks, table, seed)
    lengths = table.list_segment_lengths(0, table.value_count)
    data = coding.encode_values(gradients.ravel(), lengths, seed)
    decoded = coding.decode_values(data, lengths)
    decoded.put(*buffers)
    return decoded.reshape(values.shape), len(data) + len(encode_buffers(buffers))


class Training:
    def __init__(self, options: argparse.Namespace, run: Run) -> None:
        self.federation = create_federation(run.task, generate_farms(options.farms, run.seed))
        self.weights = self.federation.trainer.initialize_weights()
        self.batch_sizes = []
        self.step_sizes = []
        self._model = describe_model(self.federation.trainer)
        self._table = get_model_table(self._model)
        self._run = run
        self._job_count = options.jobs
        self._batch_coding, self._step_coding = CODINGS[run.coding]
        self._budgets = {farm.farm_id: NoiseBudget() for farm in self.federation.farms}
        self._generator = np.random.default_rng(run.seed)

    def run_round(self, round_id: int) -> None:
        sums = Accumulator(self._table.layout)
        for farm in self.federation.farms:
            batch = self._train_farm(farm, round_id)
            if self._run.has_noise:
                batch = self._add_noise(batch, farm)
            sums.add_sums(self._transmit_batch(batch, farm))
        step_id = self._run.seed * 10**6 + round_id
        if self._step_coding == 32:
            self.weights = compute_version(self.weights, sums, self._table, 32, step_id)
            self.step_sizes.append(self.weights.nbytes)
        elif isinstance(self._step_coding, int):
            parts = encode_step(sums, self.weights, self._table, self._step_coding, step_id)
            add_whole_step(self.weights, parts)
            self.step_sizes.append(len(encode_message(parts)))
        else:
            change = compute_change(sums, self.weights, self._table).astype(np.float32)
            change, size_bytes = transmit_values(self._step_coding, change, self._table, b"%d" % step_id)
            self.weights += change
            self.step_sizes.append(size_bytes)

    def _train_farm(self, farm: Farm, round_id: int) -> Batch:
        settings = self.federation.settings
        base = ModelSlice(self._table.all_blocks, self.weights)
        updates = {}
        for index in self._generator.permutation(len(farm.plots))[: self._job_count]:
            plot = farm.plots[index]
            labels = sample_history(self.federation.get_training_labels(farm, plot), plot.plot_id, round_id)
            writable_slice = base._replace(values=self.weights.copy())
            trained = self.federation.trainer.train_slice(writable_slice, plot.readings, labels)
            update = Update(base.blocks, trained.values - self.weights, trained.example_count)
            updates[plot.plot_id], _ = bound_update(
                update, base, self._table, settings.clip_norm, settings.max_weight
            )
        return build_batch(round_id, round_id - 1, updates)

    def _add_noise(self, batch: Batch, farm: Farm) -> Batch:
        members = [WeightedDays(member.weight, int(member.weight)) for member in batch.members]
        budget = self._budgets[farm.farm_id]
        signal_ratio, self._budgets[farm.farm_id] = budget.spend_on_batch(
            batch.round_id, PERIOD_S * batch.round_id, members, DEFAULT_SIGNAL_RATIO
        )
        noise_std = compute_noise_std(self._table.layout, 1 / len(self.federation.farms), None)
        noise_std *= self._budgets[farm.farm_id].noise_fraction
        block_sums = decode_block_sums(batch, self._table.layout)
        noised = add_noise(
            block_sums,
            block_sums.weights[0],
            self._table,
            noise_std,
            signal_ratio,
            self._generator.bytes,
        )
        return replace(batch, sums=noised.sums.tobytes(), noise_std=noise_std)

    def _transmit_batch(self, batch: Batch, farm: Farm):
        settings = self.federation.settings
        if isinstance(self._batch_coding, int):
            batch = round_batch(batch, self._table, self._batch_coding, settings.clip_norm)
            if errors := find_batch_errors([batch], self._model, settings):
                raise RuntimeError(f"an honest batch of round_id={batch.round_id} is invalid: {errors[0]}")
            self.batch_sizes.append(len(encode_message(batch)))
            return decode_block_sums(batch, self._table.layout)
        block_sums = decode_block_sums(batch, self._table.layout)
        seed = f"{farm.farm_id} {batch.round_id}".encode()
        values, size_bytes = transmit_values(self._batch_coding, block_sums.sums, self._table, seed)
        self.batch_sizes.append(size_bytes)
        return block_sums._replace(sums=values)


def train_model(options: argparse.Namespace, run: Run) -> tuple[float, float, float, float]:
    """Return the best and the mean held-out loss of the versions, and the bytes of a batch and of a step."""
    training = Training(options, run)
    losses = []
    for round_id in range(1, options.rounds + 1):
        training.run_round(round_id)
        losses.append(training.federation.compute_test_loss(training.weights))
    figures = (min(losses), np.mean(losses), np.mean(training.batch_sizes), np.mean(training.step_sizes))
    report_progress(
        f"{run}: best version {np.argmin(losses) + 1}, " + " ".join(f"{value:.6g}" for value in figures)
    )
    return figures


def summarize_coding(figures: np.ndarray, reference: np.ndarray) -> dict:
    """Both arrays have a row per seed."""
    changes_percent = 100 * (figures[:, :2] / reference[:, :2] - 1)
    best_loss, _, batch_bytes, step_bytes = figures.mean(axis=0).tolist()
    return {
        "best_loss": best_loss,
        "best_loss_change_percent": changes_percent[:, 0].mean(),
        "worst_seed_change_percent": changes_percent[:, 0].max(),
        "mean_loss_change_percent": changes_percent[:, 1].mean(),
        "batch_bytes": math.ceil(batch_bytes),
        "step_bytes": math.ceil(step_bytes),
    }


async def measure_codings(options: argparse.Namespace) -> dict:
    codings = list(dict.fromkeys(["float32", *options.codings]))
    cases = list(itertools.product(options.tasks, [level == "on" for level in options.noise]))
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    runs = [Run(*case, coding, seed) for case in cases for coding in codings for seed in seeds]
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as executor:
        figures = np.array(list(executor.map(partial(train_model, options), runs)))
    tables = figures.reshape(len(cases), len(codings), len(seeds), -1)
    return {
        f"{task}_{'with' if has_noise else 'without'}_noise": {
            coding: {key: float(value) for key, value in summarize_coding(rows, table[0]).items()}
            for coding, rows in zip(codings, table, strict=True)
        }
        for (task, has_noise), table in zip(cases, tables, strict=True)
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", nargs="+", choices=["example", "minimum"], default=["example", "minimum"])
    parser.add_argument("--noise", nargs="+", choices=["on", "off"], default=["on", "off"])
    parser.add_argument("--codings", nargs="+", choices=CODINGS, default=list(CODINGS))
    parser.add_argument("--farms", type=parse_count, default=10)
    parser.add_argument("--jobs", type=parse_count, default=3, help="per farm and round, of its 10 plots")
    parser.add_argument("--rounds", type=parse_count, default=60)
    parser.add_argument("--seeds", type=parse_count, default=3)
    parser.add_argument("--first-seed", type=parse_count, default=1)
    parser.add_argument("--processes", type=parse_count, help="default: one per core")
    run_benchmark(parser, measure_codings)
