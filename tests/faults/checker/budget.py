"""Promise 1: no job exceeds its sensor's budget minus the reserve, or its gateway's capacity.

An offer is a job that costs its limit, from the reply that carries it until its own connection resolves it.
"""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.protocol.messages import NO_POLL_S, CheckIn, CheckIns, Decision, Decisions, Offer
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from tests.faults.checker.evidence import (
    TOLERANCE_J,
    Evidence,
    HeldOffer,
    Report,
    Violation,
    get_counters,
    get_job_terms,
    may_take_effect_in_round,
)
from tests.faults.history import Exchange

_WITHHOLDING_REASONS = (DecisionReason.LOW_ENERGY, DecisionReason.NO_LINK)
_MIN_REPRICING_FACTOR = 1.1  # A raised price can exceed the cost by this factor.


class Claim(NamedTuple):
    """An interval in which a job or an offer certainly held its sensor's energy and its gateway's slot."""

    round_id: int
    job: Decision | Offer
    cost_j: float
    start_s: float
    end_s: float


def check_single_jobs(evidence: Evidence) -> Iterator[Violation]:
    """While its round is open, every check-in after an assignment gets the same job.

    Only a report that changes the job's cost may change its price, and only one that cannot pay may lose it.
    """
    for sensor_id, reports in evidence.reports.items():
        for report in reports:
            _, decision, exchange = report
            job = decision and evidence.firm_jobs[sensor_id].get(exchange.reply.status.round_id)
            if (
                not job
                or get_job_terms(decision) == get_job_terms(job.decision)
                or evidence.repeats_offer(report)
            ):
                continue
            status = exchange.reply.status
            detail = f"{sensor_id} in round {status.round_id} got {job.decision}, then {decision}"
            if decision.mode != Mode.SIT_OUT:
                is_same_work = get_job_terms(decision)[:2] == get_job_terms(job.decision)[:2]
                low_j, high_j = sorted((decision.estimated_j, job.decision.estimated_j))
                factor = _bound_price_factor(evidence, report, job)
                if not is_same_work or factor == 1 or high_j > factor * low_j + TOLERANCE_J:
                    yield Violation("budget.second_job", detail)
            elif (
                _is_unassigned(report)
                and not _may_be_unaffordable(evidence, report, job)
                and not _asks_for_profile_after_reboot(report, job)
                and exchange.sent_at_s > job.exchange.received_at_s
                and not _may_be_withdrawn(evidence, report)
            ):
                yield Violation("budget.lost_assignment", detail)


def check_budgets(evidence: Evidence) -> Iterator[Violation]:
    """Recompute the cost and budget of the job in each reply, repeated or not, from the sensor's reports."""

    def precedes_reply(report: Report, exchange: Exchange) -> bool:
        round_id = exchange.reply.status.round_id
        is_recorded = report.decision and report.decision.reason != DecisionReason.UNREGISTERED
        is_earlier = report.exchange is exchange or report.exchange.received_at_s < exchange.sent_at_s
        return bool((is_recorded and is_earlier) or precedes_assignment(report, round_id)) and (
            report.exchange.reply.status.round_id < round_id or not _may_be_withdrawn(evidence, report)
        )

    for sensor_id, replies_by_round in evidence.job_replies.items():
        for reply in chain.from_iterable(replies_by_round.values()):
            _, job, exchange = reply
            is_recorded = partial(precedes_reply, exchange=exchange)
            reports = _list_possible_reports(evidence, sensor_id, exchange, is_recorded)
            is_assignment = reply is evidence.firm_jobs[sensor_id].get(exchange.reply.status.round_id)
            stated_budget_j = job.budget_j if is_assignment else float("inf")
            yield from _check_price(evidence, reports, job, job.estimated_j, exchange, stated_budget_j)


