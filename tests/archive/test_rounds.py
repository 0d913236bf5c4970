"""Rounds of three farms, one of which has a fault, as their checkpoints explain them."""

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.archive.rounds import collect_facts, explain_facts
from joulefed.coordinator.log.formats import GatewayEntry, SensorEntry
from joulefed.coordinator.state.partition import Partition
from joulefed.planner.ledger.tables import JobPhase
from joulefed.protocol.messages import GatewayProfile
from joulefed.protocol.operator import RoundKind, RoundSummary, Stall
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.protocol.speed import Resource, SlowReplica
from tests.support.messages import SENSOR_PROFILE

FARM_IDS, FARM_SIZE, QUORUM = ("east", "north", "west"), 20, 45
NORTH = np.arange(FARM_SIZE, 2 * FARM_SIZE)


def build_partition(farm_ids=FARM_IDS, index=0):
    """Return a round in which each farm's sensors start an offload a second apart, and each takes 2 s."""
    partition, profile = (
        Partition(index),
        replace(SENSOR_PROFILE, train_s=60.0, raw_bytes=12_500),
    )
    ledger, registry = partition.ledger, partition.registry
    gateways = [GatewayEntry(farm_id, "g", 1, 1, GatewayProfile(60, 4, 1.5)) for farm_id in farm_ids]
    sensors = [
        SensorEntry(farm_id, f"s{number}", 0, profile) for farm_id in farm_ids for number in range(FARM_SIZE)
    ]
    ledger.declare_gateways(registry.register_gateways(gateways))
    ledger.declare_sensors(registry.register_sensors(sensors))
    reports, jobs = ledger.reports, ledger.jobs
    ledger.round_id = reports.decided_round_id[:] = 7
    reports.relay[:] = jobs.gateway[:] = ledger.sensors.farm
    reports.measured_at_s[:], reports.goodput_bps[:], ledger.gateways.job_count[:] = 0.0, 1e6, FARM_SIZE
    jobs.phase[:], jobs.mode[:] = JobPhase.ACCEPTED, Mode.OFFLOAD
    reports.woke_at_s[:] = jobs.wake_at_s[:] = np.tile(np.arange(FARM_SIZE), len(farm_ids))
    jobs.ended_at_s[:] = jobs.wake_at_s + 2
    return partition


def close_round(partition, quorum=QUORUM):
    jobs = partition.ledger.jobs
    arrivals_s = np.sort(np.where(jobs.phase == JobPhase.ACCEPTED, jobs.ended_at_s, np.inf))
    close_s = min(arrivals_s.item(quorum - 1), 570.0)
    jobs.phase[(jobs.phase == JobPhase.ACCEPTED) & (jobs.ended_at_s > close_s)] = JobPhase.RUNNING
    summary = RoundSummary(
        round_id=7,
        kind=RoundKind.TRAINING,
        phase=RoundPhase.PUBLISHED if close_s < 570 else RoundPhase.ABANDONED,
        version=1,
        opened_unix_s=0.0,
        quorum=quorum,
        update_count=int(np.sum(arrivals_s <= close_s)),
        close_delay_s=close_s,
        publish_delay_s=close_s if close_s < 570 else None,
    )
    return collect_facts([partition], summary, 0.0)


def explain_partition(partition, usual_partition, quorum=QUORUM):
    baseline = close_round(usual_partition, quorum)
    return explain_facts(close_round(partition, quorum), baseline, baseline.summary.close_delay_s)


def cut_power(ledger):
    ledger.jobs.phase[NORTH], ledger.reports.decided_round_id[NORTH] = JobPhase.NONE, 1
    ledger.reports.measured_at_s[NORTH] = -5 * 86400


def restore_power_before_the_deadline(ledger):
    ledger.jobs.phase[NORTH], ledger.reports.reason[NORTH] = JobPhase.NONE, DecisionReason.DEADLINE
    ledger.reports.woke_at_s[NORTH] = 565.0


def restore_backhaul_before_the_deadline(ledger):
    ledger.jobs.phase[NORTH], ledger.reports.reason[NORTH] = JobPhase.NONE, DecisionReason.DEADLINE
    ledger.reports.report_delay_s[NORTH] = 545.0


def drain_batteries(ledger):
    ledger.jobs.phase[NORTH], ledger.reports.reason[NORTH] = JobPhase.NONE, DecisionReason.LOW_ENERGY
    ledger.reports.decided_round_id[NORTH[5:]] = 6  # These have browned out.


def drain_batteries_after_their_reports(ledger):
    ledger.jobs.phase[NORTH] = JobPhase.LOST
    ledger.batteries.capacity_j[NORTH], ledger.batteries.reading_j[NORTH[:5]] = 20.0, 1.0


def slow_backhaul(ledger):
    ledger.jobs.ended_at_s[NORTH] += 60


