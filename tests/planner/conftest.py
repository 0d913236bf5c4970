import pytest

from joulefed.planner.forecast import errors


class RaisingLogger:
    def exception(self, event):
        raise


@pytest.fixture(autouse=True)
def raise_forecast_errors(monkeypatch):
    """Fail a test whose forecast raises, which the plain rule would otherwise hide."""
    monkeypatch.setattr(errors, "logger", RaisingLogger())
