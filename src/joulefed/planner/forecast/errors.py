"""Keeps a defect in the forecast from costing a round."""

from collections.abc import Iterator
from contextlib import contextmanager

import structlog

logger = structlog.get_logger()


@contextmanager
def suppress_forecast_error() -> Iterator[None]:
    try:
        yield
    except Exception:
        logger.exception("forecast_failed")
