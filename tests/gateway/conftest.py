import pytest

from joulefed.gateway import daemon
from joulefed.gateway.jobs import model_set, model_trainers
from joulefed.gateway.store import model_catalog
from tests.support.added_models import allow_trainers, create_entry
from tests.support.gateway_farm import MODEL, GatewayFarm
from tests.support.guide_shell import REPOSITORY


@pytest.fixture
async def farm(tmp_path):
    """A farm whose gateway has sensors a, b and c enrolled, and has not started."""
    async with GatewayFarm(tmp_path) as farm:
        farm.enroll_sensors("a", "b", "c")
        yield farm


@pytest.fixture
def set_models(farm, monkeypatch):
    """Return a function that gives the cluster `default` and the entries in its arguments."""
    monkeypatch.syspath_prepend(REPOSITORY)
    monkeypatch.setattr(model_catalog, "MAX_FETCH_DELAY_S", 0.0)
    monkeypatch.setattr(model_set, "MIN_RETRY_DELAY_S", 0.05)
    monkeypatch.setattr(daemon, "RELOAD_INTERVAL_S", 0.02)
    monkeypatch.setattr(model_trainers, "MAX_PRESTARTED_COUNT", 2)
    allow_trainers(farm)

    def set_models(*entries, default_promotion=0, has_default=True):
        default = create_entry(
            0, "default", trainer=MODEL.trainer, layout=MODEL.layout, promotion_number=default_promotion
        )
        farm.coordinator.set_models(*[default] * has_default, *entries)

    return set_models
