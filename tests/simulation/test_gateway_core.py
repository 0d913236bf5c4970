"""Holds the simulator's array form of a gateway to `RoundCore`.

A round is simulated with the real planner. Each gateway's events are then replayed to a core, which must give
every sensor the same answer, and must want the same reports at the same times.

The array form answers requests late and in groups. The replay follows its order within a group. But a few
requests still see a reply before its time, and a few reports leave late, so the test bounds both.
"""

import math
import statistics
from collections import Counter
from functools import partial

import pytest

from joulefed.gateway.round.core import RoundCore
from joulefed.gateway.round.relay import AWAITING_PLAN
from joulefed.protocol import messages
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.report_forwarder import LOSS
from joulefed.simulation.virtual.runner import RoundRunner, Simulation
from tests.support.memory_farm import allow_offers_with_siblings
from tests.support.messages import build_job_terms
from tests.support.worlds import build_world

FIELD = """
fleet = {farm_count = 3, sensor_count = 300, absence_probability = 0.1, wake_exponent = 2.0}
link.fading_sigma = 0.4
sensor.gauge_noise_j = 0.5
"""
VARIANTS = {
    "field": "",
    "siblings": "fleet.gateways_per_farm = 2\nsensor.reading_bytes = 200",
    "slow_backhaul": "gateway.backhaul_rtt_s = 1.0",
    "scarce_energy": "sensor = {initial_charge = [0.1, 0.3], report_age_s = [0, 2000], cost_scale = 1.3}",
    "local_jobs": "gateway.capacity = 15",
}
STEP_S = 1e-7  # Orders events of one instant.


