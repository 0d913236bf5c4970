"""Vectorized operations over runs of equal keys and on records, and a stateless hash."""

import functools
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from joulefed.planner.types import Floats, Indexes, Records


def find_group_starts(sorted_keys: Indexes) -> Indexes:
    """Return, for each element of `sorted_keys`, the index of the first element with the same key."""
    starts = np.arange(len(sorted_keys))
    starts[1:] *= sorted_keys[1:] != sorted_keys[:-1]
    return np.maximum.accumulate(starts)


def sort_keys(keys: Floats | Indexes) -> Indexes:
    """Return the stable order of the finite `keys`, rounded to 62 bits less those of an index."""
    # NumPy sorts integers with vector instructions, ten times faster than a stable `argsort`.
    index_bits = len(keys).bit_length()
    scale = 2.0 ** (62 - index_bits - int(keys.max(initial=0)).bit_length())
    order: Indexes = (keys * scale).astype(np.int64)
    order <<= index_bits
    order |= np.arange(len(keys))
    order.sort()
    order &= 2**index_bits - 1
    return order


def sort_within_groups(groups: Indexes, values: Floats) -> Indexes:
    """Return the order by (group, value, index). Values that differ by rounding alone may count as equal."""
    finite = values[values < np.inf]
    low, high = finite.min(initial=np.inf), finite.max(initial=-np.inf)
    fractions = np.minimum((values - low) / (4 * (high - low)), 0.5) if high > low else (values > low) / 2
    return sort_keys(groups + fractions)


def rank_within_groups(groups: Indexes, values: Floats) -> Indexes:
    """Return, for each element, how many of its group precede it in the order of `sort_within_groups`."""
    order, ranks = sort_within_groups(groups, values), np.empty(len(groups), np.int64)
    ranks[order] = np.arange(len(order)) - find_group_starts(groups[order])
    return ranks


def find_row_minimums(values: Floats) -> Floats:
    """Return `values.min(axis=1)`, which NumPy computes slowly for a few columns. It may be a view."""
    minimums: Floats = functools.reduce(np.minimum, values.T)
    return minimums


def sum_preceding(values: Floats, group_starts: Indexes) -> Floats:
    """Return, for each of the finite `values`, the sum of the earlier values in its group."""
    totals: Floats = values.cumsum() - values
    return totals - totals[group_starts]


def simulate_fifo(sorted_servers: Indexes, ready_at_s: Floats, service_s: Floats) -> Floats:
    """Return each job's completion time when every server takes its jobs in array order.

    Solves end[i] = max(end[i - 1], ready_at_s[i]) + service_s[i] per server as one running maximum.
    """
    preceding_s = sum_preceding(service_s, find_group_starts(sorted_servers))
    # Complex numbers compare lexicographically, so the running maximum restarts at each server.
    origins = np.empty(len(sorted_servers), np.complex128)
    origins.real = sorted_servers
    origins.imag = ready_at_s - preceding_s
    end_at_s: Floats = np.maximum.accumulate(origins).imag + preceding_s + service_s
    return end_at_s


def match_keys(keys: Indexes, unique_keys: Indexes) -> tuple[Indexes, Indexes]:
    """Return index arrays (left, right) of all pairs with keys[left] == unique_keys[right] >= 0."""
    if not len(unique_keys):
        return unique_keys, unique_keys
    # A sparse set: an entry that was never written fails the comparison, whatever it holds.
    positions = np.empty(unique_keys.max() + 1, np.int64)
    positions[unique_keys] = np.arange(len(unique_keys))
    right = positions.take(keys, mode="clip")
    left = (unique_keys.take(right, mode="clip") == keys).nonzero()[0]
    return left, right[left]


def hash_to_unit_interval(keys: Indexes, salt: int) -> Floats:
    """Map each key to a pseudo-random number in (0, 1) that depends only on the key and `salt`."""
    mixed = (keys.astype(np.uint64) + salt * 0x632BE59BD9B4E019 % 2**64) * 0x9E3779B97F4A7C15
    mixed ^= mixed >> 32
    mixed *= 0xBF58476D1CE4E5B9
    return ((mixed >> 32).view(np.int64) + 0.5) / 2**32


def build_records(dtype: np.dtype[np.void], row_count: int, **columns: ArrayLike) -> Records:
    """The fields that `columns` does not name are 0."""
    records = np.zeros(row_count, dtype)
    for name, column in columns.items():
        records[name] = column
    return records


def concatenate_records(parts: Sequence[Records]) -> Records:
    return (
        np.concatenate(list(map(_view_as_bytes, parts))).view(parts[0].dtype) if len(parts) > 1 else parts[0]
    )


def overwrite_records(records: Records, rows: Indexes, replacements: Records) -> None:
    _view_as_bytes(records)[rows] = _view_as_bytes(replacements)


def _view_as_bytes(records: Records) -> Records:
    """NumPy copies such rows with memcpy, but structured rows field by field, several times slower."""
    return records.view(f"V{records.itemsize}")
