"""The budget promise under arbitrary sequences of events, against a ledger that shares no planner code."""

import random
from collections import Counter
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.planner.ledger.guard import check_plan
from joulefed.planner.types import PartitionForecast, RoundSpec
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.virtual.partition import VirtualPartition
from tests.support.planner_fleet import SENSOR_DEFAULTS, build_gateways, build_reports, build_sensors
from tests.support.planner_rounds import load_planner

FARM_COUNT = 2
MAX_SENSOR_COUNT = 10
MAX_GATEWAY_COUNT = 6
STEP_COUNT = 120
GUARDED_POLICIES = [policy for policy in PolicyName if policy is not PolicyName.GREEDY]


class Report(NamedTuple):
    order: tuple[int, int]
    energy_j: float
    measured_at_s: float
    last_job_round_id: int


class Partition:
    """Drives a planner with random events, and logs each mutation for replay as the coordinator does."""

    def __init__(self, seed, extreme_probability):
        self.random, self.extreme_probability = random.Random(seed), extreme_probability
        self.planner = VirtualPartition()
        self.checkpoint, self.log = encode_ledger(self.planner.ledger), []
        self.now_s, self.round_id, self.settings = 1.8e9, 0, None
        self.profiles, self.capacities, self.reports = {}, {}, {}
        self.jobs = []  # (round_id, job)

    def run_step(self):
        weights = {
            self.send_reports: 10,
            self.declare_sensor: 3,
            self.declare_gateway: 3,
            self.advance_round: 3,
            self.advance_clock: 5,
            self.end_jobs: 2,
            self.fail_over: 1,
        }
        self.random.choices(list(weights), list(weights.values()))[0]()
        self.planner.get_partition_forecast(self.now_s)

    def mutate_ledger(self, method, *arguments):
        self.log.append((method, arguments))
        getattr(self.planner.ledger, method)(*arguments)

    def draw_quantity(self, typical):
        if self.random.random() < self.extreme_probability:
            return self.random.choice([0.0, 1e-300, MAX_QUANTITY])
        return typical * self.random.uniform(0.1, 2.0)

    def declare_sensor(self):
        sensor = min(len(self.profiles), self.random.randrange(MAX_SENSOR_COUNT))
        profile = {
            name: self.draw_quantity(value)
            for name, value in (SENSOR_DEFAULTS | {"idle_power_w": 1e-3}).items()
        }
        self.profiles[sensor] = profile
        self.mutate_ledger("declare_sensors", build_sensors([sensor], farm=sensor % FARM_COUNT, **profile))

    def declare_gateway(self):
        gateway = min(len(self.capacities), self.random.randrange(MAX_GATEWAY_COUNT))
        self.capacities[gateway] = self.random.choice([0, 1, 1, 2, 2**31 - 1])
        slot, farm = divmod(gateway, FARM_COUNT)
        profile = {"core_count": self.random.choice([1, 4, 2**31 - 1]), "job_cpu_s": self.draw_quantity(4.0)}
        self.mutate_ledger(
            "declare_gateways",
            build_gateways([gateway], farm=farm, slot=slot, capacity=self.capacities[gateway], **profile),
        )

    def advance_clock(self):
        self.now_s += self.random.choice([0.3, 0.3, 3.0, 3.0, 3.0, 40.0, -20.0, 2000.0])

    def advance_round(self):
        if self.settings:
            self.planner.end_round(self.random.random() < 0.7, self.now_s)
            self.checkpoint, self.log, self.settings = encode_ledger(self.planner.ledger), [], None
        if self.random.random() < 0.8:
            self.round_id += self.random.choice([1, 1, 5])
            policy = self.random.choice([*GUARDED_POLICIES, *[PolicyName.INCREMENTAL] * 3])
            quorum = self.random.randint(1, 5)
            self.settings = RoundSettings(
                quorum=quorum, min_quorum=1, policy=policy, reserve_j=self.draw_quantity(2.0)
            )
            self.mutate_ledger("open_round", RoundSpec(self.round_id, self.now_s, quorum, self.settings))

    def end_jobs(self):
        sensors = np.array([sensor for sensor in self.profiles if self.random.random() < 0.4], np.int64)
        self.mutate_ledger(self.random.choice(["record_updates", "record_lost_jobs"]), sensors, self.now_s)

    def fail_over(self):
        deposed, self.planner = self.planner, load_planner(self.checkpoint)
        for method, arguments in self.log:
            getattr(self.planner.ledger, method)(*arguments)
        assert encode_ledger(self.planner.ledger) == encode_ledger(deposed.ledger)

    def send_reports(self):
        if not (sensors := [sensor for sensor in self.profiles if self.random.random() < 0.6]):
            return
        slot_count = self.random.choice([0, 1, 2, 3, 3, 4])
        reports = build_reports(
            sensors,
            [[self.draw_quantity(4e5) for _ in range(slot_count)] for _ in sensors],
            slot_count,
            boot_count=[self.round_id // 8 + self.random.choice([0, 0, 0, 1]) for _ in sensors],
            sequence=[self.round_id + self.random.randint(0, 4) for _ in sensors],
            energy_j=[self.draw_quantity(6.0) for _ in sensors],
            age_s=[self.draw_quantity(500.0) for _ in sensors],
            last_job_round_id=[max(self.round_id - self.random.choice([1, 1, 2, 6]), 0) for _ in sensors],
        )
        peers = self.random.choice(
            [[], [], [PartitionForecast()], [self.planner.get_partition_forecast(self.now_s)]]
        )
        ledger, is_open = self.planner.ledger, self.random.random() < 0.95
        for _ in range(1 + (self.random.random() < 0.15)):  # A commit that fails is planned again.
            with ledger.trial():
                ledger.record_reports(reports, self.now_s)
                plan = self.planner.selector.build_plan(reports, self.now_s, peers, is_open=is_open)
                check_plan(ledger, plan, self.now_s)
        if self.random.random() < 0.15:  # The commit fails, and its reports are never sent again.
            return
        self.mutate_ledger("record_reports", reports, self.now_s)
        self.mutate_ledger("record_plan", plan, self.now_s)
        for row in reports.rows:
            self.record_report(row)
        for job in plan.assignments:
            self.verify_job(job)

    def record_report(self, row):
        order = int(row["boot_count"]), int(row["sequence"])
        if row["sensor"] not in self.reports or order > self.reports[row["sensor"]].order:
            self.reports[row["sensor"]] = Report(
                order, row["energy_j"], self.now_s - row["age_s"], row["last_job_round_id"]
            )

    def verify_job(self, job):
        sensor, report = job["sensor"], self.reports[job["sensor"]]
        earlier = [(round_id, old) for round_id, old in self.jobs if old["sensor"] == sensor]
        unreported_j = sum(
            old["estimated_j"] for round_id, old in earlier if round_id > report.last_job_round_id
        )
        idle_j = self.profiles[sensor]["idle_power_w"] * max(self.now_s - report.measured_at_s, 0.0)
        assert job["estimated_j"] <= report.energy_j - unreported_j - idle_j - self.settings.reserve_j
        assert all(round_id < self.round_id for round_id, _ in earlier)
        assert job["gateway"] % FARM_COUNT == sensor % FARM_COUNT
        self.jobs.append((self.round_id, job))
        if job["mode"] == Mode.LOCAL:
            assert job["estimated_j"] >= self.profiles[sensor]["train_j"]
        else:
            counts = Counter((round_id, old["mode"], old["gateway"]) for round_id, old in self.jobs)
            assert counts[self.round_id, Mode.OFFLOAD, job["gateway"]] <= self.capacities[job["gateway"]]


def run_partition(seed, extreme_probability):
    partition = Partition(seed, extreme_probability)
    for _ in range(STEP_COUNT):
        partition.run_step()
    return partition


@pytest.mark.filterwarnings("error::RuntimeWarning")
@settings(derandomize=True, deadline=None, max_examples=80, suppress_health_check=list(HealthCheck))
@given(st.integers(0, 2**32), st.sampled_from([0.0, 0.03, 0.2]))
@example(320953, 0.0)  # A waiting sensor's predicted link is better than its recorded one.
def test_no_sequence_of_events_exceeds_a_budget_or_a_capacity(seed, extreme_probability):
    run_partition(seed, extreme_probability)


def test_sequences_expose_a_ledger_that_omits_jobs(monkeypatch):
    monkeypatch.setattr("joulefed.planner.ledger.ledger.Ledger._change_charges", lambda *_: None)
    with pytest.raises(AssertionError):
        for seed in range(40):
            run_partition(seed, 0.0)
