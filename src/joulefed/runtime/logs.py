"""Structured logging for the daemons."""

import logging
import sys
import time
from collections import Counter

import structlog

MAX_LIBRARY_RECORD_COUNT = 20  # Per logger and window.
WINDOW_S = 60.0


class _LibraryHandler(logging.Handler):
    """Converts libraries' records to events, at a rate at which malformed packets cannot fill the disk."""

    def __init__(self) -> None:
        super().__init__()
        self._window_end_s = 0.0
        self._logged_counts: Counter[str] = Counter()
        self._dropped_counts: Counter[str] = Counter()

    def emit(self, record: logging.LogRecord) -> None:
        if (now_s := time.monotonic()) >= self._window_end_s:
            self._window_end_s = now_s + WINDOW_S
            self._logged_counts.clear()
        if self._logged_counts[record.name] >= MAX_LIBRARY_RECORD_COUNT:
            self._dropped_counts[record.name] += 1
            return
        self._logged_counts[record.name] += 1
        logger = structlog.get_logger()
        try:
            (logger.error if record.levelno >= logging.ERROR else logger.warning)(
                "library_message",
                logger=record.name,
                message=self.format(record),
                dropped_count=self._dropped_counts.pop(record.name, 0),
            )
        except Exception:  # As in the standard handlers, a faulty record must not raise in its caller.
            self.handleError(record)


def configure_logging(**context: object) -> None:
    """Write one JSON object per event to standard error, each with the fields in `context`."""
    # The standard handler drops an event that it cannot write, so a full disk does not raise in callers.
    output = logging.getLogger("joulefed")
    output.handlers, output.propagate = [logging.StreamHandler(sys.stderr)], False
    output.setLevel(logging.INFO)
    structlog.configure(
        processors=[
            structlog.contextvars.merge_contextvars,
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=lambda *_: output,
    )
    logging.basicConfig(handlers=[_LibraryHandler()], format="%(message)s", level=logging.WARNING)
    structlog.contextvars.bind_contextvars(**context)
