"""Rounds of one partition's planner, on reports that the test writes."""

import numpy as np

from joulefed.planner.estimates.history import History
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.checkpoint import decode_ledger
from joulefed.planner.selection.options import Options
from joulefed.planner.selector import Selector
from joulefed.planner.types import RoundSpec
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.virtual.partition import VirtualPartition
from tests.support.planner_fleet import build_gateways, build_sensors


def create_planner(sensor_count, gateway_count=1, *, capacity=60, **sensor_columns):
    """Return a partition with one declared farm."""
    planner, gateways = VirtualPartition(), np.arange(gateway_count)
    planner.declare_gateways(build_gateways(gateways, slot=gateways, capacity=capacity))
    planner.declare_sensors(build_sensors(np.arange(sensor_count), **sensor_columns))
    return planner


def load_planner(checkpoint):
    """Return a successor that has the ledger of `checkpoint`, and no estimates."""
    planner = VirtualPartition()
    planner.ledger = decode_ledger(checkpoint)
    planner.selector = Selector(planner.ledger)
    return planner


def set_latencies(planner, latency_s):
    history = History()
    history.add_declared_rows(planner.ledger)
    history.gateways.latency_s[:] = latency_s
    planner.selector = Selector(planner.ledger, estimates=history.encode())


def open_round(planner, quorum, policy, round_id=1, opened_at_s=0.0, **settings):
    settings = RoundSettings(quorum=quorum, policy=PolicyName(policy), **settings)
    planner.open_round(RoundSpec(round_id, opened_at_s, quorum, settings))


def commit_reports(planner, reports, now_s, peers=()):
    return planner.commit_reports(reports, now_s, peers)


def count_jobs(planner, sensors=slice(None)):
    return np.count_nonzero(planner.ledger.jobs.phase[sensors])


def run_round(planner, round_id, quorum, reports, policy="incremental", close_s=60.0, **settings):
    """Plan `reports` at the opening, and publish with an update from every job. Return the plan."""
    opened_at_s = 900.0 * (round_id - 1)
    open_round(planner, quorum, policy, round_id, opened_at_s, **settings)
    reports.rows["sequence"], reports.rows["last_job_round_id"] = round_id, round_id - 1
    plan = commit_reports(planner, reports, opened_at_s)
    for job in np.sort(plan.assignments, order="finish_at_s"):
        planner.record_updates(
            np.array([job["sensor"]]), float(max(job["finish_at_s"], job["hold_until_s"] + 0.5))
        )
    planner.end_round(len(plan.assignments) >= quorum, opened_at_s + close_s)
    return plan


def build_options(planner, reports):
    """Return the state of the planner's round, and the options of `reports` at its opening."""
    ledger, history = planner.ledger, History()
    ledger.record_reports(reports, 0.0)
    history.add_declared_rows(ledger)
    state = RoundState(ledger, history, ledger.spec, 0, 0.0)
    return state, Options(state, ledger.get_balances(reports.rows["sensor"], 0.0), 0.0)