def check_offer_budgets(evidence: Evidence) -> Iterator[Violation]:
    """The same for each offer's limit."""
    first_attempts, first_sequences = {}, {}
    for exchange in sorted(evidence.history.select_exchanges(CheckIns), key=lambda item: item.sent_at_s):
        connection = (
            exchange.gateway_id,
            exchange.request.connection_number,
            bisect(evidence.history.restored_at_s, exchange.sent_at_s),
        )
        first_attempts[id(exchange)] = first_attempts.setdefault(
            (connection, exchange.request.sequence), exchange
        )
        if isinstance(exchange.reply, Decisions):
            sequence = exchange.request.sequence
            if first_sequences.setdefault(connection, sequence) == sequence:
                first_attempts[id(exchange)] = (
                    None  # Its reply can repeat the offers of an earlier connection.
                )

    def precedes_offer(report: Report, held: HeldOffer) -> bool:
        first, round_id = first_attempts[id(held.exchange)], held.exchange.reply.status.round_id
        if report.decision is None or report.decision.reason == DecisionReason.UNREGISTERED:
            return False
        return report.exchange.reply.status.round_id < round_id or bool(
            first
            and (report.exchange is first is held.exchange or report.exchange.received_at_s < first.sent_at_s)
        )

    for sensor_id, offers_by_round in evidence.offers.items():
        for held in chain.from_iterable(map(_select_new_offers, offers_by_round.values())):
            reports = _list_possible_reports(
                evidence, sensor_id, held.exchange, partial(precedes_offer, held=held)
            )
            yield from _check_price(evidence, reports, held.offer, held.offer.limit_j, held.exchange)


def _select_new_offers(offers: list[HeldOffer]) -> Iterator[HeldOffer]:
    """Omit the repetitions among a sensor's `offers` of one round. A released offer is never repeated."""
    newest = {}
    for held in offers:
        terms = held.offer.mode, held.offer.gateway_id, held.offer.limit_j
        if terms not in newest or _is_released_by(newest[terms], held.exchange):
            yield held
        newest[terms] = held


def _is_released_by(held: HeldOffer, exchange: Exchange) -> bool:
    """A release can be lost with its connection, so only a report of that connection proves its arrival."""
    connections = {(item.gateway_id, item.request.connection_number) for item in (held.exchange, exchange)}
    is_later = exchange.request.sequence > held.exchange.request.sequence
    return len(connections) == 1 and is_later and held.released_at_s <= exchange.sent_at_s


def _check_price(
    evidence: Evidence,
    reports: list[Report],
    job: Decision | Offer,
    price_j: float,
    exchange: Exchange,
    stated_budget_j: float = float("inf"),
) -> Iterator[Violation]:
    round_id = exchange.reply.status.round_id
    subject = f"{reports[0].check_in.sensor_id} got {job} in round {round_id}"
    if (
        price_j
        < (cost_j := min(compute_cost(evidence, item.check_in, job) for item in reports)) - TOLERANCE_J
    ):
        yield Violation("budget.low_estimate", f"{subject}, below the declared cost {cost_j:.4f}")
    budget_j = max(
        compute_budget(evidence, item.check_in, item.exchange.sent_at_s, round_id, exchange.received_at_s)
        for item in _select_first_attempts(reports)
    )
    reserve_j = find_reserve(evidence, round_id, exchange.received_at_s)
    if price_j > min(budget_j, stated_budget_j) - reserve_j + TOLERANCE_J:
        yield Violation("budget.exceeded", f"{subject}, with budget_j={budget_j:.4f} and {reserve_j=}")


def check_profiles(evidence: Evidence) -> Iterator[Violation]:
    """After a change of profile, a job that answers the sensor's newest report has the new price."""
    for sensor_id, reports in evidence.reports.items():
        if len({item.profile for item in evidence.history.measurements.get(sensor_id, ())}) < 2:
            continue
        for check_in, decision, exchange in reports:
            if decision is None or decision.mode == Mode.SIT_OUT:
                continue
            sent = [item.check_in for item in reports if item.exchange.sent_at_s < exchange.received_at_s]
            if evidence.get_true_order(check_in) < max(map(evidence.get_true_order, sent)):
                continue
            cost_j = min(
                compute_cost(evidence, replace(check_in, goodput_bps=item.goodput_bps), decision)
                for item in sent
            )
            if decision.estimated_j < cost_j - TOLERANCE_J:
                detail = f"{sensor_id} got {decision} in round {exchange.reply.status.round_id}"
                yield Violation("budget.outdated_profile", f"{detail}, which costs it {cost_j:.4f} J")


