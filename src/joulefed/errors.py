"""Errors that the command line reports as one line, without a traceback."""


class JoulefedError(Exception):
    """An operation failed for a cause that the message names. The command line exits with code 1."""


class InputError(JoulefedError, ValueError):
    """A file, option or message is invalid. The command line exits with code 2."""


class UnavailableError(JoulefedError):
    """A service gave no final answer. The outcome is unknown, and the caller may retry."""
