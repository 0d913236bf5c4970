"""Finds what held a round back, and on which farms. No I/O.

Every sensor that was expected, and had no update by the time at which rounds usually close, gets one limit:
it was not heard, it sat out for a reason, its job was lost, or its job was slow. The ledger has only a job's
start and arrival, so the time between is divided by running the jobs through each gateway's radio channel and
cores. What those do not explain is the backhaul.

The largest count is often not the cause. Large farms have more sensors than slots in every round, and when
one farm fails, the others fill up. So the cause is a limit that has grown since a usual round, and a limit
of load counts only if no fault accounts for the missing updates. It is itself a fault at a gateway whose
links have slowed or whose capacity has shrunk. If the coordinator served a partition badly, that is the cause
of its farms' delays, and of the load on the others.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Sequence
from typing import Any, NamedTuple

import numpy as np

from joulefed.archive.coordinator_faults import (
    CoordinatorFault,
    describe_slow_replicas,
    find_shared_delay,
    find_slow_owners,
    find_stalls,
)
from joulefed.coordinator.state.partition import Partition
from joulefed.planner.fifo import FifoQueues
from joulefed.planner.ledger.batteries import LOW_CHARGE
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.operator import (
    AbandonReason,
    FarmRound,
    GatewayRound,
    RoundExplanation,
    RoundLimit,
    RoundSummary,
)
from joulefed.protocol.ordering import compute_natural_key
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_energy import DAY_S

SLOW_ROUND_RATIO = 1.25  # To the usual delay.
MIN_BACKHAUL_DELAY_S = 5.0  # A shorter one may be batching, a commit or noise in the job's duration.
MIN_REPORT_DELAY_S = 15.0  # A gateway holds a check-in for up to 10 s once the round has closed.
MAX_REPORT_DELAY_S = 3600.0  # No backhaul that works is slower.
MIN_ABSENT_COUNT = 5  # Fewer sensors may all just wake late.
MIN_WAKE_WINDOW_S = 30.0
USUAL_ATTENDANCE = 0.75  # A healthy farm reaches it, although some sensors miss each round.
FULL_FRACTION = 0.8  # Of the capacity. Offers that were released after the close held the other slots.
SPARE_JOB_FRACTION = 0.2  # So many are lost or unfinished in any round, which makes no limit of a gateway.
MIN_STALLED_GATEWAY_COUNT = 3
MIN_FINISHED_FRACTION = 0.95  # Of the quorum.
# Of a farm's check-ins. After a frost, the others still carry a report from before it, or have no power.
MIN_DRAINED_FRACTION = 0.1
MIN_CHARGE_DROP = 0.4  # Of a battery's capacity, since a usual round. Jobs take less.
MAX_NAMED_FARM_COUNT = 3

_LIMITS = list(RoundLimit)
_CODES = {limit: code for code, limit in enumerate(_LIMITS)}
_LOAD_LIMITS = (RoundLimit.CAPACITY, RoundLimit.CORES, RoundLimit.TRAINING, RoundLimit.AIRTIME)
_DELAY_LIMITS = (RoundLimit.SILENT, RoundLimit.BACKHAUL, RoundLimit.LOSSES)
_IS_FAULT = np.array([limit not in _LOAD_LIMITS for limit in _LIMITS])
_REASON_LIMITS = {
    DecisionReason.LOW_ENERGY: RoundLimit.ENERGY,
    DecisionReason.LAST_RESORT: RoundLimit.ENERGY,
    DecisionReason.NO_CAPACITY: RoundLimit.CAPACITY,
    DecisionReason.NO_LINK: RoundLimit.AIRTIME,
    DecisionReason.NO_LABELS: RoundLimit.LABELS,
    DecisionReason.QUARANTINED: RoundLimit.EXCLUDED,
    DecisionReason.LAYOUT_MISMATCH: RoundLimit.EXCLUDED,
    DecisionReason.STALE_REPORT: RoundLimit.EXCLUDED,
}
_CLAUSES = {
    RoundLimit.COORDINATOR: "the coordinator did not answer {farms}",
    RoundLimit.SILENT: "{farms} went dark ({sensors} not heard)",
    RoundLimit.BACKHAUL: "the backhaul of {farms} was slow or cut ({sensors} held up)",
    RoundLimit.ENERGY: "energy was too low on {farms} ({sensors})",
    RoundLimit.AIRTIME: "radio airtime was the limit on {farms} ({sensors})",
    RoundLimit.LOSSES: "jobs were lost on {farms} ({sensors})",
    RoundLimit.LABELS: "there was nothing to train on at {farms} ({sensors})",
    RoundLimit.EXCLUDED: (
        "a revocation, a quarantine, stale reports or another model excluded {farms} ({sensors})"
    ),
    RoundLimit.CAPACITY: "gateway capacity was full on {farms} ({sensors} without a slot)",
    RoundLimit.CORES: "jobs waited for the gateway cores of {farms} ({sensors})",
    RoundLimit.TRAINING: "local training was too slow on {farms} ({sensors})",
}
_AMBIGUITIES = {
    RoundLimit.SILENT: "an outage from a very slow backhaul",
    RoundLimit.LOSSES: "failing links from batteries that emptied after their last report",
}
# Times count from the opening.
_SENSOR_DTYPE = np.dtype(
    [
        ("gateway", "i8"),  # Of its job, or else of its last check-in. It indexes `RoundFacts.gateways`.
        ("sensor", "i8"),  # Its index in its partition.
        ("has_checked_in", "?"),
        ("missed_round_count", "i8"),  # Consecutive, up to this one.
        ("charge", "f8"),  # The fraction of its capacity in its last report.
        ("has_low_charge", "?"),  # In this round's check-in.
        ("woke_s", "f8"),  # Of its first request; infinite without one.
        ("reported_s", "f8"),  # When that request reached the coordinator.
        ("is_reported_late", "?"),
        ("reason", "i1"),  # Of a sit-out; otherwise -1.
        ("phase", "i1"),  # JobPhase; NONE also for an offer that was not handed over.
        ("is_offload", "?"),
        ("goodput_bps", "f8"),
        ("airtime_s", "f8"),  # With the wait for the channel.
        ("compute_s", "f8"),  # With the wait for a core.
        ("finished_s", "f8"),  # When the gateway should have had the update.
        ("overdue_s", "f8"),  # When the update should have arrived at the latest, even if it was held.
        ("arrived_s", "f8"),
    ]
)


class GatewayFacts(NamedTuple):
    farm_id: str
    gateway_id: str
    capacity: int
    is_full: bool
    is_served: bool  # Its partition took part in the round.
    is_recently_heard: bool
    is_revoked: bool
    partition: int
    is_on_standby: bool  # It was not needed, so its sensors are not expected.


class RoundFacts(NamedTuple):
    summary: RoundSummary
    gateways: list[GatewayFacts]
    sensors: Records  # _SENSOR_DTYPE: those that were expected.
    farms: Indexes  # By gateway: a number for its farm.

    def sum_by_gateway(self, values: Mask | Floats) -> Floats:
        sums: Floats = np.bincount(self.sensors["gateway"], values, len(self.gateways)).astype(float)
        return sums

    def sum_over_farms(self, values: Mask | Floats) -> Floats:
        """Return, for each gateway, the sum of `values` over the sensors of its whole farm."""
        sums: Floats = np.bincount(self.farms, self.sum_by_gateway(values)).astype(float)[self.farms]
        return sums

    def compute_low_charge_fractions(self) -> Floats:
        """Return, for each gateway, the part of its farm's check-ins. One sensor alone does not count."""
        low_counts = (self.sum_over_farms(self.sensors["has_low_charge"]) - 1).clip(0)
        fractions: Floats = low_counts / self.sum_over_farms(self.sensors["has_checked_in"]).clip(1)
        return fractions

    def estimate_goodput(self) -> Floats:
        """Return the geometric mean of the links to each gateway."""
        counts = self.sum_by_gateway(np.ones(len(self.sensors)))
        log_means: Floats = self.sum_by_gateway(np.log1p(self.sensors["goodput_bps"])) / counts.clip(1)
        return np.exp(log_means)


