import asyncio
from collections import Counter
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.audit import auditor
from joulefed.audit.auditor import audit_log
from joulefed.audit.log_checks import ExpiredPayloadError
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.formats import AcceptedBatch, PlanEntry
from joulefed.coordinator.log.records import Head, encode_stored
from joulefed.coordinator.log.replay import read_segment_run
from joulefed.coordinator.state.exclusions import end_quarantine, start_exclusions
from joulefed.coordinator.state.outcomes import summarize_round
from joulefed.coordinator.state.segments import build_registration
from joulefed.errors import InputError
from joulefed.learning.aggregation import Update, build_batch
from joulefed.planner.types import Plan
from joulefed.protocol.messages import Accepted, Battery, Declare, ModelDeclaration
from joulefed.protocol.outcomes import LabelPolicy, Mode, RoundPhase
from joulefed.storage.blobs import BlobNotFoundError
from joulefed.storage.refs import BlobKind, BlobRef
from tests.coordinator.state.test_model_commands import add_model
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round
from tests.support.memory_log import GATEWAY, MemoryLog, build_segment, start_round
from tests.support.messages import GATEWAY_PROFILE, build_check_ins, build_constant_batch


async def find_violations(log):
    return "\n".join((await audit_log(log.read_blob, log.view)).violations)


@pytest.mark.parametrize(("round_limit", "expected"), [(None, (2, 4)), (1, (1, 1))])
async def test_correct_log_has_no_violation(round_limit, expected):
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "abc"))
    await log.end_round()
    log.open_round()
    log.assign_jobs("abc")
    log.send_request(build_constant_batch(2, 1, "a"))
    await log.end_round()
    report = await audit_log(log.read_blob, log.view, round_limit)
    assert (report.violations, (report.round_count, report.update_count)) == ([], expected)


@pytest.mark.parametrize(
    ("sensor_ids", "falsification", "expected"),
    [
        ("abc", {"weight_error": 1e-5}, "differs from its recomputation"),
        ("abc", {"version": 0}, "forward"),
        ("abc", {"update_count": 4}, "the record counts 4 updates"),
        ("ab", {"phase": RoundPhase.PUBLISHED, "version": 1}, "below quorum=3"),
    ],
)
async def test_wrong_outcome_is_a_violation(sensor_ids, falsification, expected):
    log = start_round()
    log.send_request(build_constant_batch(1, 0, sensor_ids))
    await log.end_round(**falsification)
    assert expected in await find_violations(log)


def start_round_of_two_models(update_count):
    """Return a log in which model 0 has its quorum of 3, and `frost` has `update_count` updates of 2."""
    log = MemoryLog()
    add_model(log, "frost", label_kind="frost")
    models = (ModelDeclaration(1, LabelPolicy.RANDOMIZED),)
    log.send_request(Declare(log.connect_gateway(), 1, GATEWAY_PROFILE, models=models))
    log.open_round()
    sensor_ids = [[], []]
    while len(sensor_ids[0]) < 3 or len(sensor_ids[1]) < 2:
        jobs = log.send_request(build_check_ins("abcdefghijkl", sequence=1)).job_terms
        sensor_ids = [[job.sensor_id for job in jobs if job.model_id == model_id] for model_id in (0, 1)]
        log.now_s += 5.0
        assert log.now_s < 500
    update = Update(np.arange(4, dtype=np.uint32), np.full((4, 16), 0.5, np.float32), 1.0)
    batch = replace(build_batch(1, 0, dict.fromkeys(sensor_ids[1][:update_count], update)), model_id=1)
    for reply in log.send_requests([build_constant_batch(1, 0, sensor_ids[0][:3]), batch]):
        assert isinstance(reply, Accepted)
    return log


@pytest.mark.parametrize(
    ("update_count", "falsification", "expected"),
    [
        (2, {}, ""),
        (1, {}, ""),
        (2, {"version": 2}, "model 'frost': forward"),
        (2, {"update_count": 3}, "model 'frost': saved: the record counts 3"),
        (1, {"phase": RoundPhase.PUBLISHED, "version": 1}, "model 'frost': whole: published with 1 updates"),
        (1, {"phase": None}, "model 1, which was not due"),
    ],
)
async def test_wrong_outcome_of_an_added_model_is_a_violation(update_count, falsification, expected):
    log = start_round_of_two_models(update_count)
    first, second = summarize_round(log.view, log.now_s).models
    assert (first.version, second.version) == (1, update_count - 1)
    await log.end_round(models=(first, replace(second, **falsification)))
    violations = await find_violations(log)
    assert expected in violations and bool(violations) == bool(expected)