def check_capacities(evidence: Evidence) -> Iterator[Violation]:
    """Compare the slots that are taken at one time with the highest capacity that can have been in force."""
    slots = defaultdict(list)  # By gateway and round: (start_s, end_s, sensor_id)
    for sensor_id in evidence.reports:
        for claim in _list_claims(evidence, sensor_id):
            if claim.job.mode == Mode.OFFLOAD:
                slots[claim.job.gateway_id, claim.round_id].append((claim.start_s, claim.end_s, sensor_id))
    for (gateway_id, round_id), claims in slots.items():
        times_s = {start_s for start_s, _, _ in claims}
        count = max(
            len({name for start_s, end_s, name in claims if start_s <= time_s < end_s}) for time_s in times_s
        )
        capacities = {
            item.capacity for item in evidence.list_gateway_profiles(gateway_id, round_id, max(times_s))
        }
        if count > max(capacities, default=0):
            detail = f"{gateway_id} had {count} offloads in round {round_id}, with {capacities=}"
            yield Violation("budget.capacity_exceeded", detail)


def check_cell_allowances(evidence: Evidence) -> Iterator[Violation]:
    """Between two restores, a cell's jobs sum to at most its share for one day plus the elapsed time."""
    history = evidence.history
    for sensor_id, reports in evidence.reports.items():
        battery = reports[0].check_in.battery
        if not (battery and battery.service_end_unix_s):
            continue
        costs_j = defaultdict(dict)
        start_s = end_s = min(report.exchange.sent_at_s for report in reports)
        for claim in sorted(_list_claims(evidence, sensor_id), key=lambda item: item.cost_j):
            if isinstance(claim.job, Decision):
                costs_j[evidence.find_restore(claim.round_id)][claim.round_id] = claim.cost_j
                end_s = max(end_s, claim.start_s)
        released_s = 86400 + (end_s - start_s) * history.time_scale + history.clock_jump_s
        surplus_j = max(report.check_in.energy_j for report in reports) - battery.gauge_step_j
        allowance_j = surplus_j * released_s / (battery.service_end_unix_s - history.started_unix_s)
        for spent_j in (sum(costs.values()) for costs in costs_j.values()):
            if spent_j > allowance_j - history.settings.reserve_j:
                yield Violation(
                    "budget.cell_overspent", f"{sensor_id} has {spent_j=:.3f} of {allowance_j=:.3f}"
                )


def _list_claims(evidence: Evidence, sensor_id: str) -> Iterator[Claim]:
    for round_id in evidence.firm_jobs[sensor_id]:
        for _, job, exchange in evidence.job_replies[sensor_id][round_id]:
            yield Claim(round_id, job, job.estimated_j, exchange.received_at_s, float("inf"))
    for told in chain.from_iterable(evidence.hand_overs[sensor_id].values()):
        yield Claim(told.round_id, told.decision, told.decision.estimated_j, told.sent_at_s, float("inf"))
    for round_id, offers in evidence.offers[sensor_id].items():
        for offer, exchange, _, resolved_at_s in offers:
            yield Claim(round_id, offer, offer.limit_j, exchange.received_at_s, resolved_at_s)


def _asks_for_profile_after_reboot(report: Report, job: Report) -> bool:
    has_rebooted = report.check_in.boot_count != job.check_in.boot_count
    return (
        has_rebooted and not report.check_in.profile and report.decision.reason == DecisionReason.UNREGISTERED
    )