def delay_check_ins(ledger):
    ledger.jobs.phase[NORTH], ledger.reports.reason[NORTH] = JobPhase.NONE, DecisionReason.ROUND_NOT_OPEN
    ledger.reports.woke_at_s[NORTH], ledger.reports.report_delay_s[NORTH] = 280.0, 300.0


def cut_backhaul(ledger):
    ledger.jobs.ended_at_s[NORTH] = np.inf


def lower_capacity(ledger):
    ledger.gateways.capacity[1] = ledger.gateways.job_count[1] = 2
    ledger.jobs.mode[NORTH[2:]] = Mode.LOCAL
    ledger.jobs.ended_at_s[NORTH[2:]] += 59


def move_load_to_other_farms(ledger):
    ledger.gateways.capacity[1] = ledger.gateways.job_count[1] = 5
    ledger.jobs.phase[NORTH[5:]], ledger.reports.reason[NORTH[5:]] = JobPhase.NONE, DecisionReason.STANDBY
    ledger.gateways.core_count[[0, 2]] = 1
    ledger.jobs.ended_at_s[np.r_[:20, 40:60]] = np.tile(2 + 1.5 * np.arange(FARM_SIZE), 2)


def slow_cores(ledger):
    ledger.gateways.core_count[1], ledger.gateways.job_cpu_s[1] = 1, 10
    ledger.jobs.ended_at_s[NORTH] = 10.5 + 10 * np.arange(FARM_SIZE)


def slow_links(ledger):
    ledger.reports.goodput_bps[NORTH] = 1e4
    ledger.jobs.ended_at_s[NORTH] = 12 + 10 * np.arange(FARM_SIZE)
    ledger.jobs.phase[NORTH[6:]], ledger.reports.reason[NORTH[6:]] = JobPhase.NONE, DecisionReason.LOW_ENERGY


def lose_jobs(ledger):
    ledger.jobs.phase[NORTH] = JobPhase.LOST


@pytest.mark.parametrize(
    ("add_fault", "expected_limit"),
    [
        (cut_power, "silent"),
        (restore_power_before_the_deadline, "silent"),
        (restore_backhaul_before_the_deadline, "backhaul"),
        (drain_batteries, "energy"),
        (drain_batteries_after_their_reports, "energy"),
        (move_load_to_other_farms, "capacity"),
        (slow_backhaul, "backhaul"),
        (delay_check_ins, "backhaul"),
        (cut_backhaul, "backhaul"),
        (lower_capacity, "capacity"),
        (slow_cores, "cores"),
        (slow_links, "airtime"),
        (lose_jobs, "losses"),
    ],
)
def test_fault_and_its_farm_are_named(add_fault, expected_limit):
    add_fault((partition := build_partition()).ledger)
    explanation = explain_partition(partition, build_partition())
    assert (explanation.limit, explanation.limiting_farm_ids) == (expected_limit, ("north",))
    assert "because" in explanation.summary and "farm 'north'" in explanation.summary
    assert (explanation.farms[0].farm_id, explanation.farms[0].gateways[0].limit) == ("north", expected_limit)


def test_limit_of_every_round_does_not_hide_a_smaller_new_one():
    partition, usual_partition = build_partition(), build_partition()
    for ledger in (partition.ledger, usual_partition.ledger):
        sensors = np.r_[5:20, 45:60]
        ledger.jobs.phase[sensors], ledger.reports.reason[sensors] = JobPhase.NONE, DecisionReason.NO_LABELS
    cut_power(partition.ledger)
    explanation = explain_partition(partition, usual_partition, quorum=25)
    assert explanation.summary == (
        "Round 7 was abandoned with 10 of 25 updates, because farm 'north' went dark (20 sensors not heard)."
    )
    north, east, _ = explanation.farms
    assert (north.check_in_count, north.usual_check_in_count) == (0, 20)
    assert (east.job_count, east.sit_out_counts) == (5, {"no_labels": 15})


def test_farm_with_a_few_absent_sensors_has_not_gone_dark():
    cut_power(ledger := (partition := build_partition()).ledger)
    ledger.jobs.phase[:3], ledger.reports.decided_round_id[:3] = JobPhase.NONE, 6
    assert explain_partition(partition, build_partition()).limiting_farm_ids == ("north",)


def test_long_delay_has_no_exponent():
    facts = close_round(build_partition())
    facts = facts._replace(summary=replace(facts.summary, close_delay_s=1530.0))
    assert "took 1530 s instead of the usual 1010 s" in explain_facts(facts, None, 1010.0).summary


def test_usual_round_names_only_a_farm_that_was_out():
    assert explain_partition(build_partition(), build_partition()).limit is None
    cut_power((partition := build_partition()).ledger)
    assert "although farm 'north' went dark" in explain_partition(partition, build_partition(), 2).summary