def find_expected_sensors(ledger: Ledger) -> Indexes:
    """Return the sensors that reported within a day of their farm's last report, however old that is."""
    measured_at_s, farms = ledger.reports.measured_at_s, ledger.sensors.farm
    newest_s = np.full(ledger.farms.row_count, -np.inf)
    np.fmax.at(newest_s, farms, measured_at_s)
    has_checked_in = (ledger.reports.decided_round_id == ledger.round_id) & (ledger.reports.relay >= 0)
    return np.flatnonzero((measured_at_s >= newest_s[farms] - DAY_S) | has_checked_in)


def collect_facts(
    partitions: Sequence[Partition],
    summary: RoundSummary,
    opened_at_s: float,
    revoked_serials: Container[str] = (),
) -> RoundFacts:
    gateways: list[GatewayFacts] = []
    parts = [np.empty(0, _SENSOR_DTYPE)]
    for partition in partitions:
        ledger, table = partition.ledger, partition.ledger.gateways
        # Before a round is abandoned, every gateway that works has joined it.
        has_standbys = ledger.round_id == summary.round_id and summary.publish_delay_s is not None
        is_on_standby = table.is_on_standby & has_standbys
        rows = _collect_sensors(ledger, summary.round_id, opened_at_s)
        parts.append(rows[~is_on_standby[rows["gateway"]]])
        parts[-1]["gateway"] += len(gateways)
        registered = (item for farm in partition.registry.farms.values() for item in farm.gateways.values())
        gateways += [
            GatewayFacts(
                item.entry.farm_id,
                item.entry.gateway_id,
                capacity=table.capacity.item(item.index),
                is_full=table.job_count.item(item.index) >= FULL_FRACTION * table.capacity.item(item.index),
                is_served=ledger.round_id == summary.round_id,
                is_recently_heard=table.contact_at_s.item(item.index) > opened_at_s - MAX_REPORT_DELAY_S,
                is_revoked=item.entry.serial in revoked_serials,
                partition=partition.index,
                is_on_standby=is_on_standby.item(item.index),
            )
            for item in sorted(registered, key=lambda item: item.index)
        ]
    farms = np.unique([gateway.farm_id for gateway in gateways], return_inverse=True)[1]
    return RoundFacts(summary, gateways, np.concatenate(parts), farms)


