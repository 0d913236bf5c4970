import json
import zipfile

import numpy as np
import pytest
import safetensors.numpy

from joulefed.errors import InputError
from joulefed.modelfile import (
    MAX_FILE_BYTES,
    count_named_parameters,
    create_initial_weights,
    load_model,
    read_tensor_shapes,
    save_model,
)
from joulefed.protocol.settings import ModelSettings

WEIGHTS = np.arange(6, dtype=np.float32).reshape(3, 2)


def load_initial_weights(path):
    return create_initial_weights(ModelSettings(parameter_count=6, block_size=2, initial_weights=str(path)))


@pytest.mark.parametrize(
    ("name", "read_arrays"), [("m.npz", np.load), ("m.safetensors", safetensors.numpy.load_file)]
)
def test_saved_model_is_read_by_joulefed_and_by_the_library(tmp_path, name, read_arrays):
    save_model(tmp_path / name, WEIGHTS, 7)
    np.testing.assert_equal(load_model(tmp_path / name), (WEIGHTS, 7))
    np.testing.assert_equal(dict(read_arrays(tmp_path / name)), {"weights": WEIGHTS})


def test_default_model_has_two_mebibytes():
    assert create_initial_weights(ModelSettings()).nbytes == 2 * 2**20


def test_initial_weights_can_be_a_flat_float64_array_of_any_name(tmp_path):
    np.savez(tmp_path / "m.npz", np.arange(6.0))
    np.testing.assert_array_equal(load_initial_weights(tmp_path / "m.npz"), WEIGHTS, strict=True)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"weights": WEIGHTS.T}, r"shape \(2, 3\), expected \(3, 2\)"),
        ({"weights": np.full(6, 1e300)}, "finite float32"),
        ({"weights": np.array(["text"])}, "dtype"),
        ({"weights": np.array([None])}, "holds Python objects.*floating-point array"),
        ({"a": WEIGHTS, "b": WEIGHTS}, "2 tensors need model.parameter_count=12"),
        ({"weights": np.zeros(MAX_FILE_BYTES, np.uint8)}, "exceed the limit"),
    ],
)
def test_unusable_initial_weights_are_explained(tmp_path, arrays, message):
    np.savez_compressed(tmp_path / "m.npz", **arrays)
    with pytest.raises(InputError, match=message):
        load_initial_weights(tmp_path / "m.npz")


@pytest.mark.parametrize("name", ["m.npz", "m.safetensors", "m.txt"])
@pytest.mark.parametrize("content", [None, b"", b"not a model file"])
def test_missing_or_malformed_file_is_named(tmp_path, name, content):
    if content is not None:
        (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match=name):
        load_model(tmp_path / name)


def test_bfloat16_weights_are_widened(tmp_path):
    header = json.dumps({"w": {"dtype": "BF16", "shape": [6], "data_offsets": [0, 12]}}).encode()
    upper_halves = WEIGHTS.ravel().view("<u2")[1::2].tobytes()
    (tmp_path / "m.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + upper_halves)
    np.testing.assert_array_equal(load_initial_weights(tmp_path / "m.safetensors"), WEIGHTS, strict=True)


def test_array_named_weights_stands_alone_if_it_is_the_whole_model(tmp_path):
    np.savez(tmp_path / "m.npz", weights=WEIGHTS, description="text")
    np.testing.assert_array_equal(load_initial_weights(tmp_path / "m.npz"), WEIGHTS)


@pytest.mark.parametrize(
    ("name", "read_arrays"), [("out.npz", np.load), ("out.safetensors", safetensors.numpy.load_file)]
)
def test_named_tensors_are_joined_by_name_and_saved_with_their_shapes(tmp_path, name, read_arrays):
    tensors = {"weights": np.array([[3, 4, 5]], "f2"), "bias": np.array([1.0]), "count": np.array(2)}
    safetensors.numpy.save_file(tensors, path := tmp_path / "in.safetensors")
    assert count_named_parameters(path, 2) == 6
    weights = load_initial_weights(path)
    assert weights.tolist() == [[1, 2], [3, 4], [5, 0]]
    save_model(tmp_path / name, weights, 3, read_tensor_shapes(ModelSettings(initial_weights=str(path))))
    saved = read_arrays(tmp_path / name)
    assert {key: saved[key].tolist() for key in saved} == {key: tensors[key].tolist() for key in tensors}
    np.testing.assert_equal(load_model(tmp_path / name), (weights, 3))


POSITIONAL_NAMES = [f"arr_{index}" for index in range(12)]


@pytest.mark.parametrize(
    ("input_name", "names"),
    [
        ("in.npz", POSITIONAL_NAMES),
        ("in.npz", ["scale", *POSITIONAL_NAMES]),
        ("in.npz", ["input.weight", "input.bias", "head.weight", "head.bias"]),
        ("in.safetensors", [f"layer{index}" for index in range(12)]),
    ],
)
def test_exported_npz_keeps_the_order_of_the_initial_file(tmp_path, input_name, names):
    tensors = {name: np.full(2, index, "f4") for index, name in enumerate(names)}
    path = tmp_path / input_name
    if path.suffix == ".npz":
        np.savez(path, **tensors)
    else:
        safetensors.numpy.save_file(tensors, path)
    settings = ModelSettings(parameter_count=2 * len(names), block_size=2, initial_weights=str(path))
    weights = create_initial_weights(settings)
    assert weights[:, 0].tolist() == [names.index(name) for name in sorted(names)]
    save_model(tmp_path / "out.npz", weights, 0, read_tensor_shapes(settings))
    with np.load(tmp_path / "out.npz") as exported:
        assert list(exported) == names
        assert [array[0] for array in exported.values()] == list(range(len(names)))


def test_positional_names_that_a_cluster_stored_sorted_are_exported_by_index(tmp_path):
    shapes = dict.fromkeys(sorted(POSITIONAL_NAMES), (1,))
    save_model(tmp_path / "out.npz", np.zeros((6, 2)), 0, shapes)
    with np.load(tmp_path / "out.npz") as exported:
        assert list(exported) == POSITIONAL_NAMES


def test_npz_header_with_an_empty_dtype_is_refused(tmp_path):
    with zipfile.ZipFile(tmp_path / "model.npz", "w") as archive, archive.open("weights.npy", "w") as member:
        np.lib.format.write_array_header_1_0(member, {"descr": (), "fortran_order": False, "shape": ()})
    with pytest.raises(InputError, match="is not a valid"):
        load_model(tmp_path / "model.npz")
