from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from joulefed.coordinator.state import checkpoints
from joulefed.coordinator.worker import owner
from joulefed.errors import UnavailableError
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("configured_s", "former_counts", "expected_s"), [(0.3, (), 0.3), (0.3, (1,), 0.5), (2.0, (1,), 2.0)]
)
def test_growth_raises_the_commit_interval(monkeypatch, configured_s, former_counts, expected_s):
    intervals_s = []
    monkeypatch.setattr(owner, "CommitPacer", lambda interval_s, *_: intervals_s.append(interval_s))
    config = SimpleNamespace(commit_interval_s=configured_s, partition_count=6, time_scale=1.0)
    view = SimpleNamespace(control=SimpleNamespace(former_partition_counts=former_counts))
    tracker = SimpleNamespace(view=view, created_at_s=0.0)
    owner.PartitionOwner(
        config=config, tracker=tracker, read_blob=None, log=None, metrics=None, restored_key_ids={}
    )
    assert intervals_s == [expected_s]


async def test_idle_checkpoint_waits_until_the_gateways_have_fetched_the_version(running, monkeypatch):
    worker, _, _ = running
    monkeypatch.setattr(owner, "BACKLOG_CHECK_INTERVAL_S", 0.01)
    commit_checkpoint = AsyncMock(side_effect=UnavailableError("no majority"))
    monkeypatch.setattr(worker.owner.log, "commit_checkpoint", commit_checkpoint)
    has_backlog = worker.owner.has_fetch_backlog = Mock(return_value=True)
    monkeypatch.setattr(checkpoints, "MAX_IDLE_SEGMENT_COUNT", 0)
    worker.owner._wakeup.set()
    await wait_until(lambda: has_backlog.call_count > 3)
    assert not commit_checkpoint.called
    has_backlog.return_value = False
    await wait_until(lambda: commit_checkpoint.called)
