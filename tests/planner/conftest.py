import pytest


@pytest.fixture(autouse=True)
def raise_forecast_errors(monkeypatch):
    """Fail a test whose forecast raises, which the quota's floor would otherwise hide."""
    monkeypatch.setattr("joulefed.simulation.virtual.partition.log_forecast_error", None)
