"""Deferred handling of termination signals, so that none interrupts a start or the clean-up."""

import asyncio
import signal
from typing import NoReturn, Self

SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
POLL_INTERVAL_S = 0.1


class Interruption:
    """A context manager that records a signal, and exits with 128 plus its number at the next check."""

    def __init__(self) -> None:
        self._signal_number = 0

    def __enter__(self) -> Self:
        self._previous_handlers = {
            number: signal.signal(number, self._record_signal)
            for number in SIGNALS
            if (number, signal.getsignal(number)) != (signal.SIGHUP, signal.SIG_IGN)  # As under nohup.
        }
        return self

    def __exit__(self, *_: object) -> None:
        for number, handler in self._previous_handlers.items():
            signal.signal(number, handler)
        self.check_signal()  # Replaces the error of a child that the same Ctrl-C ended.

    def check_signal(self) -> None:
        if self._signal_number:
            raise SystemExit(128 + self._signal_number)

    async def watch_signals(self) -> NoReturn:
        """Raise InterruptedError at a signal. SystemExit would skip the clean-up of the other tasks."""
        while not self._signal_number:
            await asyncio.sleep(POLL_INTERVAL_S)
        raise InterruptedError

    def _record_signal(self, number: int, _: object) -> None:
        self._signal_number = number