def _collect_sensors(ledger: Ledger, round_id: int, opened_at_s: float) -> Records:
    reports, jobs, sensors = ledger.reports, ledger.jobs, find_expected_sensors(ledger)
    has_job = (jobs.phase[sensors] >= JobPhase.RUNNING) & (ledger.round_id == round_id)
    rows = np.zeros(len(sensors), _SENSOR_DTYPE)
    # Release 0.1.0 recorded no relay.
    relays = np.where(reports.relay >= 0, reports.relay, ledger.farms.gateways[ledger.sensors.farm, 0])
    rows["gateway"] = np.where(has_job, jobs.gateway[sensors], relays[sensors])
    rows["has_checked_in"] = reports.decided_round_id[sensors] == round_id
    rows["missed_round_count"] = round_id - reports.decided_round_id[sensors]
    is_low = ledger.batteries.reading_j < LOW_CHARGE * ledger.batteries.capacity_j
    rows["has_low_charge"] = rows["has_checked_in"] & is_low[sensors]
    rows["woke_s"] = np.where(rows["has_checked_in"], reports.woke_at_s[sensors] - opened_at_s, np.inf)
    rows["sensor"], rows["reported_s"] = sensors, rows["woke_s"] + reports.report_delay_s[sensors]
    rows["charge"] = (ledger.batteries.reading_j / ledger.batteries.capacity_j.clip(1e-9))[sensors]
    rows["reason"] = np.where(rows["has_checked_in"] & ~has_job, reports.reason[sensors], -1)
    rows["phase"] = jobs.phase[sensors] * has_job
    rows["is_offload"] = has_job & (jobs.mode[sensors] == Mode.OFFLOAD)
    rows["goodput_bps"] = reports.goodput_bps[sensors, ledger.gateways.slot[rows["gateway"]]]
    rows["arrived_s"] = jobs.ended_at_s[sensors] - opened_at_s

    byte_s, started_s = 8 / rows["goodput_bps"].clip(1), jobs.wake_at_s[sensors] - opened_at_s
    rows["airtime_s"] = 2 * ledger.sensors.slice_bytes[sensors] * byte_s
    rows["compute_s"] = ledger.sensors.train_s[sensors]
    order = np.lexsort((started_s, rows["gateway"]))
    if len(offloads := order[rows["is_offload"][order]]):
        gateways, table, limits = rows["gateway"][offloads], ledger.gateways, jobs.upload_limit_bytes[sensors]
        upload_s = (np.where(limits, limits, ledger.sensors.raw_bytes[sensors]) * byte_s)[offloads]
        channels = FifoQueues(np.ones_like(table.core_count))
        cores = FifoQueues(np.minimum(table.core_count, table.job_count + 1))
        sent_s = channels.schedule_jobs(gateways, started_s[offloads], upload_s)[1]
        done_s = cores.schedule_jobs(gateways, sent_s, table.job_cpu_s[gateways])[1]
        rows["airtime_s"][offloads], rows["compute_s"][offloads] = (
            sent_s - started_s[offloads],
            done_s - sent_s,
        )
    rows["finished_s"] = np.where(has_job, started_s + rows["airtime_s"] + rows["compute_s"], 0.0)
    latest_s = rows["finished_s"] + (SLOW_ROUND_RATIO - 1) * (rows["airtime_s"] + rows["compute_s"])
    held_s = ledger.gateways.hold_until_s[rows["gateway"]] - opened_at_s
    rows["overdue_s"] = np.maximum(latest_s, held_s) + MIN_BACKHAUL_DELAY_S
    rows["is_reported_late"] = rows["reported_s"] > np.maximum(rows["woke_s"], held_s) + MIN_REPORT_DELAY_S
    return rows


