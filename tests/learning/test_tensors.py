"""A state dictionary with every kind of buffer, from the initial file to a published version."""

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from joulefed.errors import InputError
from joulefed.learning.aggregation import Accumulator, Update, build_batch
from joulefed.learning.block_sums import decode_block_sums, round_batch
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.clipping import bound_update, find_largest_gradient
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_model_table
from joulefed.learning.validation import find_batch_errors
from joulefed.modelfile import (
    count_named_parameters,
    create_initial_weights,
    read_tensor_kinds,
    read_tensor_shapes,
    split_tensors,
)
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.protocol.tensors import TensorKind

SETTINGS = RoundSettings(quorum=1, clip_norm=1.0)
ACTIVATION_STDS = np.geomspace(0.03, 30, 16)
ACTIVATION_MEANS = 2 * ACTIVATION_STDS
STATE = {
    "attention.bias": (np.triu(np.full((4, 4), -np.inf, np.float32), 1), "constant"),
    "attention.is_visible": (np.tri(4, dtype=bool), "constant"),
    "embedding.position_ids": (np.arange(9), "constant"),
    "empty": (np.zeros(0, np.float32), None),
    "hidden.weight": (np.zeros((256, 128), np.float32), None),
    "input_std": (np.float32([8, 18]), None),
    "is_initialized": (np.array(0, np.uint8), "counter"),
    "norm.num_batches_tracked": (np.array(0), "counter"),
    "norm.running_mean": (np.zeros(16, np.float32), "mean"),
    "norm.running_var": (np.ones(16, np.float32), "variance"),
    "norm.weight": (np.ones(16, np.float32), None),
    "pruned.weight_mask": (np.float32([1, 0, 1]), "constant"),
    "spectral.weight_orig": (np.ones(3, np.float32), None),
    "spectral.weight_u": (np.ones(3, np.float32), "statistic"),
    "spectral.weight_v": (np.ones(3, np.float32), "statistic"),
    "variational.log_var": (np.zeros(3, np.float32), None),
    "weight_norm.weight_v": (np.ones(3, np.float32), None),
}


def create_settings(directory, arrays, **fields):
    path = directory / "initial.safetensors"
    safetensors.numpy.save_file(arrays, path)
    return ModelSettings(
        initial_weights=str(path), parameter_count=count_named_parameters(path, None), **fields
    )


@pytest.fixture
def model(tmp_path):
    settings = create_settings(tmp_path, {name: array for name, (array, _) in STATE.items()})
    return replace(
        settings, tensor_shapes=read_tensor_shapes(settings), tensor_kinds=read_tensor_kinds(settings)
    )


def train_job(model, weights):
    """Six steps on activations whose standard deviations differ by a factor of 1,000."""
    trained = weights.copy()
    tensors = split_tensors(trained, model.tensor_shapes)
    tensors["hidden.weight"] += 0.001
    tensors["norm.num_batches_tracked"] += 6
    tensors["is_initialized"][...] = 1
    tensors["norm.running_mean"] += 0.47 * (ACTIVATION_MEANS - tensors["norm.running_mean"])
    tensors["norm.running_var"] += 0.47 * (ACTIVATION_STDS**2 - tensors["norm.running_var"])
    tensors["embedding.position_ids"] += 1
    return Update(np.arange(len(weights), dtype=np.uint32), trained - weights, 7.0)


def publish_update(model, weights, update, precision_bits, round_id=1):
    table = get_model_table(model)
    batch = round_batch(build_batch(round_id, 0, {"s": update}), table, precision_bits, SETTINGS.clip_norm)
    assert find_batch_errors([batch], model, SETTINGS) == {}
    sums = Accumulator(model.layout)
    sums.add_sums(decode_block_sums(batch, model.layout))
    return compute_version(weights, sums, table, precision_bits, round_id)


def bound_job(model, weights, update):
    base = ModelSlice(update.blocks, weights[update.blocks])
    return bound_update(update, base, get_model_table(model), SETTINGS.clip_norm, SETTINGS.max_weight)


def test_kinds_are_inferred_from_the_file(model):
    assert model.tensor_kinds == {name: kind for name, (_, kind) in STATE.items() if kind}


