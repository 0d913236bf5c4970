"""Structured logging for the daemons."""

import logging
import sys

import structlog


def configure_logging(**context: object) -> None:
    """Write one JSON object per event to standard error, each with the fields in `context`."""
    structlog.configure(
        processors=[
            structlog.contextvars.merge_contextvars,
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=lambda *_: logging.getLogger("joulefed"),
    )
    # The standard handler drops an event that it cannot write, so a full disk does not raise in callers.
    logging.basicConfig(stream=sys.stderr, format="%(message)s", level=logging.WARNING)
    logging.getLogger("joulefed").setLevel(logging.INFO)
    structlog.contextvars.bind_contextvars(**context)
