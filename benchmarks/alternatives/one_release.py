"""A rejected design: each farm spends its whole noise budget on one update in a subspace. Requires PyTorch.

It prints the test loss of a ReLU network on ten synthetic farms, by subspace and signal ratio. Every choice
favours the design: updates have no coding, the principal subspace comes from other farms of the same kind,
and the step size is the best on the test days (journal/fine-tuning.md).
"""

import argparse
import math
import sys
from itertools import pairwise
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from quality.federation import build_inputs
from quality.synthetic_farms import HISTORY_DAY_COUNT, TEST_DAYS, Farm, generate_farms

WIDTHS = (96, 512, 768, 64, 1)
SIGNAL_RATIOS = (1.1, 3.5, 11.0)
STEP_SIZES = (0.03, 0.06, 0.12, 0.25, 0.5, 1.0, 2.0)
LOCAL_STEP_COUNT = 40
LEARNING_RATE = 0.05


def build_network() -> nn.Module:
    layers: list[nn.Module] = []
    for input_count, output_count in pairwise(WIDTHS):
        linear = nn.Linear(input_count, output_count)
        nn.init.normal_(linear.weight, 0, input_count**-0.5)
        nn.init.zeros_(linear.bias)
        layers += [linear, nn.ReLU()]
    return nn.Sequential(*layers[:-1], nn.Flatten(0))


def list_inputs(farms: list[Farm], days: slice) -> Tensor:
    plots = [plot for farm in farms for plot in farm.plots]
    return torch.cat([build_inputs(plot.readings, plot.labels.times_s[days])[0] for plot in plots])


def compute_loss(network: nn.Module, weights: Tensor, inputs: Tensor, labels: Tensor) -> Tensor:
    nn.utils.vector_to_parameters(weights, network.parameters())
    return nn.functional.binary_cross_entropy_with_logits(network(inputs), labels)


def compute_gradient(network: nn.Module, output: Tensor) -> Tensor:
    return nn.utils.parameters_to_vector(torch.autograd.grad(output, list(network.parameters())))


def train_farm(network: nn.Module, initial: Tensor, farm: Farm, basis: Tensor | None) -> Tensor:
    """Return the farm's update, of norm 1, within the span of the rows of `basis`."""
    inputs = list_inputs([farm], slice(HISTORY_DAY_COUNT))
    labels = torch.from_numpy(np.concatenate([plot.labels.values[:HISTORY_DAY_COUNT] for plot in farm.plots]))
    update = torch.zeros_like(initial)
    for rows in torch.randint(len(labels), (LOCAL_STEP_COUNT, 128)):
        loss = compute_loss(network, initial + update, inputs[rows], labels[rows])
        update -= LEARNING_RATE * project_vector(compute_gradient(network, loss), basis)
    return update / update.norm()


def project_vector(vector: Tensor, basis: Tensor | None) -> Tensor:
    """A basis of one dimension is a mask."""
    if basis is None:
        return vector
    return vector * basis if basis.ndim == 1 else (basis @ vector) @ basis


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--farms", type=int, default=10)
    parser.add_argument("--draws", type=int, default=8, help="Of the noise.")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    network = build_network()
    initial = nn.utils.parameters_to_vector(network.parameters()).detach().clone()
    farms = generate_farms(arguments.farms, 1)
    test_inputs = list_inputs(farms, TEST_DAYS)[::3]
    risks = np.concatenate([plot.risks[TEST_DAYS] for farm in farms for plot in farm.plots])[::3]
    test_risks = torch.from_numpy(risks).float()
    public_inputs = list_inputs(generate_farms(20, 2, plot_count=1), slice(None, None, 20))
    jacobian = torch.stack([compute_gradient(network, network(row[None])[0]) for row in public_inputs])
    principal = torch.linalg.eigh(jacobian @ jacobian.T).eigenvectors.flip(1)[:, :16].T @ jacobian
    principal = nn.functional.normalize(principal, dim=1)
    output_mask = (torch.arange(len(initial)) >= len(initial) - WIDTHS[-2] - 1).float()
    bases = {"all": None, "output layer": output_mask, "16 axes": principal, "4 axes": principal[:4]}
    for name, basis in bases.items():
        mean = torch.stack([train_farm(network, initial, farm, basis) for farm in farms]).mean(0)
        noises = [project_vector(torch.randn(len(initial)), basis) for _ in range(arguments.draws)]
        for signal_ratio in (*SIGNAL_RATIOS, math.inf):
            updates = [mean + noise / (signal_ratio * math.sqrt(len(farms))) for noise in noises]
            with torch.no_grad():
                losses = [
                    [compute_loss(network, initial + size * row, test_inputs, test_risks) for row in updates]
                    for size in STEP_SIZES
                ]
            print(f"{name}, signal ratio {signal_ratio}: {np.mean(losses, axis=1).min():.3f}", flush=True)


if __name__ == "__main__":
    main()
