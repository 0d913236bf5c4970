"""A growable table of NumPy columns."""

from typing import Any, ClassVar, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

Columns = dict[str, NDArray[Any]]
UndoLog = list[tuple[NDArray[Any], NDArray[np.int64], NDArray[Any]]]  # (column, rows, overwritten values)


class _Column(NamedTuple):
    dtype: DTypeLike
    default: float
    width: tuple[int, ...]


def add_column(dtype: DTypeLike, default: float, *width: int) -> Any:
    """Declare a column in the body of a Table. `width` is the initial width of a 2-D column."""
    return _Column(dtype, default, width)


class Table:
    """Base of a table whose columns are attributes with `row_count` rows each.

    Growth replaces the attributes, so callers must not keep a column across a call that grows the table.
    """

    COLUMNS: ClassVar[dict[str, _Column]]
    undo_log: UndoLog | None = None  # Covers only `write_rows` and `write_records`.

    def __init_subclass__(cls) -> None:
        cls.COLUMNS = {name: value for name, value in vars(cls).items() if isinstance(value, _Column)}

    def __init__(self, row_count: int = 0) -> None:
        self._buffers: Columns = {
            name: np.full((row_count, *width), default, dtype)
            for name, (dtype, default, width) in self.COLUMNS.items()
        }
        self._bind_columns(row_count)

    def ensure_rows(self, row_count: int) -> None:
        """Append default rows until there are at least `row_count`, in amortized constant time per row."""
        if row_count <= self.row_count:
            return
        for name, buffer in self._buffers.items():
            if len(buffer) < row_count:
                self._reallocate_column(
                    name, (row_count + max(row_count // 8, min(row_count, 2**12)), *buffer.shape[1:])
                )
        self._bind_columns(row_count)

    def ensure_width(self, name: str, width: int) -> None:
        """Widen the 2-D column `name` to at least `width`."""
        if self._buffers[name].shape[1] < width:
            self._reallocate_column(name, (len(self._buffers[name]), width))
            self._bind_columns(self.row_count)

    def reset_rows(self, rows: NDArray[np.int64] | slice) -> None:
        for name, column in self.COLUMNS.items():
            getattr(self, name)[rows] = column.default

    def write_rows(self, rows: NDArray[np.int64], **columns: ArrayLike) -> None:
        for name, values in columns.items():
            column = getattr(self, name)
            if self.undo_log is not None:
                self.undo_log.append((column, rows, column.take(rows, axis=0)))
            if column.ndim > 1:  # NumPy assigns opaque rows three times faster.
                row_dtype = f"V{column.itemsize * column.shape[1]}"
                column.view(row_dtype).put(rows, np.ascontiguousarray(values, column.dtype).view(row_dtype))
            else:
                column[rows] = values

    def write_records(self, rows: NDArray[np.int64], records: NDArray[np.void]) -> None:
        """Write each field of `records` that is a column of this table."""
        names = self.COLUMNS.keys() & (records.dtype.names or ())
        self.write_rows(rows, **{name: records[name] for name in names})

    def get_columns(self) -> Columns:
        return {name: getattr(self, name) for name in self.COLUMNS}

    def load_columns(self, columns: Columns) -> None:
        """Replace the contents with a copy of `columns`.

        A missing column gets its default, an unknown one is dropped, and another dtype is converted.
        """
        row_count = len(next(iter(columns.values())))
        self._buffers = {
            name: columns[name].astype(dtype, "C")
            if name in columns
            else np.full((row_count, *width), default, dtype)
            for name, (dtype, default, width) in self.COLUMNS.items()
        }
        self._bind_columns(row_count)

    def _reallocate_column(self, name: str, shape: tuple[int, ...]) -> None:
        old = self._buffers[name]
        self._buffers[name] = np.full(shape, self.COLUMNS[name].default, old.dtype)
        self._buffers[name][tuple(slice(size) for size in old.shape)] = old

    def _bind_columns(self, row_count: int) -> None:
        self.row_count: int = row_count
        for name, buffer in self._buffers.items():
            setattr(self, name, buffer[:row_count])