async def test_wrong_weights_of_each_model_are_a_violation():
    log = start_round_of_two_models(2)
    await log.end_round(weight_error=1e-5)
    violations = await find_violations(log)
    assert "of model 'default' differs" in violations and "of model 'frost' differs" in violations


async def test_update_accepted_twice_is_a_violation():
    log, batch = start_round(), build_constant_batch(1, 0, "a")
    log.commit_fields(batches=(AcceptedBatch(log.send_request(batch).receipt, 0, [0], batch),))
    assert "accepted twice" in await find_violations(log)


async def test_job_over_budget_is_a_violation():
    log = start_round()
    log.send_request(build_check_ins("z", energy_j=0.1))
    request = build_check_ins("z", energy_j=0.1, profile=None)
    segment, _ = build_segment(log.partition, log.view, [(GATEWAY, request)], log.now_s)
    reports, plan = segment.plan.unpack_arrays()
    job = plan.decisions.copy()
    job["mode"], job["gateway"], job["estimated_j"], job["wake_at_s"] = Mode.LOCAL, 0, 1.1, log.now_s
    log.commit_segment(replace(segment, plan=PlanEntry.pack_arrays(reports, Plan(job, job))))
    assert "budget:" in await find_violations(log)


@pytest.mark.parametrize(
    ("is_earlier_release", "estimated_j", "is_violation"),
    [(False, 50.0, True), (True, 50.0, False), (True, 1500.0, True)],
)
async def test_cell_job_of_an_earlier_release_must_fit_the_charge_but_not_this_releases_allowance(
    is_earlier_release, estimated_j, is_violation
):
    log, request = start_round(), build_check_ins("z", energy_j=1000.0)
    battery = Battery(1000.0, 0.0, 1e7, 1e7)  # An allowance of 8.6 J.
    request = replace(request, check_ins=[replace(request.check_ins[0], battery=battery)])
    log.commit_segment(build_registration(log.partition, [(GATEWAY, request)], log.now_s))
    segment, _ = build_segment(log.partition, log.view, [(GATEWAY, request)], log.now_s)
    reports, plan = segment.plan.unpack_arrays()
    job = plan.decisions.copy()
    job["mode"], job["gateway"], job["estimated_j"], job["wake_at_s"] = Mode.LOCAL, 0, estimated_j, log.now_s
    entry = PlanEntry.pack_arrays(reports, Plan(job, job))
    entry = replace(entry, hand_over_columns="") if is_earlier_release else entry
    log.commit_segment(replace(segment, plan=entry))
    assert ("exceeds the recorded budget" in await find_violations(log)) == is_violation


async def test_update_after_a_revocation_is_a_violation():
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "a"))
    log.control = replace(log.control, revoked_serials=frozenset([GATEWAY.serial]))
    log.control = start_exclusions(log.view)
    assert not await find_violations(log)
    log.send_request(build_constant_batch(1, 0, "b"))
    assert "updates were accepted from the revoked certificate" in await find_violations(log)


async def test_only_a_job_during_a_quarantine_is_a_violation():
    log = start_round()
    await log.end_round()
    missed, log.control = log.control, replace(log.control, quarantined_farm_ids=frozenset(["farm"]))
    quarantined, log.control = start_exclusions(log.view), missed
    log.open_round()
    log.assign_jobs("abc")
    await log.end_round()
    log.control = end_quarantine(replace(log.view, control=quarantined), "farm")
    log.open_round()
    log.assign_jobs("abc")
    (violation,) = (await audit_log(log.read_blob, log.view)).violations
    assert violation.startswith("round 2") and "quarantine: farm 'farm' was assigned a job" in violation


async def test_update_after_the_frozen_segment_is_a_violation():
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "a"))
    frozen = log.partition.position.update_segment
    log.send_request(build_constant_batch(1, 0, "bc"))
    log.partition.position = replace(log.partition.position, update_segment=frozen)
    await log.end_round()
    assert "frozen segments" in await find_violations(log)


@pytest.mark.parametrize("rounds_per_task", [1, 2, 8])
async def test_report_does_not_depend_on_the_division_into_tasks(monkeypatch, rounds_per_task):
    monkeypatch.setattr(auditor, "PARTITION_ROUNDS_PER_TASK", rounds_per_task)
    log = start_round()
    for round_id in range(1, 6):
        if round_id != 3:
            log.send_request(build_constant_batch(round_id, log.entry.version, "abc"))
        await log.end_round(**({"update_count": 4} if round_id == 2 else {}))
        log.open_round()
        log.assign_jobs("abc")
    report = await audit_log(log.read_blob, log.view)
    assert (report.round_count, report.update_count) == (5, 12)
    assert report.violations == ["round 2: saved: the record counts 4 updates, the log 3"]


