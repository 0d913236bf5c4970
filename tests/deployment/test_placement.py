"""The groups, voters and partitions of a new cluster."""

import json
import random
from collections import Counter
from itertools import combinations
from pathlib import Path

import msgspec
import pytest

from joulefed.client.gateway import rank_worker_urls
from joulefed.config import ReplicaConfig, load_config
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.placement import place_replicas
from joulefed.deployment.specification import choose_partition_count
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.codec import compute_partition, rank_owners, select_farm_members
from joulefed.protocol.membership import Group, ReplicaAddress, check_groups, is_majority
from tests.support.in_process_cli import run_for_json


def place_in_zones(zone_names, partition_count=None):
    replicas = [ReplicaAddress(f"r{index}", f"host-{index}", 7400) for index in range(len(zone_names))]
    zones = {address.name: zone for address, zone in zip(replicas, zone_names, strict=True) if zone}
    partition_count = partition_count or choose_partition_count(1000, len(replicas))
    return place_replicas(replicas, partition_count, zones), zones


def has_voter_majority(membership, lost_names):
    return is_majority(set(membership.owner_names) - set(lost_names), membership.owner_names)


@pytest.mark.parametrize("zone_count", [3, 4, 5])
def test_no_lost_zone_takes_a_majority_and_no_lost_group_takes_the_voters(zone_count):
    for replica_count in range(6, 31):
        zone_names = [f"z{index % zone_count}" for index in range(replica_count)]
        random.Random(replica_count).shuffle(zone_names)
        membership, zones = place_in_zones(zone_names)
        assert len(membership.groups) == replica_count // 3
        assert len(membership.all_members) == replica_count
        assert max(Counter(name for group in membership.groups for name in group.replica_names).values()) == 1
        for zone in zone_names:
            assert membership.count_tolerated_failures([name for name in zones if zones[name] != zone]) >= 0
        for group in membership.groups:
            lost_lists = combinations(group.replica_names, 2 if replica_count == 6 else 3)
            assert all(has_voter_majority(membership, names) for names in lost_lists)


@pytest.mark.parametrize("replica_count", [6, 9, 12, 21, 30])
@pytest.mark.parametrize("sensor_count", [1000, 4_000_000, 16_000_000])
def test_replicas_own_and_store_even_shares(replica_count, sensor_count):
    partition_count = choose_partition_count(sensor_count, replica_count)
    membership, _ = place_in_zones([None] * replica_count, partition_count)
    owned_counts = Counter(rank_owners(membership, index)[0] for index in range(1, partition_count))
    owned_count = partition_count // replica_count
    assert sorted(owned_counts.values()) == [owned_count - 1] + [owned_count] * (replica_count - 1)
    stored_counts = [len(membership.list_partitions(member.name)) for member in membership.all_members]
    assert max(stored_counts) <= 1.17 * 3 * owned_count


@pytest.mark.parametrize("replica_count", [7, 8, 13, 29])
@pytest.mark.parametrize("split_factor", [1, 2])
def test_spares_own_an_even_share_and_their_gateways_know_it(replica_count, split_factor):
    membership, _ = place_in_zones([None] * replica_count)
    membership = membership.build_split(min(split_factor, 64 // (2 * replica_count)) * 2 * replica_count)
    rankings = [rank_owners(membership, index) for index in range(membership.partition_count)]
    owned_counts = Counter(ranking[0] for ranking in rankings)
    assert list(owned_counts.values()) == [membership.partition_count // replica_count] * replica_count
    for farm_id in map(str, range(200)):
        ranking = rankings[compute_partition(farm_id, membership.partition_count)]
        assert list(rank_worker_urls(select_farm_members(membership, farm_id), farm_id)) == ranking


def test_the_first_copies_of_a_spare_spread_over_the_other_voters():
    membership, _ = place_in_zones("abcabca")
    holders = [name for index in (0, 1) for name in rank_owners(membership, index)[1:3]]
    assert sorted([*holders, *membership.spare_names]) == membership.owner_names


def test_up_to_five_replicas_store_everything():
    membership, _ = place_in_zones("abcab", 4)
    assert not membership.groups and membership.select_partition(3) is membership


def test_a_gateway_gets_its_three_replicas_and_some_voters():
    membership, _ = place_in_zones("abc" * 10)
    lists = {select_farm_members(membership, f"farm-{index}") for index in range(1000)}
    assert sorted(len(item.addresses) for item in lists) == [3] * 10 + [5]
    for item in lists:  # Release 0.4.0 refuses more than seven members.
        assert len(item.members) <= 7 and not item.can_be_outgrown
        assert sum(member.name in membership.owner_names for member in item.members) >= 3
    assert all(msgspec.to_builtins(item)["groups"] == () for item in lists)


def test_a_split_keeps_each_farm_in_its_group():
    membership, _ = place_in_zones("abc" * 4)
    split = membership.build_split(48)
    for farm_id in map(str, range(300)):
        assert select_farm_members(split, farm_id).members == select_farm_members(membership, farm_id).members


@pytest.mark.parametrize(
    ("zone_names", "partition_count", "message"),
    [
        ("aaaabc", 12, "cannot each have 3 zones, with 4 in 'a', 1 in 'b', 1 in 'c'"),
        (["a", "b", None], 1, "r2 has no zone"),
        ("abc" * 3, 3, "3 groups need at least 4 partitions"),
        ("a" * 31, 60, "1 to 30 replicas, not 31"),
    ],
)
def test_impossible_placements_are_refused(zone_names, partition_count, message):
    with pytest.raises(InputError, match=message):
        place_in_zones(zone_names, partition_count)


def test_groups_that_share_a_partition_or_disagree_on_an_address_are_refused():
    first, second = (ReplicaAddress("r", host, 7400) for host in ("one", "two"))
    with pytest.raises(ValueError, match="distinct partitions"):
        check_groups([Group("a", (first,), (1,)), Group("b", (first,), (1,))], [first], 2)
    with pytest.raises(ValueError, match="two replicas have the name 'r'"):
        check_groups([Group("a", (second,), (1,))], [first], 2)


def test_init_gives_each_bundle_the_replicas_that_it_needs(tmp_path):
    replicas = [f"--replica=127.0.0.1:{100 * (index + 1)}@{'abc'[index % 3]}" for index in range(12)]
    result = run_for_json("cluster", "init", tmp_path, "--sensors=4", "--parameter-count=1024", *replicas)
    assert (result["partition_count"], len(result["replicas"]), len(result["voters"])) == (24, 12, 5)
    assert result["groups"]["group-2"] == ["replica-4", "replica-5", "replica-6"]
    deployment = Deployment(tmp_path)
    membership = deployment.specification.membership
    for path in result["replicas"].values():
        assert load_config(Path(path), ReplicaConfig).seed_membership == membership

    (bundle,) = deployment.enroll_gateways([{"farm_id": "hillside", "gateway_id": "barn"}])
    config = load_config(bundle.config, GatewayConfig)
    assert "groups" not in bundle.config.read_text()  # Release 0.4.0 refuses an unknown key.
    assert config.replicas == membership.find_group(compute_partition("hillside", 24)).replicas
    assert MembershipCache(config).membership == select_farm_members(membership, "hillside")
    prometheus = json.loads(
        deployment.get_client_config_path("prometheus").with_name("prometheus.yml").read_text()
    )
    assert len(prometheus["scrape_configs"][0]["static_configs"]) == 3 * 23 + 5