def _count_needed_updates(summary: RoundSummary) -> int:
    """A round that publishes some models does not wait for those that it abandons."""
    return sum(item.quorum for item in summary.get_outcomes().values() if item.phase is summary.phase)


def explain_facts(
    facts: RoundFacts, baseline: RoundFacts | None, usual_delay_s: float | None
) -> RoundExplanation:
    """`baseline` is a usual round, if there is one."""
    summary, due_s = facts.summary, facts.summary.close_delay_s
    opening = f"published, closing after {_format_delay(due_s)}"
    if summary.publish_delay_s is None:
        opening = f"was abandoned with {summary.update_count:,} of {summary.quorum:,} updates"
    elif usual_delay_s is not None and due_s > SLOW_ROUND_RATIO * usual_delay_s:
        opening = f"took {_format_delay(due_s)} instead of the usual {_format_delay(usual_delay_s)}"
        due_s = usual_delay_s
    counts = excess = _count_limits(facts, due_s)
    is_fault = _IS_FAULT
    if baseline is not None:
        counts, excess, is_fault = _compare_limits(facts, counts, baseline)
    is_held_back = summary.publish_delay_s is None or due_s < summary.close_delay_s
    fault = _find_coordinator_fault(facts, due_s, counts) if is_held_back else None
    if fault:
        counts = _attribute_to_coordinator(facts, fault, counts, is_fault)
        excess = _attribute_to_coordinator(facts, fault, excess, is_fault)
    farms = _build_farms(facts, counts)

    if is_held_back:
        is_on_time = (facts.sensors["phase"] == JobPhase.ACCEPTED) & (facts.sensors["finished_s"] <= due_s)
        missing_count = min(
            _count_needed_updates(summary) - is_on_time.sum(), excess.sum(axis=0).clip(0).sum()
        )
        excess = _omit_ordinary_losses(facts, excess, is_fault)
        if fault or 2 * (excess * is_fault).sum(axis=0).max() >= max(missing_count, 1):
            excess = excess * is_fault
    else:  # Name only a fault that took most of a farm out of the round.
        excess = counts * is_fault * (2 * counts > facts.sum_over_farms(np.ones(len(facts.sensors)))[:, None])
    totals = excess.sum(axis=0).clip(0)
    codes = [code for code in np.argsort(-totals, kind="stable")[:2] if 2 * totals[code] > totals.max()]
    causes = [(_LIMITS[code], _sum_by_farm(facts, excess[:, code])) for code in codes]
    descriptions = [
        _describe_cause(*cause) for cause in causes if not fault or cause[0] is not RoundLimit.COORDINATOR
    ]
    if fault:  # It names no farm.
        causes = [(RoundLimit.COORDINATOR, Counter())]
        descriptions = [fault.description, *descriptions[:1]]
    clauses = ", and ".join(descriptions)
    if is_held_back:
        is_short = np.sum(facts.sensors["woke_s"] <= due_s) < _count_needed_updates(summary)
        default = (
            "too few sensors were heard in time" if is_short else "of a cause that the log does not show"
        )
        ending = f", because {clauses or default}{_describe_ambiguity(facts, *causes[0]) if causes else ''}"
    else:
        ending = f", although {clauses}" if clauses else ", and no farm held it back"
    if summary.abandon_reason is AbandonReason.UPDATES_UNAVAILABLE:
        ending = ", because no replica with some of those updates answered until the deadline"
        causes = [(RoundLimit.COORDINATOR, Counter())]
    limit, farm_counts = causes[0] if causes else (None, Counter())
    farms.sort(
        key=lambda farm: (-farm_counts[farm.farm_id], -farm.limited_count, compute_natural_key(farm.farm_id))
    )
    return RoundExplanation(
        summary=f"Round {summary.round_id} {opening}{ending}{_describe_slow_publication(summary)}."
        + describe_slow_replicas(summary),
        round=summary,
        usual_delay_s=usual_delay_s,
        limit=limit,
        limiting_farm_ids=tuple(farm_counts),
        farms=tuple(farms),
    )


