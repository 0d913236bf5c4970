"""Model weights in .safetensors and .npz files: one array, or several named tensors.

Named tensors are flattened in C order and concatenated in the order of their sorted names. Zeros fill the
rest of the last block. `TensorShapes` keeps the order of the file, which an exported .npz file repeats,
because programs also read its arrays by position.
"""

import io
import json
import math
import re
import tokenize
import zipfile
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import Values
from joulefed.learning.tensor_kinds import infer_kind, is_additive_mask
from joulefed.learning.trainer import Trainer
from joulefed.protocol.settings import MAX_PARAMETER_COUNT, ModelLayout, ModelSettings
from joulefed.protocol.tensors import TensorKind
from joulefed.runtime.output_files import write_output_file

TensorShapes = dict[str, tuple[int, ...]]

FORMAT_VERSION = 1
MAX_FILE_BYTES = 8 * MAX_PARAMETER_COUNT + 2**20  # The largest model as float64, and a header.
MAX_SHAPES_BYTES = 2**16  # The names and shapes are part of the cluster's metadata.

_WEIGHTS_KEY = "weights"
_POSITIONAL_NAME = re.compile(r"arr_[0-9]+")
_NPZ_COMPRESSION_METHODS = {zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED}  # Those that NumPy writes.
_SAFETENSORS_DTYPES = {
    "BF16": "<u2",
    "BOOL": "?",
    **{f"F{8 * size}": f"<f{size}" for size in (8, 4, 2)},
    **{f"{kind.upper()}{8 * size}": f"<{kind}{size}" for kind in "iu" for size in (8, 4, 2, 1)},
}
# MemoryError: an array's header states a shape that is far larger than the file.
# RuntimeError: encryption or deep nesting.
_DECODE_ERRORS = (
    ValueError,
    TypeError,
    IndexError,
    MemoryError,
    RuntimeError,
    EOFError,
    OverflowError,
    SyntaxError,
    tokenize.TokenError,
    zlib.error,
    zipfile.BadZipFile,
    safetensors.SafetensorError,
)


class SavedModel(NamedTuple):
    weights: Values
    version: int | None  # None if joulefed did not write the file.


class _Metadata(msgspec.Struct):
    joulefed_format: int = FORMAT_VERSION
    model_version: int | None = None
    block_size: int = 0  # Stated for named tensors.
    joulefed_trainer: str | None = None  # Only compared, never imported.


def check_model_suffix(path: Path) -> None:
    """Raise InputError unless the suffix of `path` names a supported format."""
    if path.suffix.lower() not in (".safetensors", ".npz"):
        raise InputError(f"{path}: suffix {path.suffix!r} is not .safetensors or .npz")


def split_tensors(weights: Values, shapes: Mapping[str, tuple[int, ...]]) -> dict[str, Values]:
    """Return a whole model's tensors in the order of `shapes`, as views if `weights` is contiguous."""
    names = sorted(shapes)
    *parts, _padding = np.split(weights.ravel(), np.cumsum([math.prod(shapes[name]) for name in names]))
    flat_tensors = dict(zip(names, parts, strict=True))
    return {name: flat_tensors[name].reshape(shape) for name, shape in shapes.items()}


def save_model(
    path: Path, weights: Values, version: int, shapes: TensorShapes | None = None, trainer: str | None = None
) -> None:
    """Write `weights` as float32: the tensors of `shapes`, or else one array.

    `version` and `trainer` go into the safetensors metadata or the zip comment, not into an array.
    """
    check_model_suffix(path)
    metadata = {"joulefed_format": str(FORMAT_VERSION), "model_version": str(version)}
    if trainer:
        metadata["joulefed_trainer"] = trainer
    tensors = {_WEIGHTS_KEY: np.ascontiguousarray(weights, np.float32)}
    if shapes:
        tensors = split_tensors(tensors[_WEIGHTS_KEY], _order_positional_names(shapes))
        metadata["block_size"] = str(weights.shape[1])
    if path.suffix.lower() == ".npz":
        buffer = io.BytesIO()
        with zipfile.ZipFile(buffer, "w") as archive:
            archive.comment = json.dumps(metadata).encode()
            for name, tensor in tensors.items():
                with archive.open(f"{name}.npy", "w") as member:
                    np.save(member, tensor)
        data = buffer.getvalue()
    else:
        data = safetensors.numpy.save(tensors, metadata)
    write_output_file(path, data)


