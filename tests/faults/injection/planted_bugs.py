"""Bugs that the hooks plant in a replica's processes, to show that the checker reports them."""

import asyncio
import contextlib
import math

from msgspec.structs import replace

from joulefed.coordinator.api.gateway.uploads import UploadAdmission
from joulefed.coordinator.log.writer import LogWriter
from joulefed.coordinator.state import check_ins
from joulefed.coordinator.state.batches import BatchValidator
from joulefed.coordinator.worker.sums_collector import SumsCollector
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.planner.ledger.batteries import BatteryTable
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.selection.farm_limits import FarmLimits
from joulefed.protocol.outcomes import RefusalReason, RoundPhase
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.repair import Repairer
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.supervisor.start_gate import driver
from joulefed.supervisor.start_gate.etcd_driver import EtcdGateDriver
from joulefed.supervisor.start_gate.gate import Signal
from tests.faults.injection.patching import replace_attribute, wrap_method


def acknowledge_before_replication() -> None:
    writes = []

    @wrap_method(ReplicatedBlobStore)
    async def write_to_majority(original, store, kind, round_id, data, *arguments):
        if kind not in (BlobKind.SEGMENT, BlobKind.PAYLOAD):
            return await original(store, kind, round_id, data, *arguments)
        ref = BlobRef(store._local.partition, kind, round_id, compute_digest(data))
        await store._local.write_blob(ref, data)
        writes.append(asyncio.create_task(original(store, kind, round_id, data)))
        return ref


def stage_batches_locally() -> None:
    @wrap_method(ReplicatedBlobStore)
    async def _write_copies(original, store, ref, data, *arguments):
        if ref.kind is BlobKind.BATCH:
            await store._local.write_blob(ref, data)
        else:
            await original(store, ref, data, *arguments)


def remove_fence() -> None:
    @wrap_method(ViewTracker)
    async def swap_values(original, tracker, expected, values):
        is_head = any(key.startswith("partition/") for key in values)
        return await original(tracker, {} if is_head else expected, values)

    @wrap_method(LogWriter)
    def check_ownership(original, writer):
        pass


def remove_duplicate_check() -> None:
    @wrap_method(BatchValidator)
    def _find_refusals(original, *arguments):
        return [refusal for refusal in original(*arguments) if refusal.reason != RefusalReason.DUPLICATE]


def remove_start_gate() -> None:
    @wrap_method(EtcdGateDriver)
    async def _wait_for_permission(original, driver, state):
        return Signal.VOUCHED if state.disk.position else await original(driver, state)


def accept_any_stop_proof() -> None:
    @wrap_method(EtcdGateDriver)
    async def _take_stop_tokens(original, driver, *arguments):
        signal = await original(driver, *arguments)
        return Signal.STOP_PROVEN if driver._member.data._stop_proof_path.exists() else signal


def leave_lost_jobs_unreplaced() -> None:
    @wrap_method(check_ins)
    def _build_plan(original, partition, view, reports, now_s):
        if view.sum_counts().assigned_count >= view.round.quorum:
            view = replace(view, round=replace(view.round, phase=RoundPhase.CLOSED))
        return original(partition, view, reports, now_s)


def release_offers_of_any_connection() -> None:
    @wrap_method(Ledger)
    def _record_senders(original, ledger, reports, now_s):
        resolvers = ledger.charges.resolver.copy()
        original(ledger, reports, now_s)
        ledger.charges.resolver[:] = resolvers


def release_handed_over_charges() -> None:
    @wrap_method(Ledger)
    def _record_hand_overs(original, ledger, rows):
        ledger._release_offers(rows["sensor"].copy())


def forget_jobs_of_cells() -> None:
    @wrap_method(BatteryTable)
    def record_reports(original, table, reports, **values):
        return original(table, reports, **values | {"job_j": 0 * values["job_j"]})


def skip_copying_for_new_members() -> None:
    @wrap_method(ReplicatedBlobStore)
    async def copy_for_new_list(original, store):
        pass

    @wrap_method(Repairer)
    async def hand_over_blobs(original, *arguments):
        pass  # After a move, this would repair the bug.

    _disable_repair()


def _disable_repair() -> None:
    @wrap_method(ReplicatedBlobStore)
    async def run_repair(original, *arguments):
        await asyncio.Event().wait()  # Background repair would hide the bug, because a test has few blobs.


def publish_without_lost_group() -> None:
    @wrap_method(SumsCollector)
    async def collect_until_deadline(original, collector, view, segments, farm_count):
        readable_segments = []
        for ref in segments:
            with contextlib.suppress(UnavailableError):
                await collector._read_blob(ref)
                readable_segments.append(ref)
        return await original(collector, view, readable_segments, farm_count)


def abandon_before_deadline() -> None:
    @wrap_method(SumsCollector)
    async def collect_until_deadline(original, collector, view, segments, farm_count):
        with contextlib.suppress(UnavailableError):
            return await collector.collect_sums(segments, farm_count)


def skip_catch_up() -> None:
    @wrap_method(Repairer)
    async def _copy_needed_blobs(original, *arguments, **options):
        pass

    _disable_repair()


def accept_any_blob_proof() -> None:
    replace_attribute(driver, "has_stop_proof", lambda *arguments: True)
    _disable_repair()


def ignore_shares_of_added_models() -> None:
    @wrap_method(FarmLimits)
    def __init__(original, limits, *arguments):  # noqa: N807
        original(limits, *arguments)
        limits._limits[limits._bits != 1] = math.inf


def omit_content_in_open_round() -> None:
    @wrap_method(UploadAdmission)
    def _has_round_closed(original, admission, request):
        return original(admission, request) or request.digest[0] % 2 == 0


PLANTED_BUGS = {
    function.__name__: function
    for function in (
        acknowledge_before_replication,
        stage_batches_locally,
        remove_fence,
        remove_duplicate_check,
        remove_start_gate,
        accept_any_stop_proof,
        leave_lost_jobs_unreplaced,
        release_offers_of_any_connection,
        release_handed_over_charges,
        forget_jobs_of_cells,
        skip_copying_for_new_members,
        publish_without_lost_group,
        abandon_before_deadline,
        skip_catch_up,
        accept_any_blob_proof,
        ignore_shares_of_added_models,
        omit_content_in_open_round,
    )
}
