"""Model weights in .safetensors and .npz files."""

import io
import json
import tokenize
import zipfile
import zlib
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.learning.blocks import Values
from joulefed.learning.trainer import load_trainer
from joulefed.protocol.settings import MAX_PARAMETER_COUNT, ModelLayout, ModelSettings

FORMAT_VERSION = 1
MAX_FILE_BYTES = 8 * MAX_PARAMETER_COUNT + 2**20  # The largest model as float64, and a header.

_WEIGHTS_KEY = "weights"
_NPZ_COMPRESSION_METHODS = {zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED}  # Those that NumPy writes.
# MemoryError: an array's header states a shape that is far larger than the file.
# RuntimeError: encryption or deep nesting.
# AttributeError: a safetensors dtype that NumPy lacks.
_DECODE_ERRORS = (
    ValueError,
    TypeError,
    MemoryError,
    RuntimeError,
    AttributeError,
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


def check_model_suffix(path: Path) -> None:
    """Raise InputError unless the suffix of `path` names a supported format."""
    if path.suffix.lower() not in (".safetensors", ".npz"):
        raise InputError(f"{path}: suffix {path.suffix!r} is not .safetensors or .npz")


def save_model(path: Path, weights: Values, version: int) -> None:
    """Write `weights` as the only array in `path`.

    `version` goes into the safetensors metadata or the zip comment, so the file holds only parameters.
    """
    check_model_suffix(path)
    metadata = {"joulefed_format": str(FORMAT_VERSION), "model_version": str(version)}
    weights = np.ascontiguousarray(weights, np.float32)
    if path.suffix.lower() == ".npz":
        buffer = io.BytesIO()
        with zipfile.ZipFile(buffer, "w") as archive, archive.open(f"{_WEIGHTS_KEY}.npy", "w") as member:
            archive.comment = json.dumps(metadata).encode()
            np.save(member, weights)
        data = buffer.getvalue()
    else:
        data = safetensors.numpy.save({_WEIGHTS_KEY: weights}, metadata)
    try:
        path.write_bytes(data)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def load_model(path: Path) -> SavedModel:
    """Read the array named `weights` in `path`, or its only array."""
    check_model_suffix(path)
    try:
        _check_size(path.stat().st_size)
        arrays, metadata = _read_npz(path) if path.suffix.lower() == ".npz" else _read_safetensors(path)
        header = msgspec.convert(metadata, _Metadata, strict=False)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except _DECODE_ERRORS as error:
        raise InputError(f"{path}: {error}") from error
    if header.joulefed_format != FORMAT_VERSION:
        raise InputError(f"{path}: joulefed_format={header.joulefed_format}, expected {FORMAT_VERSION}")
    if _WEIGHTS_KEY not in arrays and len(arrays) != 1:
        raise InputError(f"{path}: expected one array or one named {_WEIGHTS_KEY!r}, found {sorted(arrays)}")
    weights = arrays.get(_WEIGHTS_KEY, next(iter(arrays.values())))
    return SavedModel(_convert_weights(weights, str(path)), header.model_version)


def create_initial_weights(settings: ModelSettings) -> Values:
    """Return version 0: the file `settings.initial_weights` if it is set, else the trainer's weights."""
    if settings.initial_weights is not None:
        weights = load_model(Path(settings.initial_weights)).weights
        return reshape_weights(weights, settings.layout, settings.initial_weights)
    source = f"model.trainer={settings.trainer!r}"
    weights = _convert_weights(np.asarray(load_trainer(settings).initialize_weights()), source)
    return reshape_weights(weights, settings.layout, source)


def reshape_weights(weights: Values, layout: ModelLayout, source: str) -> Values:
    """Return `weights`, a flat vector or an array of the layout's shape, in that shape."""
    shape = (layout.block_count, layout.block_size)
    if weights.shape not in (shape, (shape[0] * shape[1],)):
        raise InputError(
            f"{source}: weights have shape {weights.shape}, expected {shape} or ({shape[0] * shape[1]},) "
            "from model.parameter_count and model.block_size"
        )
    return weights.reshape(shape)


def _convert_weights(weights: NDArray[Any], source: str) -> Values:
    if weights.dtype.kind != "f":
        raise InputError(f"{source}: weights have dtype {weights.dtype}, expected floating point")
    with np.errstate(over="ignore"):
        converted = weights.astype(np.float32, order="C")
    if not np.isfinite(converted).all():
        raise InputError(f"{source}: weights contain a value that is not a finite float32")
    return converted


def _check_size(byte_count: int) -> None:
    if byte_count > MAX_FILE_BYTES:
        raise ValueError(f"{byte_count} bytes exceed the limit of {MAX_FILE_BYTES}")


def _read_npz(path: Path) -> tuple[dict[str, NDArray[Any]], object]:
    with zipfile.ZipFile(path) as archive:
        _check_size(sum(member.file_size for member in archive.infolist()))
        if {member.compress_type for member in archive.infolist()} - _NPZ_COMPRESSION_METHODS:
            raise ValueError("the compression method is not stored or deflate")
        arrays = {
            name.removesuffix(".npy"): np.lib.format.read_array(io.BytesIO(archive.read(name)))
            for name in archive.namelist()
        }
        return arrays, json.loads(archive.comment or b"{}")


def _read_safetensors(path: Path) -> tuple[dict[str, NDArray[Any]], object]:
    with safetensors.safe_open(path, framework="numpy") as file:
        return safetensors.numpy.load_file(path), file.metadata() or {}