def load_model(path: Path, layout: ModelLayout | None = None, trainer: str | None = None) -> SavedModel:
    """Read the weights in `path`, in the shape of `layout` or else in the shape that the file states.

    With `trainer`, refuse a model that was exported from a cluster with another trainer.
    """
    tensors, metadata = _read_tensors(path, layout)
    if trainer and (stated := metadata.joulefed_trainer) not in (None, trainer):
        raise InputError(
            f"{path}: the model's trainer is {stated!r}, not {trainer!r}: name one with --trainer"
        )
    if len(tensors) == 1:
        weights = _convert_weights(*tensors.values(), source=str(path))
    else:
        weights = _join_tensors(tensors, layout.block_size if layout else metadata.block_size, path)
        if layout and len(weights) != layout.block_count:
            raise InputError(
                f"{path}: its {len(tensors)} tensors need model.parameter_count={weights.size} in blocks of "
                f"{layout.block_size}, not {layout.block_count * layout.block_size}"
            )
    return SavedModel(
        _reshape_weights(weights, layout, str(path)) if layout else weights, metadata.model_version
    )


def read_tensor_shapes(settings: ModelSettings) -> TensorShapes | None:
    """Return the shapes in the file `settings.initial_weights`, if it has several named tensors."""
    if settings.initial_weights is None:
        return None
    tensors, _ = _read_tensors(Path(settings.initial_weights), settings.layout)
    return {name: tensor.shape for name, tensor in tensors.items()} if len(tensors) > 1 else None


def read_tensor_kinds(settings: ModelSettings) -> dict[str, TensorKind] | None:
    """Return the kinds of the named tensors in `settings.initial_weights` that are not gradients.

    `settings.tensor_kinds` overrides the inferred ones. Raises InputError if a tensor cannot have its kind.
    """
    stated_kinds = settings.tensor_kinds or {}
    tensors: dict[str, NDArray[Any]] = {}
    if settings.initial_weights is not None:
        tensors, _ = _read_tensors(Path(settings.initial_weights), settings.layout)
    names = tensors.keys() if len(tensors) > 1 else set()
    if unknown_names := sorted(stated_kinds.keys() - names):
        raise InputError(f"model.tensor_kinds names {unknown_names[0]!r}, which model.initial_weights lacks")
    if not names:
        return None
    kinds: dict[str, TensorKind] = {}
    for name, array in tensors.items():
        kind = stated_kinds.get(name) or infer_kind(name, array, names)
        if kind is TensorKind.CONSTANT and array.dtype.kind in "iu":
            if (array.astype(np.float32).astype(object) != array.astype(object)).any():
                raise InputError(f"tensor {name!r} has an integer that float32 cannot represent")
        elif kind is not TensorKind.CONSTANT and is_additive_mask(array):
            raise InputError(f"tensor {name!r} has an infinite value, so its kind must be constant")
        if kind is not TensorKind.GRADIENT:
            kinds[name] = kind
    return kinds


def count_named_parameters(path: Path, block_size: int | None) -> int | None:
    """Return the `parameter_count` of whole blocks that the named tensors in `path` need, if it has any."""
    defaults = ModelSettings(initial_weights=str(path))
    block_size = max(block_size or defaults.block_size, 1)
    shapes = read_tensor_shapes(defaults)
    return math.ceil(sum(map(math.prod, shapes.values())) / block_size) * block_size if shapes else None


def create_initial_weights(settings: ModelSettings, trainer: Trainer | None = None) -> Values:
    """Return version 0: the file `settings.initial_weights` if it is set, else the trainer's weights."""
    if settings.initial_weights is not None:
        return load_model(Path(settings.initial_weights), settings.layout).weights
    source = f"model.trainer={settings.trainer!r}"
    trainer = trainer or load_trainer(settings)
    weights = _convert_weights(np.asarray(trainer.initialize_weights()), source=source)
    return _reshape_weights(weights, settings.layout, source)


def _order_positional_names(shapes: TensorShapes) -> TensorShapes:
    """Sort the names that `np.savez` gives to positional arrays by index.

    A cluster created before release 0.5.0 stores `arr_10` before `arr_2`.
    """
    positional_names = iter(sorted(filter(_POSITIONAL_NAME.fullmatch, shapes), key=_get_natural_key))
    names = [next(positional_names) if _POSITIONAL_NAME.fullmatch(name) else name for name in shapes]
    return {name: shapes[name] for name in names}


def _get_natural_key(name: str) -> str:
    """Return a sort key under which `layer2` precedes `layer10`."""
    return re.sub(r"[0-9]+", lambda match: match[0].zfill(20), name)


def _reshape_weights(weights: Values, layout: ModelLayout, source: str) -> Values:
    """Return `weights`, a flat vector or an array of the layout's shape, in that shape."""
    shape = (layout.block_count, layout.block_size)
    if weights.shape not in (shape, (shape[0] * shape[1],)):
        raise InputError(
            f"{source}: weights have shape {weights.shape}, expected {shape} or ({shape[0] * shape[1]},) "
            "from model.parameter_count and model.block_size"
        )
    return weights.reshape(shape)


