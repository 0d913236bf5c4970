"""Planning of one segment's `CheckIns`, and the replies to them.

The reports of all requests are recorded together, and one plan answers them. A reply has a decision for each
check-in, and the gateway's terms, new offers and cancelled offers.

No reply is stored, and any may be lost. A retry is therefore planned like a new request: a sensor that has a
job gets it again from the ledger, and so does a gateway the offers that answered the same report number.

The offers' values are gathered as arrays during the plan. Their objects are created only as the caller takes
each reply, so that they are encoded and freed while they are in the processor's cache.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, pairwise, starmap
from typing import NamedTuple

import numpy as np
from msgspec.structs import fields, replace
from numpy.typing import NDArray

from joulefed.coordinator.log.formats import PlanEntry
from joulefed.coordinator.log.records import Control, View
from joulefed.coordinator.state.measurement_times import (
    bound_elapsed_times,
    choose_stale_poll_times,
    find_stale_reports,
    invalidate_delay_bounds,
)
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.reports import ResolvedCheckIns, build_reports, find_lost_sensors
from joulefed.coordinator.state.rounds import OVERDUE_POLL_S, build_round_status, is_opening_overdue
from joulefed.planner.arrays import build_records
from joulefed.planner.ledger.guard import RELATIVE_TOLERANCE
from joulefed.planner.ledger.ledger import Ledger, find_mqtt_reports
from joulefed.planner.types import OFFER_DTYPE, Indexes, Mask, Plan, Records, Reports
from joulefed.protocol.decision_reasons import UNREGISTERED_DECISION
from joulefed.protocol.messages import NO_POLL_S, Decision, Decisions, Offer, OfferTerms
from joulefed.protocol.models import MAX_MODEL_COUNT, get_model_index
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase

LOGGED_PERIOD_COUNT = 4  # For so many periods after a round's deadline, a pause logs every check-in.

_MODES = {mode.value: mode for mode in Mode}
_REASONS = {reason.value: reason for reason in DecisionReason}
_OFFER_FIELDS_DTYPE = np.dtype(
    [(field.name, field.type if field.type in (int, float) else object) for field in fields(Offer)]
)
# For a sensor that will not ask again, and for one that must send its profile.
_IGNORED_DECISION_ARRAY = np.array(Decision(Mode.SIT_OUT, DecisionReason.NOT_NEEDED), object)
_UNREGISTERED_DECISION_ARRAY = np.array(UNREGISTERED_DECISION, object)

_Answers = tuple[list[Decision], tuple[Offer, ...]]  # A reply's `decisions` and `job_terms`.


class PlannedCheckIns(NamedTuple):
    replies: Iterable[Decisions] = ()  # In the order of the requests.
    entry: PlanEntry | None = None
    first_check_in_count: int = 0  # Sensors that had not yet checked in during the round.
    arrays: tuple[Reports, Plan] | None = None  # The content of `entry`.
    lost_sensors: tuple[int, ...] = ()
    planner_error: str | None = None
    revoked_gateways: tuple[int, ...] | None = None


def plan_check_ins(
    partition: Partition,
    view: View,
    requests: Sequence[ResolvedCheckIns],
    now_s: float,
    clock_stepped_at_s: float,
) -> PlannedCheckIns:
    """Record `requests` in the ledger, which must be in a trial, and answer them."""
    if not requests:
        return PlannedCheckIns()
    ledger = partition.ledger
    partition.planner.update_gateway_models(partition.registry, view.control)
    reports, received, report_rows = build_reports(ledger, view, requests, now_s)
    sensors = reports.rows["sensor"]
    if ledger.spec and ledger.round_number > 1 and _is_pause_long(ledger, ledger.spec.opened_at_s, -2):
        reports.takes_offers[:] = False  # An offer rests on the recorded report, which may not be the newest.
    invalidate_delay_bounds(ledger, reports.rows, now_s, clock_stepped_at_s)
    bound_elapsed_times(ledger, reports.rows, now_s, clock_stepped_at_s, view.round.settings.period_s)
    is_stale, needs_poll = find_stale_reports(ledger, view, requests, reports.rows, report_rows, now_s)
    exclusions = _find_exclusions(view.control, requests, reports.rows, is_stale)
    # For the selector, an excluded sensor has nothing to train on, so no forecast counts on it either.
    is_disputed = ~ledger.sensors.has_profile[sensors]
    is_excluded = exclusions >= 0
    if view.control.added_models:  # Another layout excludes only model 0, as the check-in itself says.
        is_excluded &= (exclusions != DecisionReason.LAYOUT_MISMATCH.value) | is_stale
    reports.rows["has_labels"][is_excluded | is_disputed] = False
    lost_sensors = find_lost_sensors(ledger, requests if view.round.phase is RoundPhase.OPEN else ())
    asleep = sensors[ledger.reports.woke_at_s[sensors] == np.inf]
    is_outdated = ledger.record_reports(reports, now_s) | is_disputed
    exclusions[is_outdated & (exclusions < 0)] = DecisionReason.STALE_REPORT.value
    ledger.record_lost_jobs(lost_sensors, now_s)
    first_check_in_count = int(np.count_nonzero(ledger.reports.woke_at_s[asleep] < np.inf))

    with ledger.trial():  # The log does not record `control`, so its effect must not remain in the ledger.
        revoked_gateways = _disable_excluded_gateways(partition, view.control)
        plan, planner_error = _build_plan(partition, view, reports, now_s)
        reasons = plan.decisions["reason"]
        np.copyto(reasons, exclusions, where=(exclusions >= 0) & (reasons == DecisionReason.NO_LABELS.value))
        # Its other model also explains a sensor that wakes after the close.
        is_late = reasons == DecisionReason.ROUND_NOT_OPEN.value
        np.copyto(reasons, exclusions, where=is_late & (exclusions == DecisionReason.LAYOUT_MISMATCH.value))
        needs_poll &= reasons == DecisionReason.STALE_REPORT.value
        plan.decisions["wake_at_s"][needs_poll] = choose_stale_poll_times(
            ledger, sensors[needs_poll], now_s, view.control.restored_at_s
        )
        # While a failover delays the opening, sensors poll instead of sleeping through the round.
        default_wait_s = OVERDUE_POLL_S if is_opening_overdue(view, now_s) else None
        decisions = _prepare_decisions(
            partition, view, plan.decisions, received, report_rows, now_s, default_wait_s
        )
        replies = _build_replies(partition, view, requests, reports, plan, decisions, now_s)
    # Retention deletes whole rounds, so repeated check-ins would grow a paused cluster's log without bound.
    is_idle = view.is_suspended or view.round.is_skipping
    is_logged = not (is_idle and view.round.has_ended and _is_pause_long(ledger, now_s))
    is_logged |= first_check_in_count + len(reports.releases) + len(reports.hand_overs) > 0
    is_logged |= any(request.has_profile for request in requests)
    return PlannedCheckIns(
        replies,
        PlanEntry.pack_arrays(reports, plan) if is_logged else None,
        first_check_in_count,
        (reports, plan) if is_logged else None,
        tuple(lost_sensors.tolist()),
        planner_error,
        revoked_gateways if is_logged else None,
    )


def _disable_excluded_gateways(partition: Partition, control: Control) -> tuple[int, ...]:
    """Return the revoked ones that have had an offer or a job in this round."""
    ledger, list_gateways = partition.ledger, partition.registry.list_excluded_gateways
    revoked = list_gateways(replace(control, quarantined_farm_ids=frozenset()))
    refused = np.array(revoked + partition.registry.outdated_gateways, np.int64)
    ledger.gateways.write_rows(refused, is_disabled=True)
    quarantined = np.array(list_gateways(replace(control, revoked_serials=frozenset())), np.int64)
    ledger.quarantined_gateways = quarantined[~ledger.gateways.is_disabled[quarantined]]
    ledger.gateways.write_rows(ledger.quarantined_gateways, is_disabled=True)
    if not revoked:
        return ()
    used_gateways = ledger.jobs.gateway[ledger.jobs.update_slots != 0]
    return tuple(np.intersect1d(revoked, used_gateways).tolist())


def _is_pause_long(ledger: Ledger, time_s: float, round_index: int = -1) -> bool:
    """Return whether `time_s` is past the logged periods after the round at `round_index` of `expiries`."""
    elapsed_s = time_s - ledger.expiries.ends_at_s.item(round_index)
    return elapsed_s >= LOGGED_PERIOD_COUNT * ledger.expiries.period_s.item(round_index)


def _find_exclusions(
    control: Control, requests: Sequence[ResolvedCheckIns], rows: Records, is_stale: Mask
) -> Indexes:
    """Return the DecisionReason for which each report in `rows` may get no job, or -1."""
    reasons = np.where(is_stale, DecisionReason.STALE_REPORT.value, -1)
    if sensors := [sensor for item in requests for sensor in item.other_model_sensors]:
        reasons[np.isin(rows["sensor"], sensors)] = DecisionReason.LAYOUT_MISMATCH.value
    if relays := [item.gateway for item in requests if item.entry.farm_id in control.quarantined_farm_ids]:
        reasons[np.isin(rows["gateway"], relays)] = DecisionReason.QUARANTINED.value
    return reasons


def _build_plan(partition: Partition, view: View, reports: Reports, now_s: float) -> tuple[Plan, str | None]:
    peers = [head.forecast for index, head in enumerate(view.heads) if index != partition.index]
    return partition.planner.build_plan(reports, now_s, peers, view.round.phase is RoundPhase.OPEN)


def _prepare_decisions(
    partition: Partition,
    view: View,
    planned: Records,
    received: Records,
    report_rows: Indexes,
    now_s: float,
    default_wait_s: float | None,
) -> Callable[[slice], _Answers]:
    """Return a function from a slice of `received` to its answers. `report_rows` index `planned`."""
    is_awaited = (report_rows >= 0) & (received["poll_after_s"] < NO_POLL_S)
    rows, offsets = planned.take(report_rows[is_awaited]), np.append(0, is_awaited.cumsum())
    # Of an MQTT sensor's check-ins, only one gateway's is planned. Its refusal must not end the others'.
    is_unplanned = find_mqtt_reports(received["boot_count"], received["energy_j"])[is_awaited]
    if is_unplanned.any():
        is_unplanned &= received["gateway"][is_awaited] != partition.ledger.reports.relay[rows["sensor"]]
        is_unplanned &= np.isin(rows["reason"], (DecisionReason.NO_CAPACITY, DecisionReason.NO_LABELS))
        rows[["reason", "wake_at_s"]][is_unplanned] = DecisionReason.STANDBY.value, now_s + OVERDUE_POLL_S
    waits_s = np.maximum(rows["wake_at_s"] - now_s, 0.0)
    limits_bytes = rows["upload_limit_bytes"] * (received["missing_bytes"][is_awaited] > 0)
    decisions = np.where(report_rows >= 0, _IGNORED_DECISION_ARRAY, _UNREGISTERED_DECISION_ARRAY)
    awaited = map(
        Decision,
        map(_MODES.get, rows["mode"].tolist()),
        map(_REASONS.get, rows["reason"].tolist()),
        map(partition.registry.gateway_ids.get, rows["gateway"].tolist()),
        rows["estimated_j"].tolist(),
        rows["budget_j"].tolist(),
        [wait_s if wait_s < math.inf else default_wait_s for wait_s in waits_s.tolist()],
        limits_bytes.tolist(),
    )
    decisions[is_awaited] = np.fromiter(awaited, object, len(rows))
    has_job = rows["mode"] != Mode.SIT_OUT.value
    jobs = rows.compress(has_job)
    job_offsets = np.append(0, has_job.cumsum())[offsets]  # By row of `received`.
    terms = build_records(
        OFFER_DTYPE,
        len(jobs),
        limit_j=jobs["estimated_j"] * (1 + RELATIVE_TOLERANCE),
        **{name: jobs[name] for name in ("sensor", "mode", "reason", "gateway", "model")},
    )
    list_terms = _prepare_offers(partition, view, terms)

    def list_decisions(check_ins: slice) -> _Answers:
        jobs = slice(job_offsets.item(check_ins.start), job_offsets.item(check_ins.stop))
        return decisions[check_ins].tolist(), list_terms(jobs)

    return list_decisions


def _build_replies(
    partition: Partition,
    view: View,
    requests: Sequence[ResolvedCheckIns],
    reports: Reports,
    plan: Plan,
    list_decisions: Callable[[slice], _Answers],
    now_s: float,
) -> Iterator[Decisions]:
    ledger = partition.ledger
    status = build_round_status(view, now_s)
    reserve_j = view.round.settings.reserve_j
    offers = plan.offers
    if view.round.phase is RoundPhase.OPEN:
        repeated = ledger.find_undelivered_offers(reports.senders[reports.takes_offers])
        if len(repeated):
            replaced = np.concatenate((offers["sensor"], plan.assignments["sensor"]))
            offers = np.concatenate((offers, repeated.compress(~np.isin(repeated["sensor"], replaced))))
    offers = offers.take(offers["holder"].argsort(kind="stable"))
    list_offers, offer_slices = _prepare_offers(partition, view, offers), _find_slices(offers["holder"])
    cancelled = plan.cancelled.take(ledger.jobs.holder[plan.cancelled].argsort(kind="stable"))
    cancelled_slices = _find_slices(ledger.jobs.holder[cancelled])
    terms, holds_s = _build_terms(plan.terms, now_s), _find_holds(plan.assignments, now_s)
    holds_s |= _find_holds(plan.terms, now_s) | _find_holds(plan.holds, now_s)
    gaps_s = dict(zip(plan.holds["gateway"].tolist(), plan.holds["gap_s"].tolist(), strict=True))
    called = set(plan.called.tolist())
    job_models = {
        id(item): _find_job_models(partition, view, item) for item in requests if item.queried_sensor_ids
    }
    report_numbers, sensor_ids = ledger.gateways.report_number.copy(), partition.registry.sensor_ids

    def build_reply(request: ResolvedCheckIns, bounds: tuple[int, int]) -> Decisions:
        gateway = request.gateway
        # A late copy of an earlier report must not carry offers: the gateway has stopped waiting for it.
        holder = gateway if 0 < request.report_number == report_numbers.item(gateway) else -1
        sensors = cancelled[cancelled_slices[holder]].tolist() if holder in cancelled_slices else ()
        decisions, job_terms = list_decisions(slice(*bounds))
        return Decisions(
            decisions,
            status,
            reserve_j,
            holds_s.get(gateway) or None,
            terms.get(holder),
            list_offers(offer_slices[holder]) if holder in offer_slices else (),
            tuple(map(sensor_ids.__getitem__, sensors)),
            job_terms,
            gaps_s.get(gateway, 0.0),
            gateway in called,
            job_models.get(id(request)),
        )

    ends = accumulate((request.check_in_count for request in requests), initial=0)
    return map(build_reply, requests, pairwise(ends))


def _list_model_ids(view: View) -> Indexes:
    """Return the ids of the newest round's models, by model index."""
    model_ids = np.zeros(MAX_MODEL_COUNT, np.int64)
    for model_id in view.round.due_models:
        model_ids[get_model_index(model_id)] = model_id
    return model_ids