async def test_parallel_processes_give_the_same_report(tmp_path, monkeypatch):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            await connect_gateway(cluster) as gateway,
        ):
            for _ in range(2):
                await publish_round(operator, gateway)
            await operator.revoke_certificates(["abc"])
            await operator.quarantine_farm("farm")
            revocation, quarantine = (await auditor.RemoteLog(operator).read_view()).control.exclusions
            assert (revocation.serials, quarantine.farm_id, quarantine.start.round_id) == ({"abc"}, "farm", 2)
        monkeypatch.setattr(auditor, "PARTITION_ROUNDS_PER_TASK", 1)
        monkeypatch.setattr(auditor, "MIN_PARALLEL_CHECK_IN_COUNT", 0)
        assert await auditor.audit_cluster(cluster.client_config) == auditor.AuditReport(2, 0, [], 4, 1, 2, 1)


async def test_log_without_updates_is_not_read_again_for_every_round(monkeypatch):
    monkeypatch.setattr(auditor, "PARTITION_ROUNDS_PER_TASK", 1)
    log, read_counts = start_round(), Counter()
    for _ in range(20):
        await log.end_round()
        log.open_round()

    async def read_blob(ref):
        read_counts[ref] += ref.kind == "segment"
        return await log.read_blob(ref)

    assert await audit_log(read_blob, log.view) == auditor.AuditReport(20, 0, [], 0, 1)
    assert 0 < max(read_counts.values()) <= 3


@pytest.mark.parametrize("lost_index", [None, 1])
async def test_segments_of_a_round_arrive_together_and_a_lost_one_is_reported(lost_index):
    async def read_blob(ref):
        if ref == lost_ref:
            raise BlobNotFoundError(ref)
        return log.blobs[ref]

    async def call_endpoint(_, query):
        try:
            ref = BlobRef(query.partition, BlobKind(query.kind), query.round_id, query.digest)
            return (
                encode_stored(await read_segment_run(read_blob, ref))
                if query.has_predecessors
                else await read_blob(ref)
            )
        except BlobNotFoundError as error:
            raise InputError(str(error)) from error

    log = start_round()
    refs = []
    for sensor_id in "abc":
        log.send_request(build_constant_batch(1, 0, sensor_id))
        refs.insert(0, log.partition.position.newest)
    lost_ref = None if lost_index is None else refs[lost_index]
    client = Mock(call_endpoint=AsyncMock(side_effect=call_endpoint))
    remote = auditor.RemoteLog(client)
    assert [await remote.read_blob(ref) for ref in refs[:lost_index]] == [
        log.blobs[ref] for ref in refs[:lost_index]
    ]
    assert client.call_endpoint.await_count == 1
    if lost_ref:
        with pytest.raises(auditor.MissingBlobError):
            await remote.read_blob(lost_ref)


async def test_reads_of_different_rounds_overlap(monkeypatch):
    monkeypatch.setattr(auditor, "PARTITION_ROUNDS_PER_TASK", 1)
    log, pending_counts = start_round(), [0]
    for _ in range(20):
        await log.end_round()
        log.open_round()

    async def read_blob(ref):
        pending_counts.append(pending_counts[-1] + 1)
        await asyncio.sleep(0)
        pending_counts.append(pending_counts[-1] - 1)
        return await log.read_blob(ref)

    await audit_log(read_blob, log.view)
    assert 1 < max(pending_counts) <= 8


async def test_lost_receipts_are_reported(monkeypatch):
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "abc"))
    ref = log.store_blob(BlobKind.RECEIPTS, 1, log.partition.build_receipts())
    build_checkpoint = log.partition.build_checkpoint
    monkeypatch.setattr(log.partition, "build_checkpoint", lambda *_: build_checkpoint(ref, 0))
    await log.end_round()
    assert await find_violations(log) == ""

    async def read_blob(requested_ref):
        if requested_ref == ref:
            raise auditor.MissingBlobError(ref)
        return await log.read_blob(requested_ref)

    with pytest.raises(auditor.MissingBlobError, match="round 1: saved: no replica has receipts"):
        await audit_log(read_blob, log.view)


@pytest.mark.parametrize("has_expired", [False, True])
async def test_missing_payload_is_a_violation_unless_it_has_expired_during_the_audit(has_expired):
    ref = BlobRef(0, BlobKind.PAYLOAD, 1, 64 * "0")
    view = replace(start_round().view, heads=[Head(payload_round_id=1 + has_expired)])
    client = Mock(call_endpoint=AsyncMock(side_effect=[InputError("no copy"), encode_stored(view)]))

    with pytest.raises(ExpiredPayloadError if has_expired else auditor.MissingBlobError):
        await auditor.RemoteLog(client).read_blob(ref)