class Replay:
    """Records what the gateways of `runner` see and do, as calls to make on cores."""

    def __init__(self, simulation, runner):
        self.counts, self.differences, self.report_delays_s = Counter(), [], []
        self.world, self.settings = simulation.world, simulation.settings
        self.round_index, self.round = simulation.round_index, runner._round
        self.opened_s = self.round_index * self.world.period_s
        self.forwarder, self.events, self.answers, self.corrected_s = runner._forwarder, [], {}, -math.inf
        self.profiles = self.world.build_sensor_profiles()[list(messages.SensorProfile.__struct_fields__)]
        self.answered_s = [-math.inf] * len(simulation.gateway_profiles)
        self.cores, self.due_s = [], {}
        for gateway, row in enumerate(simulation.gateway_profiles[["capacity", "core_count", "job_cpu_s"]]):
            core = RoundCore(self.world.gateways.ids[gateway], messages.GatewayProfile(*row.item()), 15.0)
            core._relay.latency_s = simulation.backhaul.decision_latency_s[gateway]
            core.record_connection(1)
            self.cores.append(core)
            self.record_status(RoundPhase.OPEN, gateway, self.opened_s - 30)
        relay, holders = runner._check_ins, self.forwarder.holders
        relay._answer_requests = partial(self.record_requests, relay._answer_requests)
        observe_calls(relay, "_schedule_polls", self.record_polls)
        observe_calls(relay, "receive_repair", self.record_repair)
        observe_calls(self.forwarder, "record_close", self.record_close)
        observe_calls(self.forwarder, "add_events", self.record_losses)
        observe_calls(holders, "correct_queues", lambda _, now_s: setattr(self, "corrected_s", now_s))
        observe_calls(holders.queues.uploads, "pop_due", partial(self.record_uploads, True))
        observe_calls(holders.queues.lost_uploads, "pop_due", partial(self.record_uploads, False))

    def run_events(self):
        for time_s, handle_event in sorted(self.events, key=lambda event: event[0]):
            handle_event(time_s)
            for core in self.cores:
                if self.due_s.get(core, math.inf) > time_s or core.get_report_time() > time_s:
                    self.due_s[core] = max(core.get_report_time(), time_s)

    def build_status(self, phase, now_s):
        settings, is_open = self.settings, phase is RoundPhase.OPEN
        deadline_s, next_round_s, opening_s = (
            max(self.opened_s + delay_s - now_s, 0) for delay_s in (settings.deadline_s, settings.period_s, 0)
        )
        fields = (deadline_s, next_round_s, settings.batch_interval_s, 1.0, 1.0, False, opening_s)
        return messages.RoundStatus(self.round_index + 1, phase, 0, 2 - is_open, *fields)

    def record_status(self, phase, gateway, now_s):
        self.cores[gateway].record_status(self.build_status(phase, now_s), now_s)

    def record_close(self, _, closed_s):
        for gateway, time_s in enumerate(closed_s):
            self.events.append((time_s, partial(self.record_status, RoundPhase.CLOSED, gateway)))

    def record_losses(self, _, kind, events):
        for sensor, gateway, time_s in zip(*events, strict=True) if kind == LOSS else ():
            record_loss = partial(self.cores[gateway].record_lost_job, self.round_index + 1, str(sensor))
            self.events.append((time_s, record_loss))

    def record_uploads(self, is_complete, uploads, _):
        """The array form applies them before all the requests that it answers together."""

        def correct_queues(_):
            for core in self.cores:
                for sensor in uploads[0]:
                    core._plan.queues.record_upload(str(sensor), is_complete)

        self.events.append((self.corrected_s + STEP_S, correct_queues))

    def record_requests(self, answer_requests, requests, is_new, closed_s):
        """Within a group, the array form answers first requests, polls with an offer, and then the others."""
        is_open = requests.asked_s < closed_s[requests.gateways]
        is_first = is_new.copy()
        is_first[self.forwarder.holders.find_offered_rows(requests, is_open)] = True
        self.queue_requests(requests.filter_rows(is_first))
        self.queue_requests(requests.filter_rows(~is_first))
        for jobs in answer_requests(requests, is_new, closed_s):
            for sensor, asked_s, start_s in zip(*jobs[:3], strict=True):
                self.answers[sensor, asked_s] = ("job", start_s)
            yield jobs

    def queue_requests(self, requests):
        answered_s = self.answered_s.copy()
        for sensor, gateway, asked_s in zip(
            *requests.select_rows(requests.asked_s.argsort(stable=True)), strict=True
        ):
            check_answer = partial(self.check_answer, sensor, gateway, asked_s)
            time_s, received_s = max(asked_s, answered_s[gateway]), self.forwarder.received_s[gateway]
            if asked_s < received_s:  # The order within a group moves no request past a reply.
                time_s = min(time_s, received_s - STEP_S)
            self.events.append((time_s, lambda _, call=check_answer: call()))
            self.answered_s[gateway] = max(asked_s, self.answered_s[gateway])

    def record_polls(self, polls_s, requests, _):
        for sensor, asked_s, poll_s in zip(requests.sensors, requests.asked_s, polls_s, strict=True):
            self.answers[sensor, asked_s] = ("poll", poll_s)

    def check_answer(self, sensor, gateway, now_s):
        world, row = self.world, self.forwarder.reports.build_rows(self.world.all_sensors[[sensor]])[0]
        first_gateway = world.farms.first_gateway[world.sensors.farm[sensor]]
        links_bps = world.get_goodput(world.all_sensors[[sensor]], self.round_index, now_s)[0].tolist()
        check_in = messages.CheckIn(
            sensor_id=str(sensor),
            age_s=now_s - self.forwarder.reports.times.measured_s[sensor],
            goodput_bps=dict(zip(world.gateways.ids[first_gateway:], links_bps, strict=False)),
            profile=messages.SensorProfile(*self.profiles[sensor].item()),
            **{
                name: row[name].item()
                for name in ("boot_count", "sequence", "energy_j", "last_job_round_id", "missing_bytes")
            },
        )
        decision = self.cores[gateway].answer_check_in(check_in, now_s)
        kind = "job" if decision.gateway_id else "final" if decision.wait_s is None else "poll"
        expected_kind, expected_s = self.answers.get((sensor, now_s), ("final", now_s))
        # The array form sends reports only at the ends of batch intervals.
        tolerance_s = 2 * self.settings.batch_interval_s if kind == "poll" else 1e-4
        if kind != expected_kind or abs(now_s + (decision.wait_s or 0.0) - expected_s) > tolerance_s:
            self.differences.append((now_s, sensor, decision, expected_kind, expected_s - now_s))
        self.counts[kind] += 1

    def record_repair(self, _, batch, repair):
        for gateway in batch.reports.senders:
            rows = batch.reports.rows[batch.reports.rows["gateway"] == gateway]
            holders = self.forwarder.holders.gateways
            expected = [
                rows["sensor"],
                [sensor for sensor in batch.reports.hand_overs["sensor"] if holders[sensor] == gateway],
                [sensor for sensor in batch.reports.releases if holders[sensor] == gateway],
            ]
            sent = []
            self.events += [
                (
                    self.forwarder.sent_s[gateway] + STEP_S,
                    partial(self.check_report, gateway, expected, sent),
                ),
                (self.forwarder.received_s[gateway], partial(self.send_reply, gateway, repair, sent)),
            ]

    def check_report(self, gateway, expected, sent, now_s):
        core = self.cores[gateway]
        is_open, lateness_s = core.view.status.phase is RoundPhase.OPEN, now_s - self.due_s.get(core, now_s)
        if lateness_s < -1e-3:
            self.differences.append((now_s, gateway, "no report is due"))
        if is_open and now_s > self.opened_s:
            self.report_delays_s.append(max(lateness_s, 0.0))
        core._report_by_s = core._sent_at_s = -math.inf  # It follows the simulated gateway in any case.
        report = core.take_report(now_s + 1e-6)
        for name, sensors in zip(("check_ins", "hand_overs", "releases"), expected, strict=True):
            if different := {int(row.sensor_id) for row in getattr(report, name)} ^ set(map(int, sensors)):
                self.differences.append((now_s, gateway, name, different))
        self.counts.update(report=1, hand_over=len(report.hand_overs), release=len(report.releases))
        sent.append(report)

    def send_reply(self, gateway, repair, sent, now_s):
        (plan, offers, planned_s, _), core, gateway_ids = repair, self.cores[gateway], self.world.gateways.ids
        decisions = {
            str(row["sensor"]): messages.Decision(
                Mode(row["mode"]),
                DecisionReason(row["reason"]),
                gateway_ids[row["gateway"]] if row["mode"] else None,
                row["estimated_j"],
                row["budget_j"],
                max(row["wake_at_s"] - planned_s, 0) if row["wake_at_s"] < math.inf else None,
                row["upload_limit_bytes"],
            )
            for row in plan.decisions
        }
        reply = messages.Decisions(
            [decisions.get(check_in.sensor_id, AWAITING_PLAN) for check_in in sent[0].check_ins],
            self.build_status(
                RoundPhase.OPEN if planned_s < self.round.closed_s else RoundPhase.CLOSED, planned_s
            ),
            self.settings.reserve_j,
            terms=next(
                (build_terms(row, planned_s) for row in plan.terms if row["gateway"] == gateway), None
            ),
            offers=[
                self.build_offer(*row) for row in zip(*offers, strict=True) if row[0]["holder"] == gateway
            ],
            cancelled_sensor_ids=list(map(str, plan.cancelled)),
            job_terms=[
                build_job_terms(
                    item,
                    job,
                    messages.SensorProfile(*self.profiles[int(item.sensor_id)].item()),
                    limit_j=job.estimated_j + 1e-9,
                )
                for item in sent[0].check_ins
                if (job := decisions.get(item.sensor_id)) and job.gateway_id
            ],
        )
        core.record_reply(reply, now_s)

    def build_offer(self, row, cost_scale, boot_count, pending_j, min_energy_j):
        return messages.Offer(
            sensor_id=str(row["sensor"]),
            mode=Mode(row["mode"]),
            reason=DecisionReason(row["reason"]),
            gateway_id=self.world.gateways.ids[row["gateway"]],
            cost_scale=cost_scale,
            profile_tag=messages.SensorProfile(*self.profiles[row["sensor"]].item()).compute_tag(),
            boot_count=boot_count,
            min_job_round_id=0,
            pending_round_id=self.round_index + 1,
            pending_j=pending_j,
            min_energy_j=min_energy_j,
            **{name: row[name].item() for name in ("limit_j", "priority_scale", "headroom_j")},
        )


