"""The messages between a parent and its trainer process.

A call is pickled. A reply comes from a user's code, so it is MessagePack: plain values and numeric arrays.
"""

import socket
import struct
import time
from collections.abc import Mapping
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.hyperparameters import Hyperparameters

SANDBOX_METHOD_NAME = "__enter__"  # With the arguments of `enter_sandbox`.
# These two return whether the process has imported PyTorch.
LOAD_METHOD_NAME = "__init__"  # With the ModelSettings and, optionally, the module's directory.
TRIAL_METHOD_NAME = "__call__"  # Runs `run_trial_job`.
DESCRIBE_METHOD_NAME = "__dir__"  # Returns a TrainerDescription.
KILL_DELAY_S = 1.0  # From a timeout until a process that has not answered is ended.
PICKLE_PROTOCOL = 4  # Protocol 5 would keep an array read-only.
MAX_TRACEBACK_BYTES = 8192
MAX_CAUSE_LENGTH = 2000
MAX_REPLY_BYTES = 2**26  # Twice the largest model in float64.
IMPORT_TIMEOUT_S = 120.0
# A reply's first byte.
RESULT_TAG = b"R"
FAILURE_TAG = b"F"
IMPORT_NOTICE = b"I"  # Precedes the result of a call that imports a module.

_LENGTH = struct.Struct("=Q")
_DTYPE_PATTERN = r"^[<|](?:b1|[iu][1248]|f[248])\Z"
_Range = tuple[float, float]


class Call(NamedTuple):
    method_name: str
    arguments: tuple[Any, ...]
    timeout_s: float  # Real seconds; positive. The duration of imports does not count.
    import_timeout_s: float = IMPORT_TIMEOUT_S  # From the start of the call to the end of its imports.

    def describe_timeout(self) -> str:
        return f"did not return in {self.timeout_s:.3g} s"


class Failure(msgspec.Struct, frozen=True):
    cause: Annotated[str, Meta(max_length=MAX_CAUSE_LENGTH)]
    traceback: Annotated[str, Meta(max_length=MAX_TRACEBACK_BYTES)] = ""
    has_threads: bool = False  # Other than the main one, after a timeout.
    missing_module: Annotated[str, Meta(max_length=MAX_CAUSE_LENGTH)] = ""


class TrainerDescription(msgspec.Struct, frozen=True, kw_only=True):
    """A trainer's attributes, for a process that does not import it."""

    channel_names: tuple[str, ...]
    history_s: Annotated[int, Meta(ge=0, le=int(MAX_QUANTITY))]
    observation_range: _Range
    accepts_randomized_labels: bool
    channel_ranges: dict[str, tuple[float, ...]]  # The fields of ChannelRange.
    metric_ranges: dict[str, _Range]
    hyperparameter_defaults: Hyperparameters | None
    optional_method_names: tuple[str, ...]


class _EncodedArray(NamedTuple):
    dtype: Annotated[str, Meta(pattern=_DTYPE_PATTERN)]
    shape: tuple[Annotated[int, Meta(ge=0)], ...]
    data: memoryview


_RESULT_TYPES: dict[str, Any] = {
    DESCRIBE_METHOD_NAME: TrainerDescription,
    "initialize_weights": np.ndarray,
    "choose_blocks": np.ndarray,
    "train_slice": tuple[np.ndarray, float],
    "evaluate_slice": tuple[float, float],
    "predict_values": np.ndarray,
    "fit_corrections": dict[str, np.ndarray],
    "compute_metrics": dict[str, np.ndarray],
}


def encode_result(method_name: str, result: Any) -> bytes:
    """A trainer may return lists or tensors for arrays, and any number for a count."""
    result_type = _RESULT_TYPES.get(method_name)
    if method_name == "train_slice":
        result = (_encode_array(result.values), float(result.example_count))
    elif method_name == "evaluate_slice":
        loss_sum, example_count = result
        result = (float(loss_sum), float(example_count))
    elif result_type is np.ndarray:
        result = _encode_array(result)
    elif result_type == dict[str, np.ndarray]:
        if not isinstance(result, Mapping):
            raise TypeError(f"it returned {type(result).__name__}, expected a mapping")
        result = {str(key): _encode_array(value) for key, value in result.items()}
    return RESULT_TAG + msgspec.msgpack.encode(result)


def encode_failure(cause: str, traceback: str, has_threads: bool = False, missing_module: str = "") -> bytes:
    # A file name that is not UTF-8 has lone surrogates, which MessagePack cannot encode.
    cause, traceback = (text.encode(errors="backslashreplace").decode() for text in (cause, traceback))
    failure = Failure(cause[:MAX_CAUSE_LENGTH], traceback[-MAX_TRACEBACK_BYTES:], has_threads, missing_module)
    return FAILURE_TAG + msgspec.msgpack.encode(failure)


def decode_reply(method_name: str, message: bytearray) -> object:
    """Return the result or a Failure. Raises ValueError for anything else."""
    content = memoryview(message)[1:]
    try:
        if message.startswith(FAILURE_TAG):
            return msgspec.msgpack.decode(content, type=Failure)
        result_type = _RESULT_TYPES.get(method_name, Any)
        result = msgspec.msgpack.decode(content, type=result_type, dec_hook=_decode_array)
    except (msgspec.DecodeError, RecursionError, OverflowError, MemoryError) as error:
        raise ValueError(str(error)[:MAX_CAUSE_LENGTH]) from error
    if method_name == "train_slice":
        return TrainedSlice(*result)
    if method_name == "evaluate_slice":
        return Evaluation(*result)
    return result


def _encode_array(value: object) -> _EncodedArray:
    array = np.asarray(value)
    if array.dtype.kind not in "biuf" or not array.dtype.isnative or array.dtype.itemsize > 8:
        array = array.astype(np.float64)
    return _EncodedArray(array.dtype.str, array.shape, array.ravel().view(np.uint8).data)


def _decode_array(_: type, value: object) -> object:
    dtype, shape, data = msgspec.convert(value, _EncodedArray)
    return np.frombuffer(data, dtype).reshape(shape).copy()


class Channel:
    """Messages on a stream socket. A peer that stops halfway cannot hold a call past its `deadline_s`."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection

    def send_message(self, message: bytes, deadline_s: float | None = None) -> None:
        self._set_deadline(deadline_s)
        self.connection.sendall(_LENGTH.pack(len(message)) + message)

    def receive_message(self, deadline_s: float | None = None, max_bytes: int | None = None) -> bytearray:
        """Raises EOFError, OSError, or ValueError for a message of over `max_bytes`."""
        (size_bytes,) = _LENGTH.unpack(self._receive_bytes(_LENGTH.size, deadline_s))
        if max_bytes is not None and size_bytes > max_bytes:
            raise ValueError(f"it has {size_bytes} bytes; the limit is {max_bytes}")
        return self._receive_bytes(size_bytes, deadline_s)

    def _receive_bytes(self, size_bytes: int, deadline_s: float | None) -> bytearray:
        data = bytearray(size_bytes)
        remaining = memoryview(data)
        while remaining:
            self._set_deadline(deadline_s)
            received_bytes = self.connection.recv_into(remaining)
            if not received_bytes:
                raise EOFError
            remaining = remaining[received_bytes:]
        return data

    def _set_deadline(self, deadline_s: float | None) -> None:
        if deadline_s is not None:
            timeout_s = deadline_s - time.monotonic()
            if timeout_s <= 0:
                raise TimeoutError
            self.connection.settimeout(timeout_s)
