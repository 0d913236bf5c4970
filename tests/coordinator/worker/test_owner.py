from types import SimpleNamespace

import pytest

from joulefed.coordinator.worker import owner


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