def _find_coordinator_fault(facts: RoundFacts, due_s: float, counts: Floats) -> CoordinatorFault | None:
    if stalls := find_stalls(facts.summary, due_s):
        return stalls
    _, first_gateways, farms = np.unique(facts.farms, return_index=True, return_inverse=True)
    partitions = np.array([gateway.partition for gateway in facts.gateways], int)[first_gateways]
    job_counts = np.bincount(farms, facts.sum_by_gateway(facts.sensors["phase"] != JobPhase.NONE))
    is_active = np.bincount(farms, facts.sum_by_gateway(np.ones(len(facts.sensors)))) > 0

    undelivered_counts = np.bincount(farms, facts.sum_by_gateway(_find_undelivered_updates(facts, due_s)))

    def find_limited_farms(*limits: RoundLimit) -> Mask:
        limited_counts = np.bincount(farms, counts[:, np.isin(_LIMITS, limits)].sum(axis=1))
        is_limited: Mask = np.maximum(limited_counts, undelivered_counts) > SPARE_JOB_FRACTION * job_counts
        return is_limited[is_active]

    slow_owners = find_slow_owners(facts.summary, partitions[is_active], find_limited_farms(*_DELAY_LIMITS))
    return slow_owners or find_shared_delay(partitions[is_active], find_limited_farms(RoundLimit.BACKHAUL))


def _find_undelivered_updates(facts: RoundFacts, due_s: float) -> Mask:
    """If the counted updates were all finished in time, return the finished ones that did not arrive in time.

    Once updates are overdue, the owner lets gateways hold theirs for longer, so few of them seem delayed.
    """
    rows = facts.sensors
    is_accepted = rows["phase"] == JobPhase.ACCEPTED
    is_finished = rows["finished_s"] <= SLOW_ROUND_RATIO * due_s
    if np.count_nonzero(is_accepted & is_finished) < MIN_FINISHED_FRACTION * _count_needed_updates(
        facts.summary
    ):
        return np.zeros(len(rows), bool)
    has_update = is_accepted | (rows["phase"] == JobPhase.RUNNING)
    is_late: Mask = rows["arrived_s"] > SLOW_ROUND_RATIO * due_s + MIN_BACKHAUL_DELAY_S
    is_late &= has_update & is_finished
    return is_late


def _attribute_to_coordinator(
    facts: RoundFacts, fault: CoordinatorFault, counts: Floats, is_fault: Mask
) -> Floats:
    """Return `counts` with the delays and the load in the partitions of `fault` as the coordinator's."""
    is_affected = np.array([gateway.partition in fault.partitions for gateway in facts.gateways], bool)
    is_effect = is_affected[:, None] & (np.isin(_LIMITS, _DELAY_LIMITS) | ~is_fault)
    attributed = np.where(is_effect, 0.0, counts)
    attributed[:, _CODES[RoundLimit.COORDINATOR]] += (counts * is_effect).clip(0).sum(axis=1)
    return attributed


def _describe_slow_publication(summary: RoundSummary) -> str:
    """After the close, no farm has a part in the round."""
    delay_s = (summary.publish_delay_s or 0.0) - summary.close_delay_s
    if delay_s <= max(MIN_BACKHAUL_DELAY_S, (SLOW_ROUND_RATIO - 1) * summary.close_delay_s):
        return ""
    return f"; the coordinator then took {_format_delay(delay_s)} to publish it"


def _omit_ordinary_losses(facts: RoundFacts, excess: Floats, is_fault: Mask) -> Floats:
    """A longer round loses more jobs on every farm. If another fault has grown, those are its effect."""
    code, others = _CODES[RoundLimit.LOSSES], excess.copy()
    job_counts = facts.sum_by_gateway(facts.sensors["phase"] != JobPhase.NONE)
    lost_counts = facts.sum_by_gateway(facts.sensors["phase"] == JobPhase.LOST)
    others[lost_counts <= SPARE_JOB_FRACTION * job_counts, code] = 0
    has_other_fault = 3 * (others * is_fault).sum(axis=0).max() > excess[:, code].sum()
    return others if has_other_fault else excess


def _describe_ambiguity(facts: RoundFacts, limit: RoundLimit, farm_counts: Counter[str]) -> str:
    is_recent = any(item.is_recently_heard and item.farm_id in farm_counts for item in facts.gateways)
    return f"; the log cannot tell {_AMBIGUITIES[limit]}" if is_recent and limit in _AMBIGUITIES else ""