def _join_tensors(tensors: Mapping[str, NDArray[Any]], block_size: int, path: Path) -> Values:
    """Return `tensors` in blocks of `block_size`, or as a flat vector if that is unknown."""
    parts = [
        _convert_weights(_convert_buffer(tensor), source=f"{path}: tensor {name!r}")
        for name, tensor in sorted(tensors.items())
    ]
    flat = np.concatenate(parts, axis=None)
    if not 0 < block_size <= MAX_PARAMETER_COUNT:
        return flat
    return np.pad(flat, (0, -len(flat) % block_size)).reshape(-1, block_size)


def _convert_buffer(tensor: NDArray[Any]) -> NDArray[Any]:
    """Return counters and masks as finite floats. An infinite mask would make its update NaN."""
    if tensor.dtype.kind in "biu":
        return tensor.astype(np.float64)
    if tensor.dtype.kind == "f" and is_additive_mask(tensor):
        return np.nan_to_num(tensor.astype(np.float32))
    return tensor


def _convert_weights(weights: NDArray[Any], *, source: str) -> Values:
    if weights.dtype.kind != "f":
        raise InputError(f"{source}: weights have dtype {weights.dtype}, expected floating point")
    with np.errstate(over="ignore"):
        converted = weights.astype(np.float32, order="C")
    if not np.isfinite(converted).all():
        raise InputError(f"{source}: weights contain a value that is not a finite float32")
    return converted


def _read_tensors(path: Path, layout: ModelLayout | None) -> tuple[dict[str, NDArray[Any]], _Metadata]:
    """Return the tensors in file order. An array named `weights` that is the whole model stands alone."""
    check_model_suffix(path)
    try:
        _check_size(path.stat().st_size)
        arrays, fields = _read_npz(path) if path.suffix.lower() == ".npz" else _read_safetensors(path)
        metadata = msgspec.convert(fields, _Metadata, strict=False)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except _DECODE_ERRORS as error:
        raise InputError(f"{path} is not a valid {path.suffix} file: {error}") from error
    if metadata.joulefed_format != FORMAT_VERSION:
        raise InputError(f"{path}: joulefed_format={metadata.joulefed_format}, expected {FORMAT_VERSION}")
    if not any(array.size for array in arrays.values()):
        raise InputError(f"{path}: the file has no parameters")
    if len(msgspec.msgpack.encode({name: array.shape for name, array in arrays.items()})) > MAX_SHAPES_BYTES:
        raise InputError(
            f"{path}: the tensors' names and shapes exceed the limit of {MAX_SHAPES_BYTES} bytes"
        )
    if (weights := arrays.get(_WEIGHTS_KEY)) is not None:
        is_whole = (
            weights.size == layout.block_count * layout.block_size if layout else not metadata.block_size
        )
        if is_whole:
            return {_WEIGHTS_KEY: weights}, metadata
    return arrays, metadata


def _check_size(byte_count: int) -> None:
    if byte_count > MAX_FILE_BYTES:
        raise InputError(f"{byte_count} bytes exceed the limit of {MAX_FILE_BYTES}")


def _read_npz(path: Path) -> tuple[dict[str, NDArray[Any]], object]:
    with zipfile.ZipFile(path) as archive:
        _check_size(sum(member.file_size for member in archive.infolist()))
        if {member.compress_type for member in archive.infolist()} - _NPZ_COMPRESSION_METHODS:
            raise ValueError("the compression method is not stored or deflate")
        arrays = {name.removesuffix(".npy"): _read_member(archive, name) for name in archive.namelist()}
        return arrays, json.loads(archive.comment or b"{}")


def _read_member(archive: zipfile.ZipFile, name: str) -> NDArray[Any]:
    try:
        return np.lib.format.read_array(io.BytesIO(archive.read(name)), allow_pickle=False)
    except ValueError as error:
        if "allow_pickle" in str(error) or name.endswith(".pkl"):
            raise InputError(
                f"{name!r} holds Python objects, which are never unpickled: "
                "save one floating-point array, or one per named tensor"
            ) from error
        raise


def _read_safetensors(path: Path) -> tuple[dict[str, NDArray[Any]], object]:
    arrays = {}
    for name, tensor in safetensors.deserialize(path.read_bytes()):  # type: ignore[no-untyped-call, unused-ignore]
        if (dtype := tensor["dtype"]) not in _SAFETENSORS_DTYPES:
            raise InputError(f"tensor {name!r} has dtype {dtype}, expected {', '.join(_SAFETENSORS_DTYPES)}")
        array = np.frombuffer(tensor["data"], _SAFETENSORS_DTYPES[dtype])
        if dtype == "BF16":  # The upper half of a float32. NumPy lacks the type.
            array = (array.astype("<u4") << 16).view("<f4")
        arrays[name] = array.reshape(tensor["shape"])
    # The format has no order of its own: its writer sorts the tensors by dtype and name.
    ordered_names = sorted(sorted(arrays), key=_get_natural_key)
    with safetensors.safe_open(path, framework="numpy") as file:
        return {name: arrays[name] for name in ordered_names}, file.metadata() or {}
