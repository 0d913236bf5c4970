"""Errors that the command line reports as one line, without a traceback."""

from collections.abc import Iterator
from contextlib import contextmanager


class JoulefedError(Exception):
    """An operation failed for a cause that the message names. The command line exits with code 1."""


class InputError(JoulefedError, ValueError):
    """A file, option or message is invalid. The command line exits with code 2."""


class UnavailableError(JoulefedError):
    """A service gave no final answer. The outcome is unknown, and the caller may retry."""


@contextmanager
def translate_errors(
    caught_type: type[Exception] | tuple[type[Exception], ...],
    prefix: object,
    raised_type: type[JoulefedError] = InputError,
) -> Iterator[None]:
    """Re-raise `caught_type` as `raised_type("prefix: cause")`. An OSError's cause omits errno and path."""
    try:
        yield
    except caught_type as error:
        raise raised_type(f"{prefix}: {getattr(error, 'strerror', None) or error}") from error