def _format_delay(delay_s: float) -> str:
    return f"{delay_s:.3g} s" if delay_s < 100 else f"{delay_s:.0f} s"


def _count_limits(facts: RoundFacts, due_s: float) -> Floats:
    """Return the sensors without an update by `due_s`, as (gateway_count, len(RoundLimit))."""
    rows, gateways = facts.sensors, facts.sensors["gateway"]
    is_full = np.array([gateway.is_full for gateway in facts.gateways], bool)[gateways]
    is_served = np.array([gateway.is_served for gateway in facts.gateways], bool)[gateways]
    is_revoked = np.array([gateway.is_revoked for gateway in facts.gateways], bool)[gateways]
    is_running, is_accepted = rows["phase"] == JobPhase.RUNNING, rows["phase"] == JobPhase.ACCEPTED
    is_slow = is_running | (is_accepted & (np.minimum(rows["finished_s"], rows["arrived_s"]) > due_s))
    is_overdue = is_running & (facts.summary.close_delay_s > rows["overdue_s"])
    is_silent = _find_silent_sensors(facts)
    # A frost browns some sensors out, and leaves the others with too little.
    low_counts = facts.sum_over_farms(rows["reason"] == DecisionReason.LOW_ENERGY)
    is_drained = (2 * low_counts > facts.sum_over_farms(rows["has_checked_in"]))[gateways]
    delay_limit, is_delayed = _find_delayed_gateways(facts, is_overdue, due_s)
    is_held_up = is_delayed[gateways] & ~(is_accepted & (rows["arrived_s"] <= due_s))
    # A sensor that was heard long after the others, as at the end of an outage, had no time for any job.
    is_out_of_time = rows["reason"] == DecisionReason.DEADLINE
    usual_wake_s = np.median(rows["woke_s"][rows["has_checked_in"]]) if is_out_of_time.any() else 0.0
    is_silent |= is_out_of_time & (
        rows["woke_s"] > max(2 * usual_wake_s, MIN_WAKE_WINDOW_S) + MIN_REPORT_DELAY_S
    )
    # The first condition that holds gives a sensor its limit.
    conditions = [
        (RoundLimit.EXCLUDED, is_revoked),
        (RoundLimit.COORDINATOR, ~is_served),
        *((limit, rows["reason"] == reason) for reason, limit in _REASON_LIMITS.items()),
        (RoundLimit.ENERGY, is_silent & is_drained),
        (RoundLimit.LOSSES, rows["phase"] == JobPhase.LOST),
        (delay_limit, is_held_up),
        (RoundLimit.SILENT, is_silent),
        (RoundLimit.LOSSES, is_overdue),
        (RoundLimit.AIRTIME, is_slow & (rows["airtime_s"] > rows["compute_s"])),
        (RoundLimit.CORES, is_slow & rows["is_offload"]),
        (RoundLimit.CAPACITY, is_slow & is_full),
        (RoundLimit.TRAINING, is_slow | is_out_of_time),
    ]
    codes = np.select([mask for _, mask in conditions], [_CODES[limit] for limit, _ in conditions], -1)
    return np.stack([facts.sum_by_gateway(codes == code) for code in range(len(_LIMITS))], axis=1)


def _find_silent_sensors(facts: RoundFacts) -> Mask:
    """Return the sensors that were not heard, except those that an early close explains."""
    rows = facts.sensors
    expected_counts = facts.sum_over_farms(np.ones(len(rows)))[rows["gateway"]]
    is_absent: Mask = (rows["woke_s"] > facts.summary.close_delay_s) & (rows["phase"] == JobPhase.NONE)
    attendance = facts.sum_over_farms(~is_absent)[rows["gateway"]] / expected_counts
    if facts.summary.publish_delay_s is None or is_absent.all():
        is_absent &= attendance < USUAL_ATTENDANCE
        return is_absent
    typical = float(np.median(attendance[~is_absent]))
    # A small farm must have missed all of a round that lasted well beyond the others' wakes, or two rounds.
    last_wake_s = rows["woke_s"].max(where=rows["woke_s"] <= facts.summary.close_delay_s, initial=0.0)
    min_missed_count = 1 if facts.summary.close_delay_s > max(2 * last_wake_s, MIN_WAKE_WINDOW_S) else 2
    is_heard = facts.sum_over_farms(rows["missed_round_count"] < min_missed_count)[rows["gateway"]] > 0
    is_significant = (typical * expected_counts >= MIN_ABSENT_COUNT) | ((typical == 1) & ~is_heard)
    is_absent &= (attendance < typical / 2) & is_significant
    return is_absent


