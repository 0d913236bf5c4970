import pytest

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.protocol.codec import rank_replicas
from joulefed.protocol.settings import RoundSettings
from joulefed.supervisor.workers import assign_partitions


@pytest.mark.parametrize("process_count", [1, 2, 3, 32])
@pytest.mark.parametrize("failed_name", [None, "b", "c"])
def test_processes_share_the_owned_partitions_also_after_a_failure(process_count, failed_name):
    replicas = tuple(ReplicaAddress(name, "127.0.0.1", 1) for name in "abc")
    config = ReplicaConfig(
        partition_count=16,
        replicas=replicas,
        tls=None,
        name="a",
        data_directory=None,
        round=RoundSettings(quorum=1),
        worker_process_count=process_count,
    )
    groups = assign_partitions(config, config.seed_membership)
    assert len(groups) == min(process_count, 16)
    assert sorted(partition for group in groups for partition in group) == list(range(16))
    owners = [
        next(name for name in rank_replicas("abc", index, 16) if name != failed_name) for index in range(16)
    ]
    counts = [sum(owners[partition] == "a" for partition in group) for group in groups]
    assert max(counts) - min(counts) <= (2 if failed_name else 1)
