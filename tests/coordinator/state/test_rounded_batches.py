import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.learning.block_sums import round_batch
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import Accepted, Connect
from joulefed.protocol.tensors import Tensor, TensorKind
from tests.support.memory_log import GATEWAY, MemoryLog, build_segment
from tests.support.messages import MODEL, build_check_ins, build_constant_batch


def start_round(precision_bits):
    log = MemoryLog()
    log.control = replace(log.control, settings=replace(log.control.settings, precision_bits=precision_bits))
    log.connect_gateway()
    log.open_round()
    log.assign_jobs("abc")
    return log


def build_rounded_batch(sensor_ids, precision_bits):
    return round_batch(build_constant_batch(1, 0, sensor_ids), get_table(MODEL.layout), precision_bits, 10.0)


async def test_batches_of_mixed_precisions_are_stored_as_sent_and_audited():
    log = start_round(4)
    batches = list(map(build_rounded_batch, "abc", (4, 8, 32)))
    assert all(isinstance(reply, Accepted) for reply in log.send_requests(batches))
    assert all(batch.sums in log.blobs[log.partition.position.newest] for batch in batches)
    np.testing.assert_allclose((await log.sum_updates()).get_total(0).compute_mean()[0], 0.25, rtol=1e-6)
    await log.end_round()
    report = await audit_log(log.read_blob, log.view)
    assert (report.update_count, report.violations) == (3, [])


@pytest.mark.parametrize(("round_bits", "batch_bits"), [(32, 8), (8, 4)])
async def test_batch_below_the_precision_of_its_round_is_refused_or_fails_the_audit(round_bits, batch_bits):
    log, batch = start_round(round_bits), build_rounded_batch("abc", batch_bits)
    assert {refusal.reason for refusal in log.send_request(batch).refusals} == {"invalid_update"}

    view = replace(log.view, round=replace(log.entry, settings=replace(log.entry.settings, precision_bits=4)))
    log.commit_segment(build_segment(log.partition, view, [(GATEWAY, batch)], log.now_s)[0])
    await log.end_round()
    (violation,) = (await audit_log(log.read_blob, log.view)).violations
    assert f"below precision_bits={round_bits}" in violation


def test_reply_has_the_shortest_hold_of_its_jobs(monkeypatch):
    log = MemoryLog()
    log.connect_gateway()
    log.open_round()
    build_plan = log.partition.planner.build_plan

    def build_plan_with_holds(*arguments, **options):
        plan, error = build_plan(*arguments, **options)
        for jobs in (plan.assignments, plan.decisions):
            jobs["hold_until_s"] = log.now_s + np.array([9.0, 7.0, 8.0])[jobs["sensor"]]
        return plan, error

    monkeypatch.setattr(log.partition.planner, "build_plan", build_plan_with_holds)
    assert log.send_request(build_check_ins("abc")).hold_s == 7.0


def test_gateway_of_0_4_0_is_refused_only_by_a_new_model_with_statistics():
    log = MemoryLog()
    shapes = {"n.running_var": (4,), "n.bias": (4,)}
    log.control = replace(log.control, model=replace(MODEL, tensor_shapes=shapes))
    assert log.send_request(Connect(MODEL.layout, 3)).tensors[1].is_absolute
    kinds = {"n.running_var": TensorKind.VARIANCE}
    log.control = replace(log.control, model=replace(MODEL, tensor_shapes=shapes, tensor_kinds=kinds))
    assert "running statistics" in log.send_request(Connect(MODEL.layout, 3)).detail
    expected = (Tensor("n.bias", (4,)), Tensor("n.running_var", (4,), TensorKind.VARIANCE))
    assert log.send_request(Connect(MODEL.layout, 4)).tensors == expected