def _bound_price_factor(evidence: Evidence, report: Report, job: Report) -> float:
    """Return the largest ratio of two prices of `job` on the reports behind the two replies; 1 if equal."""
    sensor_id, round_id = job.check_in.sensor_id, job.exchange.reply.status.round_id
    is_recorded = partial(precedes_assignment, round_id=round_id)
    last = max(report.exchange, job.exchange, key=lambda exchange: exchange.received_at_s)
    # Links fade between rounds, so a report that both check-ins supersede would excuse every change.
    min_order = min(evidence.get_true_order(item.check_in) for item in (report, job))
    min_counters = min(get_counters(item.check_in) for item in (report, job))
    check_ins = [
        item
        for item, _, _ in _list_possible_reports(evidence, sensor_id, last, is_recorded)
        if evidence.get_true_order(item) >= min_order or get_counters(item) >= min_counters
    ]
    if len({(item.missing_bytes > 0, item.boot_count) for item in check_ins}) > 1:
        return float("inf")  # The upload limit or the learned `cost_scale` may have changed.
    costs_j = {
        compute_cost(evidence, replace(job.check_in, goodput_bps=item.goodput_bps), job.decision)
        for item in check_ins
    }
    if len(costs_j) < 2:
        return 1.0
    if any(item.last_job_round_id >= round_id for item in check_ins):
        return float("inf")  # A settled charge cannot be raised, so any higher cost withholds the job.
    return _MIN_REPRICING_FACTOR * max(costs_j) / min(costs_j) if min(costs_j) else float("inf")


def _may_be_unaffordable(evidence: Evidence, report: Report, job: Report) -> bool:
    """Whether the sit-out in `report` is explained by its budget, its link or a revocation."""
    _, decision, exchange = report
    if decision.reason not in _WITHHOLDING_REASONS:
        return False
    reserve_j = find_reserve(evidence, exchange.reply.status.round_id, exchange.received_at_s)
    # An MQTT sensor's job is free, but still needs its link.
    max_price_j = (job.decision.estimated_j or TOLERANCE_J) * _bound_price_factor(evidence, report, job)
    # An offer that was handed over while the assignment was in flight is the job that the sensor runs.
    hand_overs = evidence.hand_overs[report.check_in.sensor_id].get(exchange.reply.status.round_id, ())
    told_jobs = (item.decision for item in hand_overs if item.sent_at_s < exchange.received_at_s)
    gateway_ids = {job.decision.gateway_id}
    if decision.reason == DecisionReason.NO_LINK:
        gateway_ids.update(item.gateway_id for item in told_jobs)
    return max_price_j > decision.budget_j - (exchange.reply.reserve_j or reserve_j) - TOLERANCE_J or any(
        item.gateway_id in gateway_ids for item in evidence.history.revoked_exchanges
    )


def _may_be_withdrawn(evidence: Evidence, report: Report) -> bool:
    """Whether the round can have seen a change of profile, which withdraws a job, before this reply."""
    exchange = report.exchange
    profiles = {
        evidence.find_profile(item.check_in)
        for item in evidence.reports[report.check_in.sensor_id]
        if item.exchange.sent_at_s < exchange.received_at_s
        and may_take_effect_in_round(item.exchange, exchange.reply.status.round_id)
    }
    return len(profiles) > 1


def find_reserve(evidence: Evidence, round_id: int, time_s: float) -> float:
    """Return the lowest reserve that round `round_id`, which had opened by `time_s`, can have."""
    history = evidence.history
    raised = (item for item in history.raised_reserves if item.round_id < round_id and time_s < item.end_s)
    return max((item.reserve_j for item in raised), default=history.settings.reserve_j)