def _find_job_models(partition: Partition, view: View, request: ResolvedCheckIns) -> dict[str, int]:
    """Return the model id of each queried sensor that has had a job or an offer in the round."""
    jobs, sensors, model_ids = partition.ledger.jobs, request.farm.sensors, _list_model_ids(view)
    return {
        sensor_id: model_ids.item(jobs.model[sensors[sensor_id]])
        for sensor_id in request.queried_sensor_ids
        if sensor_id in sensors and jobs.update_slots[sensors[sensor_id]]
    }


def _prepare_offers(partition: Partition, view: View, rows: Records) -> Callable[[slice], tuple[Offer, ...]]:
    """Return a function from a slice of `rows` to its offers."""
    if not len(rows):
        return lambda _: ()
    ledger, registry, sensors = partition.ledger, partition.registry, rows["sensor"].copy()
    charges, boot_counts = ledger.get_earlier_charges(sensors), ledger.reports.boot_count[sensors]
    cost_scales, profile_tags = ledger.get_cost_scales(sensors), ledger.sensors.profile_tag[sensors]
    min_energy_j = ledger.batteries.compute_last_resort_levels(sensors, ledger.sensors.idle_power_w)
    min_energy_j[rows["reason"] == DecisionReason.LAST_RESORT.value] = 0.0
    max_budget_j = rows["budget_j"] * ledger.batteries.is_cell[sensors]
    model_ids = _list_model_ids(view)[rows["model"]]
    columns = (
        _look_up_objects(registry.sensor_ids.__getitem__, sensors),
        _look_up_objects(_MODES.get, rows["mode"]),
        _look_up_objects(_REASONS.get, rows["reason"]),
        _look_up_objects(registry.gateway_ids.get, rows["gateway"]),
        rows["limit_j"],
        cost_scales,
        rows["priority_scale"],
        rows["headroom_j"],
        profile_tags,
        boot_counts,
        *charges,
        min_energy_j,
        max_budget_j,
        model_ids,
    )
    table = build_records(
        _OFFER_FIELDS_DTYPE, len(rows), **dict(zip(Offer.__struct_fields__, columns, strict=True))
    )
    return lambda part: tuple(starmap(Offer, table[part].tolist()))


