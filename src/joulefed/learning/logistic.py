"""Logistic regression with coefficients that are common to all groups, plus each group's own."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from joulefed.learning.blocks import Floats

MAX_ITERATION_COUNT = 30
MAX_STEP_NORM = 1.0  # A longer Newton step can overshoot where the sigmoid is saturated.
CONVERGED_STEP_NORM = 1e-3


class Group(NamedTuple):
    features: Floats  # (n, feature_count)
    offsets: Floats  # (n,): the logits without the fitted coefficients.
    labels: Floats  # (n,), from 0 to 1.
    weights: Floats  # (n,)


def compute_sigmoid(logits: Floats) -> Floats:
    """Return 1 / (1 + exp(-logits)), in a form that cannot overflow."""
    return 0.5 + 0.5 * np.tanh(0.5 * logits)


def fit_groups(groups: Sequence[Group], common_sigmas: Floats, group_sigmas: Floats) -> Floats:
    """Return float64 (len(groups), feature_count): each group's own coefficients plus the common ones.

    They are the most probable ones under normal priors with these sigmas. The groups interact only through
    the common coefficients, so a Newton step eliminates the others and takes time linear in their number.
    """
    common_precision, group_precision = np.diag(common_sigmas**-2), np.diag(group_sigmas**-2)
    common, own = np.zeros(len(common_sigmas)), np.zeros((len(groups), len(common_sigmas)))
    for _ in range(MAX_ITERATION_COUNT):
        derivatives = map(_compute_derivatives, groups, common + own)
        gradients, hessians = map(np.array, zip(*derivatives, strict=True))
        inverses = np.linalg.inv(hessians + group_precision)
        own_steps = np.einsum("gij,gj->gi", inverses, gradients + own @ group_precision)
        common_step = np.linalg.solve(
            common_precision + (hessians - hessians @ inverses @ hessians).sum(axis=0),
            common @ common_precision + gradients.sum(axis=0) - np.einsum("gij,gj->i", hessians, own_steps),
        )
        own_steps -= inverses @ hessians @ common_step
        step_norm = max(np.linalg.norm(common_step + own_steps, axis=1).max(), np.linalg.norm(common_step))
        scale = MAX_STEP_NORM / max(step_norm, MAX_STEP_NORM)
        common, own = common - scale * common_step, own - scale * own_steps
        if step_norm < CONVERGED_STEP_NORM:
            break
    return common + own


def _compute_derivatives(group: Group, coefficients: Floats) -> tuple[Floats, Floats]:
    """Return the gradient and the Hessian of the weighted log loss of `group`."""
    risks = compute_sigmoid(group.offsets + group.features @ coefficients)
    gradient = (group.weights * (risks - group.labels)) @ group.features
    return gradient, (group.features.T * (group.weights * risks * (1 - risks))) @ group.features