def test_partition_that_missed_the_round_is_not_blamed_on_its_farms():
    partition = build_partition()
    partition.ledger.round_id = partition.ledger.reports.decided_round_id[:] = 6
    partition.ledger.jobs.ended_at_s[:] = np.inf
    assert explain_partition(partition, build_partition()).limit == "coordinator"


def test_round_without_any_gateway_is_explained():
    summary = replace(close_round(build_partition()).summary, publish_delay_s=None, update_count=0)
    explanation = explain_facts(collect_facts([Partition(0)], summary, 0.0), None, None)
    assert (explanation.limit, explanation.farms) == (None, ())


def test_held_updates_are_not_blamed_on_the_backhaul():
    ledger = (partition := build_partition()).ledger
    ledger.gateways.hold_until_s[:] = ledger.jobs.ended_at_s[:] = 40
    slow_backhaul(ledger)
    explanation = explain_partition(partition, build_partition())
    assert (explanation.limit, explanation.limiting_farm_ids) == ("backhaul", ("north",))


def test_backlog_of_all_farms_that_arrives_at_once_is_blamed_on_the_coordinator():
    (partition := build_partition()).ledger.jobs.ended_at_s[:] = 90
    assert explain_partition(partition, build_partition()).limit == "coordinator"


def test_one_emptied_battery_shows_the_frost_behind_a_farms_lost_jobs():
    partition, usual_partition = build_partition(), build_partition()
    for batteries in (partition.ledger.batteries, usual_partition.ledger.batteries):
        batteries.capacity_j[:] = batteries.reading_j[:] = 20.0
    lose_jobs(partition.ledger)
    partition.ledger.batteries.reading_j[NORTH[0]] = 1.0
    assert explain_partition(partition, usual_partition).limit == "energy"


def test_ordinary_rate_of_lost_jobs_is_no_cause():
    (partition := build_partition()).ledger.jobs.phase[::10] = JobPhase.LOST
    explanation = explain_partition(partition, build_partition(), quorum=58)
    assert explanation.limit == "losses"  # Here, nothing else accounts for the missing updates.
    partition.ledger.jobs.phase[NORTH[1:6]] = JobPhase.NONE
    partition.ledger.reports.reason[NORTH[1:6]] = DecisionReason.LOW_ENERGY
    assert explain_partition(partition, build_partition(), quorum=52).limit == "energy"


@pytest.mark.parametrize(
    ("add_fault", "alternative"), [(cut_power, "slow backhaul"), (lose_jobs, "batteries")]
)
def test_ambiguous_cause_is_stated_as_such(add_fault, alternative):
    add_fault((partition := build_partition()).ledger)
    partition.ledger.gateways.contact_at_s[:] = -900.0
    summary = explain_partition(partition, build_partition()).summary
    assert alternative in summary.partition("; the log cannot tell")[2]


def test_check_ins_that_a_gateway_keeps_until_a_usual_close_are_not_late():
    ledger = (partition := build_partition()).ledger
    ledger.jobs.phase[NORTH], ledger.reports.reason[NORTH] = JobPhase.NONE, DecisionReason.NOT_NEEDED
    ledger.reports.woke_at_s[NORTH], ledger.reports.report_delay_s[NORTH] = 1.0, 20.0
    assert explain_facts(close_round(partition, 40), None, None).limit is None


@pytest.mark.parametrize("decided_round_id", [6, 7])
def test_small_farm_that_wakes_after_an_early_close_has_not_gone_dark(decided_round_id):
    ledger = (partition := build_partition()).ledger
    ledger.jobs.phase[NORTH], ledger.reports.woke_at_s[NORTH] = JobPhase.NONE, 29.0
    ledger.reports.decided_round_id[NORTH] = [decided_round_id] * 2 + [0] * (FARM_SIZE - 2)
    ledger.reports.measured_at_s[NORTH[2:]] = np.nan
    assert explain_partition(partition, partition, 40).summary.endswith("no farm held it back.")


def explain_stalled_round(add_fault, stall_s):
    add_fault((partition := build_partition()).ledger)
    facts, baseline = close_round(partition), close_round(build_partition())
    summary = replace(facts.summary, stalls=(Stall(partition=0, replica="replica-2", duration_s=stall_s),))
    return explain_facts(facts._replace(summary=summary), baseline, baseline.summary.close_delay_s)