def _find_delayed_gateways(facts: RoundFacts, is_overdue: Mask, due_s: float) -> tuple[RoundLimit, Mask]:
    """Return what delayed reports and updates, and the gateways at which that hit a quarter of them."""
    rows = facts.sensors
    is_accepted = rows["phase"] == JobPhase.ACCEPTED
    # An overdue local job may have dropped out, but a gateway reports each offload that does.
    is_delayed = (is_overdue & rows["is_offload"]) | (is_accepted & (rows["arrived_s"] > rows["overdue_s"]))
    arrived_s = np.where(is_delayed, rows["arrived_s"], rows["reported_s"])
    # A gateway whose sensors are not needed may keep their check-ins until the round should end.
    report_by_s = 0.0 if facts.summary.publish_delay_s is None else due_s + MIN_REPORT_DELAY_S
    is_delayed |= rows["is_reported_late"] & (rows["reported_s"] > report_by_s) & ~is_accepted
    job_counts = facts.sum_by_gateway(is_delayed | is_accepted)
    is_slow: Mask = 4 * facts.sum_by_gateway(is_delayed) > job_counts
    # When the coordinator stalls, all gateways wait, and their backlogs arrive at once or never.
    if is_slow.sum() >= max(0.9 * np.count_nonzero(job_counts), MIN_STALLED_GATEWAY_COUNT):
        arrivals_s = np.minimum(arrived_s[is_delayed], facts.summary.close_delay_s)
        if np.ptp(np.quantile(arrivals_s, [0.1, 0.9])) < MIN_BACKHAUL_DELAY_S:
            return RoundLimit.COORDINATOR, is_slow
    return RoundLimit.BACKHAUL, is_slow


def _compare_limits(facts: RoundFacts, counts: Floats, baseline: RoundFacts) -> tuple[Floats, Floats, Mask]:
    """Return `counts` with effects moved to their causes, their growth since `baseline`, and the faults."""
    indexes = {gateway[:2]: index for index, gateway in enumerate(baseline.gateways)}
    rows = np.array([indexes.get(gateway[:2], -1) for gateway in facts.gateways], int)

    def select_usual(values: Floats) -> Floats:
        """Return the baseline's `values` in the order of `facts.gateways`; 0 for a new gateway."""
        selected: Floats = np.insert(values, len(values), 0, axis=0)[rows]
        return selected

    baseline_counts = _count_limits(baseline, baseline.summary.close_delay_s)
    usual_counts = select_usual(baseline_counts)
    # A gateway that was on standby in either round is compared with the baseline's mean per sensor.
    was_on_standby = (
        select_usual(np.array([gateway.is_on_standby for gateway in baseline.gateways], float)) > 0
    )
    lacks_baseline = was_on_standby | np.array([gateway.is_on_standby for gateway in facts.gateways], bool)
    sensor_counts = facts.sum_by_gateway(np.ones(len(facts.sensors)))
    mean_counts = baseline_counts.sum(axis=0) / max(len(baseline.sensors), 1)
    usual_counts[lacks_baseline] = np.outer(sensor_counts[lacks_baseline], mean_counts)
    usual_job_counts = select_usual(baseline.sum_by_gateway(baseline.sensors["is_offload"]))
    capacities, usual_capacities = (
        np.array([gateway.capacity for gateway in item.gateways]) for item in (facts, baseline)
    )
    low_fractions = facts.compute_low_charge_fractions() - select_usual(
        baseline.compute_low_charge_fractions()
    )
    is_drained = ((low_fractions > MIN_DRAINED_FRACTION) & ~was_on_standby) | _find_emptied_farms(
        facts, baseline
    )
    has_slowed = 2 * facts.estimate_goodput() < select_usual(baseline.estimate_goodput())
    has_shrunk = capacities < FULL_FRACTION * select_usual(usual_capacities)
    counts, is_fault = counts.copy(), np.tile(_IS_FAULT, (len(rows), 1))
    for is_changed, cause, effects in (
        (is_drained, RoundLimit.ENERGY, (RoundLimit.SILENT, RoundLimit.LOSSES)),
        (has_slowed, RoundLimit.AIRTIME, (RoundLimit.TRAINING, RoundLimit.ENERGY)),
        (has_shrunk, RoundLimit.CAPACITY, (RoundLimit.TRAINING,)),
    ):
        cells, code = np.ix_(is_changed, np.isin(_LIMITS, effects)), _CODES[cause]
        counts[is_changed, code] += counts[cells].sum(axis=1)
        counts[cells], is_fault[is_changed, code] = 0, True
    # A sensor that lost its slot may wait as a spare one, which gives it no limit.
    excess, code = counts - usual_counts, _CODES[RoundLimit.CAPACITY]
    for table in (counts, excess):
        np.maximum(table[:, code], usual_job_counts - capacities, out=table[:, code], where=has_shrunk)
    return counts, excess, is_fault