def compute_cost(evidence: Evidence, check_in: CheckIn, decision: Decision | Offer) -> float:
    """Return the job's energy with the profile and the link that the sensor had at `check_in`."""
    profile = evidence.find_profile(check_in)
    goodput_bps = check_in.goodput_bps.get(decision.gateway_id, 0.0)
    if goodput_bps == 0:
        return float("inf")
    if decision.mode == Mode.OFFLOAD:
        upload_bytes = (
            min(check_in.missing_bytes, profile.raw_bytes)
            if isinstance(decision, Offer)
            else decision.upload_limit_bytes
        )
        return profile.tx_power_w * (upload_bytes or profile.raw_bytes) * 8 / goodput_bps
    return profile.train_j + (profile.tx_power_w + profile.rx_power_w) * profile.slice_bytes * 8 / goodput_bps


def precedes_assignment(report: Report, round_id: int) -> bool:
    """Whether the reply proves that `report` was recorded before the sensor got its job of `round_id`."""
    if report.decision is None or report.decision.reason == DecisionReason.UNREGISTERED:
        return False
    status = report.exchange.reply.status
    has_no_job = _is_unassigned(report) and report.decision.reason not in _WITHHOLDING_REASONS
    return status.round_id < round_id or (status.round_id == round_id and has_no_job)


def _is_unassigned(report: Report) -> bool:
    """Whether the reply gives the sensor no job. One that will not poll gets only a placeholder."""
    is_open = report.exchange.reply.status.phase == RoundPhase.OPEN
    return is_open and report.decision.mode == Mode.SIT_OUT and report.check_in.poll_after_s < NO_POLL_S


def _list_possible_reports(
    evidence: Evidence, sensor_id: str, exchange: Exchange, is_recorded: Callable[[Report], bool]
) -> list[Report]:
    """Return the attempts of every report on which the job in the reply of `exchange` can be based."""
    assigned_by_s, restore_id = exchange.received_at_s, evidence.find_restore(exchange.reply.status.round_id)
    attempts_by_order, recorded = defaultdict(list), {}
    for report in evidence.reports[sensor_id]:
        if report.exchange.sent_at_s < assigned_by_s:
            order = evidence.get_true_order(report.check_in)
            attempts_by_order[order].append(report)
            if is_recorded(report) and report.exchange.reply.status.round_id >= restore_id:
                recorded[order] = report
    counter_uses = Counter(get_counters(attempts[0].check_in) for attempts in attempts_by_order.values())
    possible = []
    for order, attempts in attempts_by_order.items():
        counters = get_counters(attempts[0].check_in)
        successors = [report for later_order, report in recorded.items() if later_order > order]
        # After an erasure, the coordinator can take a late copy, or equal counters, for the earlier report.
        answered_at_s = max(item.exchange.received_at_s for item in attempts)
        if not any(
            get_counters(item.check_in) > counters
            or (counter_uses[counters] == 1 and item.exchange.sent_at_s > answered_at_s)
            for item in successors
        ):
            possible += attempts
    return possible


def _select_first_attempts(reports: list[Report]) -> Iterable[Report]:
    """A replayed request understates its measurement's age."""
    newest_first = sorted(reports, key=lambda item: -item.exchange.sent_at_s)
    return {(get_counters(item.check_in), item.check_in.energy_j): item for item in newest_first}.values()


def compute_budget(
    evidence: Evidence, check_in: CheckIn, sent_at_s: float, round_id: int, offers_held_at_s: float | None
) -> float:
    """Return the reported energy, minus idle use and the jobs between the measurement and round `round_id`.

    A sensor runs one job per round. Offers count if they were unresolved at `offers_held_at_s`.
    """
    measured_at_s, charges_j = sent_at_s - check_in.age_s / evidence.history.time_scale, defaultdict(float)
    for claim in _list_claims(evidence, check_in.sensor_id):
        is_held = isinstance(claim.job, Decision) or (offers_held_at_s and offers_held_at_s < claim.end_s)
        if (
            is_held
            and check_in.last_job_round_id < claim.round_id < round_id
            and claim.start_s > measured_at_s
        ):
            charges_j[claim.round_id] = max(charges_j[claim.round_id], claim.cost_j)
    return (
        check_in.energy_j
        - evidence.find_profile(check_in).idle_power_w * check_in.age_s
        - sum(charges_j.values())
    )
