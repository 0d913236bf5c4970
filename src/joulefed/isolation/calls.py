"""The messages between a trainer's process and its parent."""

from typing import Any, NamedTuple

LOAD_METHOD_NAME = "__init__"  # The first call, whose argument is the ModelSettings.
KILL_DELAY_S = 1.0  # From a timeout until a process that has not answered is ended.
PICKLE_PROTOCOL = 4  # Protocol 5 would keep an array read-only.


class Call(NamedTuple):
    method_name: str
    arguments: tuple[Any, ...]
    timeout_s: float  # Real seconds; positive.

    def describe_timeout(self) -> str:
        return f"did not return in {self.timeout_s:.3g} s"


class Failure(NamedTuple):
    cause: str
    traceback: str