@pytest.mark.parametrize("precision_bits", [1, 4, 8, 32])
def test_every_buffer_follows_training(model, precision_bits):
    initial = weights = create_initial_weights(model)
    for round_id in range(1, 26):
        bounded = bound_job(model, weights, train_job(model, weights))
        assert bounded.gradient_norm == pytest.approx(0.181, abs=0.001)
        weights = publish_update(model, weights, bounded.update, precision_bits, round_id)
        assert (split_tensors(weights, model.tensor_shapes)["norm.running_var"] > 0).all()
    tensors = split_tensors(weights, model.tensor_shapes)
    np.testing.assert_allclose(tensors["norm.running_var"], ACTIVATION_STDS**2, rtol=0.01)
    np.testing.assert_allclose(tensors["norm.running_mean"], ACTIVATION_MEANS, rtol=0.01)
    assert (tensors["norm.num_batches_tracked"], tensors["is_initialized"]) == (150, 1)
    assert tensors["hidden.weight"].mean() == pytest.approx(0.025, rel=0.02)
    for name, tensor in split_tensors(initial, model.tensor_shapes).items():
        if STATE[name][1] == "constant" or name == "input_std":
            np.testing.assert_array_equal(tensors[name], tensor)


@pytest.mark.parametrize("precision_bits", [1, 4, 32])
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_no_valid_batch_makes_a_variance_negative(model, precision_bits, is_upgraded):
    weights = create_initial_weights(model)
    model = replace(model, tensor_kinds=None) if is_upgraded else model
    variances = split_tensors(weights, model.tensor_shapes)["norm.running_var"]
    variances[:] = [-0.5, 0, 1e-44, 1e-38, 2e-20, 1e-6, 1e30, *[1] * 9]
    delta = np.zeros_like(weights)
    split_tensors(delta, model.tensor_shapes)["norm.running_var"][:] = -2.5
    update = Update(np.arange(len(weights), dtype=np.uint32), delta, 1.0)
    for round_id in range(4):
        weights = publish_update(model, weights, update, precision_bits, round_id)
        assert (split_tensors(weights, model.tensor_shapes)["norm.running_var"] >= 0).all()


@pytest.mark.parametrize(
    ("name", "change"),
    [("norm.running_var", 3.3), ("norm.running_mean", np.nan), ("is_initialized", 1e5), ("norm.weight", 0.5)],
)
@pytest.mark.parametrize("precision_bits", [1, 32])
def test_batch_beyond_the_bound_of_a_kind_is_invalid(model, name, change, precision_bits):
    table = get_model_table(model)
    delta = np.zeros_like(create_initial_weights(model))
    split_tensors(delta, model.tensor_shapes)[name][...] = change
    batch = build_batch(1, 0, {"s": Update(table.all_blocks, delta, 2.0)})
    assert find_batch_errors([round_batch(batch, table, precision_bits, 1.0)], model, SETTINGS).keys() == {0}


def test_slice_without_the_variance_does_not_change_the_mean(tmp_path):
    arrays = {"n.running_mean": np.zeros(256, np.float32), "n.running_var": np.full(256, 4, np.float32)}
    settings = create_settings(tmp_path, arrays)
    model = replace(
        settings, tensor_shapes=read_tensor_shapes(settings), tensor_kinds=read_tensor_kinds(settings)
    )
    weights = create_initial_weights(model)
    for blocks, expected in (([0, 1], [0.5, 0.25]), ([0], [0]), ([1], [0.25])):
        update = Update(np.uint32(blocks), np.ones((len(blocks), 256), np.float32), 1.0)
        np.testing.assert_allclose(bound_job(model, weights, update).update.delta[:, 0], expected, rtol=1e-4)


def test_largest_gradient_is_named(model):
    update = train_job(model, create_initial_weights(model))
    assert find_largest_gradient(update, get_model_table(model)) == "hidden.weight"


def test_stated_kind_overrides_the_inferred_one(tmp_path):
    arrays = {"center": np.zeros(2, np.float32), "running_gain": np.ones(2, np.float32)}
    stated_kinds = {"center": TensorKind.STATISTIC, "running_gain": TensorKind.GRADIENT}
    assert read_tensor_kinds(create_settings(tmp_path, arrays, tensor_kinds=stated_kinds)) == {
        "center": "statistic"
    }


@pytest.mark.parametrize(
    ("array", "stated_kinds", "message"),
    [
        (np.ones(2), {"c": TensorKind.MEAN}, "names 'c'"),
        (np.array([1, 2**24 + 1]), None, "float32 cannot represent"),
        (np.array([0, -np.inf]), {"b": TensorKind.GRADIENT}, "must be constant"),
    ],
)
def test_impossible_kind_is_refused(tmp_path, array, stated_kinds, message):
    with pytest.raises(InputError, match=message):
        read_tensor_kinds(create_settings(tmp_path, {"a": np.ones(2), "b": array}, tensor_kinds=stated_kinds))