def build_terms(row, now_s):
    return messages.OfferTerms(
        finish_after_s=row["finish_by_s"] - now_s,
        report_after_s=row["report_at_s"] - now_s,
        report_within_s=row["report_by_s"] - now_s,
        poll_after_s=row["poll_at_s"] - now_s,
        **{name: row[name] for name in ("max_airtime_s", "max_price_j", "success_rate", "poll_airtimes_s")},
    )


def observe_calls(target, name, record_call):
    """Pass the result and the arguments of each call of the method `name` to `record_call`."""
    method = getattr(target, name)

    def call_method(*arguments):
        record_call(result := method(*arguments), *arguments)
        return result

    setattr(target, name, call_method)


@pytest.mark.parametrize("round_index", [0, 2])
@pytest.mark.parametrize("variant", VARIANTS)
def test_core_answers_and_reports_as_the_simulated_gateways_do(variant, round_index, monkeypatch):
    allow_offers_with_siblings(monkeypatch)
    simulation = Simulation(build_world(FIELD, VARIANTS[variant]), planner=VirtualPartition(seed=1))
    for _ in range(round_index):
        simulation.run_round()
    replay = Replay(simulation, runner := RoundRunner(simulation))
    runner.run_to_end()
    replay.run_events()
    assert set(+replay.counts) >= {"job", "poll", "final", "report", "hand_over", "release"}
    assert len(replay.differences) <= 0.01 * replay.counts.total(), replay.differences
    assert statistics.mean(replay.report_delays_s) <= 2 * simulation.settings.batch_interval_s


def test_core_and_simulated_gateways_agree_for_other_reply_step_counts(monkeypatch):
    for step_count in (2.0, 1.5, 3.0, 1.0):
        monkeypatch.setattr("joulefed.planner.selection.terms.REPLY_STEP_COUNT", step_count)
        for variant in ("slow_backhaul", "scarce_energy"):
            test_core_answers_and_reports_as_the_simulated_gateways_do(variant, 0, monkeypatch)