@pytest.mark.parametrize(
    ("add_fault", "stall_s", "farm_limit"),
    [
        (slow_backhaul, 55, "backhaul"),
        (cut_power, 500, "silent"),
        (lose_jobs, 500, "losses"),
        (slow_cores, 40, "cores"),
    ],
)
def test_stalled_replica_is_named_only_if_the_stall_explains_the_delay(add_fault, stall_s, farm_limit):
    explanation = explain_stalled_round(add_fault, stall_s)
    assert (explanation.limit, explanation.limiting_farm_ids) == ("coordinator", ())
    assert explanation.summary.endswith(f"replica-2 left requests waiting for {stall_s} s.")
    assert {farm.limit for farm in explanation.farms} <= {"coordinator", None}
    explanation = explain_stalled_round(add_fault, 3)
    assert (explanation.limit, explanation.limiting_farm_ids) == (farm_limit, ("north",))


def test_stall_does_not_hide_a_fault_that_it_cannot_cause():
    summary = explain_stalled_round(drain_batteries, 500).summary
    assert "replica-2" in summary and "energy was too low on farm 'north'" in summary


def explain_large_fleet(late_counts, hold_until_s=0.0):
    """Each of three replicas owns a partition of 12 farms, of which `late_counts` deliver late."""

    def collect_fleet_facts(counts, close_delay_s):
        partitions = [build_partition([f"{index}-{farm}" for farm in range(12)], index) for index in range(3)]
        for partition, count in zip(partitions, counts, strict=True):
            farms = partition.ledger.sensors.farm
            partition.ledger.jobs.ended_at_s[:] += (farms < count) * (30 + 3 * farms)
            partition.ledger.gateways.hold_until_s[:] = hold_until_s
        summary = replace(close_round(build_partition()).summary, quorum=720, owners=("a", "b", "c"))
        summary = replace(summary, close_delay_s=close_delay_s, publish_delay_s=close_delay_s)
        return collect_facts(partitions, summary, 0.0)

    return explain_facts(collect_fleet_facts(late_counts, 90.0), collect_fleet_facts((0, 0, 0), 21.0), 21.0)


@pytest.mark.parametrize(
    ("late_counts", "expected_limit", "expected_text"),
    [
        ((1, 11, 0), "coordinator", "slow to reach at b: 11 of 12 farms there were late, against 1 of 24"),
        ((12, 0, 12), "coordinator", "slow to reach at a and c: 24 of 24"),
        ((11, 12, 11), "coordinator", "a network that the farms share, delayed 34 of 36 farms"),
        ((4, 6, 3), "backhaul", "the backhaul of farms"),
        ((0, 3, 0), "backhaul", "the backhaul of farms"),
    ],
)
def test_late_farms_are_blamed_unless_they_share_a_replica(late_counts, expected_limit, expected_text):
    explanation = explain_large_fleet(late_counts)
    assert explanation.limit == expected_limit and expected_text in explanation.summary


def test_extended_holds_do_not_hide_a_delay_of_all_farms():
    assert explain_large_fleet((12, 12, 12), hold_until_s=200.0).limit == "coordinator"
    assert explain_large_fleet((4, 6, 3), hold_until_s=200.0).limit != "coordinator"


def test_slow_publication_is_the_coordinators():
    facts = close_round(build_partition())
    facts = facts._replace(summary=replace(facts.summary, publish_delay_s=facts.summary.close_delay_s + 40))
    assert explain_facts(facts, None, None).summary.endswith("the coordinator then took 40 s to publish it.")


def test_slow_replica_is_named_also_in_a_usual_round():
    facts = close_round(build_partition())
    summary = replace(facts.summary, slow_replicas=(SlowReplica("replica-2", Resource.LINK, 0.02),))
    assert explain_facts(facts._replace(summary=summary), None, None).summary.endswith(
        "back. replica-2 had handed over its partitions, because its link had 2% of the others' speed."
    )


def put_on_standby(ledger):
    cut_power(ledger)
    ledger.gateways.is_on_standby[1] = True


@pytest.mark.parametrize(("quorum", "expected_limit"), [(30, None), (QUORUM, "silent")])
def test_standby_farm_has_gone_dark_only_if_it_never_joined_an_abandoned_round(quorum, expected_limit):
    put_on_standby((partition := build_partition()).ledger)
    assert explain_partition(partition, build_partition(), quorum).limit == expected_limit


def test_limit_of_every_farm_has_not_grown_on_one_that_was_on_standby():
    partition, usual_partition = build_partition(), build_partition()
    for ledger in (partition.ledger, usual_partition.ledger):
        sensors = np.flatnonzero(np.arange(3 * FARM_SIZE) % 2)
        ledger.jobs.phase[sensors], ledger.reports.reason[sensors] = JobPhase.NONE, DecisionReason.NO_LABELS
    put_on_standby(usual_partition.ledger)
    partition.ledger.jobs.phase[:10:2] = JobPhase.LOST
    facts, baseline = close_round(partition, 28), close_round(usual_partition, 20)
    assert explain_facts(facts, baseline, 21.0).limiting_farm_ids == ("east",)