def _look_up_objects(get_object: Callable[[int], object], keys: Indexes) -> NDArray[np.object_]:
    return np.fromiter(map(get_object, keys.tolist()), object, len(keys))


def _build_terms(rows: Records, now_s: float) -> dict[int, OfferTerms]:
    columns = (
        (rows["finish_by_s"] - now_s).tolist(),
        rows["max_airtime_s"].tolist(),
        rows["max_price_j"].tolist(),
        rows["success_rate"].tolist(),
        (rows["report_at_s"] - now_s).tolist(),
        (rows["report_by_s"] - now_s).tolist(),
        map(tuple, rows["poll_airtimes_s"].tolist()),
        map(tuple, (rows["poll_at_s"] - now_s).tolist()),
    )
    return dict(zip(rows["gateway"].tolist(), map(OfferTerms, *columns), strict=True))


def _find_holds(rows: Records, now_s: float) -> dict[int, float]:
    """Return, by gateway, the shortest time for which its `rows` let it hold updates."""
    order = (-rows["hold_until_s"]).argsort()
    holds_s = (rows["hold_until_s"][order] - now_s).clip(0)
    return dict(zip(rows["gateway"][order].tolist(), holds_s.tolist(), strict=True))


def _find_slices(gateways: Indexes) -> dict[int, slice]:
    """Return each gateway's slice of the sorted `gateways`."""
    starts = np.diff(gateways, prepend=-1).nonzero()[0].tolist()
    return dict(zip(gateways[starts].tolist(), map(slice, starts, [*starts[1:], None]), strict=True))