def _find_emptied_farms(facts: RoundFacts, baseline: RoundFacts) -> Mask:
    """Return, for each gateway, whether a battery of its farm is low, and has lost more than jobs explain."""
    rows, is_emptied = facts.sensors, np.zeros(len(facts.sensors), bool)
    usual = baseline.sensors[np.isin(baseline.sensors["sensor"], rows["sensor"][rows["has_low_charge"]])]
    usual_charges = {
        (baseline.gateways[gateway].farm_id, sensor): charge
        for gateway, sensor, charge in usual[["gateway", "sensor", "charge"]].tolist()
    }
    for index in np.flatnonzero(rows["has_low_charge"]):
        key = (facts.gateways[rows["gateway"][index]].farm_id, rows["sensor"][index])
        is_emptied[index] = usual_charges.get(key, 0.0) - rows["charge"][index] > MIN_CHARGE_DROP
    return facts.sum_over_farms(is_emptied) > 0


def _sum_by_farm(facts: RoundFacts, counts: Floats) -> Counter[str]:
    """Return the farms with a substantial part of `counts`, which is by gateway, largest first."""
    totals: Counter[str] = Counter()
    for gateway, count in zip(facts.gateways, counts.tolist(), strict=True):
        totals[gateway.farm_id] += int(count)
    largest_count = max(totals.values())
    return Counter({farm_id: count for farm_id, count in totals.most_common() if 10 * count > largest_count})


def _describe_cause(limit: RoundLimit, farm_counts: Counter[str]) -> str:
    names = [repr(farm_id) for farm_id, _ in farm_counts.most_common(MAX_NAMED_FARM_COUNT)]
    if other_count := len(farm_counts) - len(names):
        names.append(f"{other_count:,} more")
    farms = f"farms {', '.join(names[:-1])} and {names[-1]}" if len(names) > 1 else f"farm {names[0]}"
    sensor_count = farm_counts.total()
    return _CLAUSES[limit].format(farms=farms, sensors=f"{sensor_count:,} sensor{'s' * (sensor_count != 1)}")


def _build_farms(facts: RoundFacts, limit_counts: Floats) -> list[FarmRound]:
    rows = facts.sensors
    masks = {
        "check_in_count": rows["has_checked_in"],
        "usual_check_in_count": np.ones(len(rows), bool),
        "job_count": rows["phase"] != JobPhase.NONE,
        "offload_count": rows["is_offload"],
        "update_count": rows["phase"] == JobPhase.ACCEPTED,
        "lost_count": rows["phase"] == JobPhase.LOST,
        "late_count": rows["phase"] == JobPhase.RUNNING,
    }
    reasons = [DecisionReason(value) for value in np.unique(rows["reason"]).tolist() if value >= 0]
    columns = map(facts.sum_by_gateway, [*masks.values(), *(rows["reason"] == reason for reason in reasons)])
    table = np.column_stack([*columns, limit_counts]).astype(int)

    farm_table = np.zeros_like(table)
    np.add.at(farm_table, facts.farms, table)
    names = [reason.name.lower() for reason in reasons]

    def build_fields(values: list[int]) -> dict[str, Any]:
        sit_outs, limits = zip(names, values[len(masks) :], strict=False), values[-len(_LIMITS) :]
        counts = dict(zip(masks, values, strict=False))
        return dict(
            counts,
            sit_out_counts={name: count for name, count in sit_outs if count},
            limit=_LIMITS[limits.index(max(limits))]
            if max(limits) > SPARE_JOB_FRACTION * counts["job_count"]
            else None,
            limited_count=max(limits),
        )

    by_farm: defaultdict[str, list[int]] = defaultdict(list)
    for index, gateway in enumerate(facts.gateways):
        by_farm[gateway.farm_id].append(index)
    gateways = [
        GatewayRound(gateway.gateway_id, gateway.capacity, **build_fields(table[index].tolist()))
        for index, gateway in enumerate(facts.gateways)
    ]
    return [
        FarmRound(
            farm_id,
            [gateways[index] for index in indexes],
            **build_fields(farm_table[facts.farms[indexes[0]]].tolist()),
        )
        for farm_id, indexes in by_farm.items()
    ]
