import pytest
from msgspec.structs import replace

from joulefed.config import ClientConfig, ReplicaAddress
from joulefed.deployment.certificates import get_tls_files
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Member, Membership

SEED, OTHER = (ReplicaAddress(name, "127.0.0.1", 7400) for name in ("seed", "other"))
CHANGED = Membership(generation=5, partition_count=2, members=(Member(OTHER),))


@pytest.fixture
def config(tmp_path):
    tls = get_tls_files(tmp_path)
    tls.authority.write_text("authority")
    return ClientConfig(partition_count=1, replicas=(SEED,), tls=tls)


def test_highest_generation_outlives_a_restart_and_a_slower_process(config):
    first, second = MembershipCache(config), MembershipCache(config)
    assert first.membership.addresses == (SEED,)
    assert first.adopt_membership(CHANGED)
    assert not first.adopt_membership(replace(CHANGED, generation=4))
    assert second.adopt_membership(replace(CHANGED, generation=4))
    assert MembershipCache(config).membership == CHANGED


@pytest.mark.parametrize(
    "damage",
    [lambda data: data[:20], lambda data: data.replace(b": 5", b": 7"), lambda _: b'{"a":' + b"[" * 2**21],
    ids=["truncated", "changed", "oversized"],
)
def test_damaged_file_gives_way_to_the_seeds(config, damage):
    (cache := MembershipCache(config)).adopt_membership(CHANGED)
    cache.path.write_bytes(damage(cache.path.read_bytes()))
    assert MembershipCache(config).membership.addresses == (SEED,)


def test_file_of_another_cluster_is_ignored(config):
    MembershipCache(config).adopt_membership(CHANGED)
    config.tls.authority.write_text("another authority")
    assert MembershipCache(config).membership.generation == 0


def test_unwritable_file_keeps_the_list_in_memory_until_it_can_be_stored(config):
    (cache := MembershipCache(config)).path.mkdir()
    assert cache.adopt_membership(CHANGED)
    assert (cache.membership, cache.stored_generation) == (CHANGED, 0)
    cache.path.rmdir()
    cache.adopt_membership(CHANGED)
    assert cache.stored_generation == 5


def test_damage_to_a_removed_name_is_detected(config):
    (cache := MembershipCache(config)).adopt_membership(
        replace(CHANGED, removed_names=frozenset(["r-1", "r-2"]))
    )
    cache.path.write_bytes(cache.path.read_bytes().replace(b"r-1", b"r-3"))
    assert MembershipCache(config).membership.addresses == (SEED,)
