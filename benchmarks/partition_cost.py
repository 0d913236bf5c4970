"""CPU time and memory of one partition's owner and standby, without a network, disks or etcd.

The gateways' real cores run a few rounds of `hulda_field` in virtual time, which yields a trace of commits.
A new process then replays the requests as the owner, from decoding them to encoding the replies, and another
replays the owner's log as the standby. A trace suits only the planner that recorded it.
"""

import argparse
import asyncio
import cProfile
import gc
import heapq
import itertools
import json
import multiprocessing
import pickle
import sys
import tempfile
import time
import tracemalloc
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from joulefed.coordinator.__main__ import GC_ALLOCATION_THRESHOLD
from joulefed.coordinator.log.formats import RoundEnd, Segment
from joulefed.coordinator.log.records import Control, Head, View, encode_stored
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state import rounds
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.segments import build_registration, propose_segment
from joulefed.coordinator.worker.queueing import MAX_SEGMENT_ITEMS
from joulefed.errors import UnavailableError
from joulefed.gateway.round.core import RoundCore
from joulefed.planner.types import RoundSpec
from joulefed.protocol.codec import decode_request, encode_message
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import PROTOCOL_VERSION, Connect, Decisions, Declare
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.simulation.world.model import World
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from load.farms import GeneratedFarm, scale_reference_fleet
from load.jobs import JobTimeline
from load.updates import TrainedUpdates

COMMIT_INTERVAL_S = 0.5
TAIL_S = 25.0  # After the close, for the gateways' last reports.
SMALL_COMMIT_BYTES = 2000


class Owner:
    """The owner's steps. `cpu_s` has their time by phase."""

    def __init__(self, control: Control, blob_directory: Path) -> None:
        self.partition, self.cpu_s, self.small_commit_s = Partition(0), Counter(), []
        self._blob_directory, ref = blob_directory, BlobRef(0, BlobKind.MODEL, 0, "")
        self.reply_checksum = 0  # An optimization must not change it.
        entry = rounds.build_initial_round(control.settings, ref, ref, 0.0)
        self.view = View(revisions={"round": 1, "control": 1}, round=entry, control=control, heads=[Head()])

    def open_round(self, now_s: float) -> None:
        self._set_round(entry := rounds.open_round(self.view, now_s, 0.0))
        spec = RoundSpec(entry.round_id, entry.opened_at_s, entry.quorum, entry.settings)
        self._commit_fields(now_s, opened=spec)

    def commit_requests(self, now_s: float, encoded: list[tuple[Identity, bytes]]) -> list:
        started_s = time.process_time()
        with self._measure_phase("decode_requests"):
            requests = [(sender, decode_request(data)) for sender, data in encoded]
        with self._measure_phase("build_segment"):
            registration = build_registration(self.partition, requests, now_s)
        if not registration.is_empty:
            self._commit_segment(registration)
        with ExitStack() as stack:
            with self._measure_phase("build_segment"):
                proposal = propose_segment(self.partition, self.view, requests, now_s)
                segment, replies = stack.enter_context(proposal)
            self._commit_segment(segment)
        with self._measure_phase("encode_replies"):
            encoded_replies = list(map(encode_message, replies := list(replies)))
        self.reply_checksum = zlib.crc32(b"".join(encoded_replies), self.reply_checksum)
        if error := self.partition.planner.pop_error():
            raise error
        if sum(len(data) for _, data in encoded) < SMALL_COMMIT_BYTES:
            self.small_commit_s.append(time.process_time() - started_s)
        return replies

    def end_round(self, now_s: float) -> None:
        entry = rounds.close_round(self.view, now_s)
        if not rounds.has_quorum(self.view):
            raise RuntimeError(f"round_id={entry.round_id} missed its quorum; is the trace outdated?")
        self._set_round(replace(entry, phase=RoundPhase.PUBLISHED, version=entry.version + 1))
        with self._measure_phase("selector"):
            self.partition.planner.learn_round(True, now_s)
        self._commit_fields(now_s, ended=RoundEnd(True, now_s))

    def commit_checkpoint(self) -> None:
        with self._measure_phase("checkpoint"):
            receipts = self._store_blob(BlobKind.RECEIPTS, self.partition.build_receipts())
            checkpoint = self.partition.build_checkpoint(receipts, 0)
            self.partition.apply_checkpoint(checkpoint, self._store_blob(BlobKind.CHECKPOINT, checkpoint))

    def separate_selector_time(self) -> None:
        """Move the time of the selector and the guard from `build_segment` to `selector`."""
        build_plan = self.partition.planner.build_plan

        def build_timed_plan(*arguments):
            previous_s = self.cpu_s["selector"]
            with self._measure_phase("selector"):
                result = build_plan(*arguments)
            self.cpu_s["build_segment"] -= self.cpu_s["selector"] - previous_s
            return result

        self.partition.planner.build_plan = build_timed_plan

    def _set_round(self, entry) -> None:
        revisions = self.view.revisions | {"round": self.view.revisions["round"] + 1}
        self.view = replace(self.view, round=entry, revisions=revisions)

    def _commit_fields(self, now_s: float, **fields) -> None:
        round_id, previous = self.view.round.round_id, self.partition.position.newest
        self._commit_segment(Segment(round_id=round_id, previous=previous, now_s=now_s, **fields))

    def _commit_segment(self, segment: Segment) -> None:
        partition = self.partition
        with self._measure_phase("store_segment"):
            ref = self._store_blob(BlobKind.SEGMENT, segment)
        with self._measure_phase("selector"):
            forecast = partition.planner.get_partition_forecast(segment.now_s)
        with self._measure_phase("apply_segment"):
            partition.apply_segment(segment, ref)
        head = Head(
            position=partition.position, forecast=forecast, sensor_count=partition.registry.sensor_count
        )
        self.view = replace(self.view, heads=[head])

    def _store_blob(self, kind: BlobKind, value) -> BlobRef:
        data = encode_stored(value)
        ref = BlobRef(0, kind, value.round_id, compute_digest(data))
        (self._blob_directory / ref.digest).write_bytes(data)
        return ref

    @contextmanager
    def _measure_phase(self, name: str) -> Iterator[None]:
        started_s = time.process_time()
        yield
        self.cpu_s[name] += time.process_time() - started_s


class VirtualGateway:
    """The gateway's core with modelled sensors, as in load/farm_round.py, but without a clock or I/O."""

    def __init__(self, farm: GeneratedFarm) -> None:
        self.farm, self.sender = (
            farm,
            Identity(Role.GATEWAY, farm.gateway_ids[0], farm.farm_id, str(farm.index)),
        )
        self.core = RoundCore(farm.gateway_ids[0], farm.gateway_profiles[0], timeout_s=15.0)
        self._updates = TrainedUpdates(farm.sensor_ids, farm.slices, farm.scenario.model.layout, farm.index)
        self._events, self._event_numbers = [], itertools.count()

    def prepare_round(self, opening_s: float) -> None:
        self.farm.start_period()
        self.farm.set_opening_time(opening_s)
        sensors = [sensor for _, sensor in self.farm.wakes]
        self._check_ins = dict(zip(sensors, self.farm.build_check_ins(sensors), strict=True))
        self._jobs, self._requested_at_s = JobTimeline(self.farm, self), {}
        for wake_s, sensor in self.farm.wakes:
            self.schedule_event(opening_s + wake_s, self._answer_request, sensor)

    def take_requests(self, now_s: float, precision_bits: int) -> Iterator:
        core, status = self.core, self.core.view.status
        if status.phase is not RoundPhase.OPEN:
            self._events.clear()
        while self._events and self._events[0][0] <= now_s:
            time_s, _, handle_event, sensor = heapq.heappop(self._events)
            handle_event(sensor, time_s)
        if core.get_report_time() <= now_s and (report := core.take_report(now_s)):
            yield report
        if core.get_seal_time([]) <= now_s:
            for _, _, sensor_ids in core.take_update_groups(now_s):
                sensors = [self.farm.sensor_indexes[sensor_id] for sensor_id in sensor_ids]
                yield self._updates.build_batch(status, sensors, precision_bits)

    def schedule_event(self, time_s: float, handle_event, sensor: int) -> None:
        heapq.heappush(self._events, (time_s, next(self._event_numbers), handle_event, sensor))

    def record_upload(self, sensor: int, now_s: float) -> None:
        self.core.record_upload(self.farm.sensor_ids[sensor])

    def record_lost_upload(self, sensor: int, now_s: float) -> None:
        self.core.record_lost_job(self.core.view.status.round_id, self.farm.sensor_ids[sensor], now_s)

    def record_update(self, sensor: int, now_s: float) -> None:
        status, blocks = self.core.view.status, self.farm.slices[sensor].tobytes()
        self.core.record_update(status.round_id, status.version, self.farm.sensor_ids[sensor], blocks)

    def _answer_request(self, sensor: int, now_s: float) -> None:
        check_in = self._check_ins[sensor]
        if waited_s := now_s - self._requested_at_s.setdefault(sensor, now_s):
            check_in = replace(check_in, age_s=check_in.age_s + waited_s, profile=None)
        try:
            decision = self.core.answer_check_in(check_in, now_s)
            if decision.reason is DecisionReason.UNREGISTERED:
                check_in = replace(check_in, profile=self.farm.profiles[sensor])
                decision = self.core.answer_check_in(check_in, now_s)
        except UnavailableError:
            self.schedule_event(now_s + COMMIT_INTERVAL_S, self._answer_request, sensor)
            return
        if decision.mode is not Mode.SIT_OUT:
            self.farm.charge_job(sensor, self.core.view.status.round_id, decision.estimated_j)
            self._jobs.start_job(sensor, decision.mode, now_s + (decision.wait_s or 0.0))
        elif decision.wait_s is not None:
            self.schedule_event(now_s + max(decision.wait_s, 0.001), self._answer_request, sensor)


def record_trace(options: argparse.Namespace, blob_directory: Path) -> None:
    """Write the cluster's `Control` and then one (method of Owner, *arguments) per step."""
    scenario = scale_reference_fleet(options.sensors, options.seed, "hulda_field")
    world, settings = World(scenario), scenario.build_round_settings()
    control = Control(partition_count=1, model=scenario.model, settings=settings, is_paused=False)
    profiles, owner, gateways = world.build_sensor_profiles(), Owner(control, blob_directory), []
    for farm in range(scenario.farm_count):
        rows = np.arange(*world.sensors.farm.searchsorted([farm, farm + 1]))
        gateways.append(VirtualGateway(GeneratedFarm(world, farm, rows, profiles[rows])))

    def run_step(name: str, *arguments):
        pickle.dump((name, *arguments), trace)
        return getattr(owner, name)(*arguments)

    def exchange_requests(now_s: float, requests: list) -> None:
        item_counts = itertools.accumulate(1 + len(getattr(item, "check_ins", ())) for _, item in requests)
        for _, group in itertools.groupby(requests, lambda _: next(item_counts) // MAX_SEGMENT_ITEMS):
            commit_group(now_s, list(group))

    def commit_group(now_s: float, requests: list) -> None:
        encoded = [(gateway.sender, encode_message(request)) for gateway, request in requests]
        replies = run_step("commit_requests", now_s, encoded)
        for (gateway, _), reply in zip(requests, replies, strict=True):
            if isinstance(reply, Decisions):
                gateway.core.record_reply(reply, now_s)

    def change_round(name: str, now_s: float) -> None:
        run_step(name, now_s)
        for gateway in gateways:
            gateway.core.record_status(rounds.build_round_status(owner.view, now_s), now_s)

    with options.trace.open("wb") as trace:
        pickle.dump(control, trace)
        exchange_requests(0.0, [(item, Connect(control.model.layout, PROTOCOL_VERSION)) for item in gateways])
        exchange_requests(0.0, [(item, Declare(1, 0, item.farm.gateway_profiles[0])) for item in gateways])
        for gateway in gateways:
            gateway.core.record_connection(1)
        for _ in range(options.rounds):
            change_round("open_round", now_s := rounds.get_announcement_time(owner.view))
            for gateway in gateways:
                gateway.prepare_round(owner.view.round.opened_at_s)
            while not owner.view.round.has_ended or now_s < owner.view.round.closed_at_s + TAIL_S:
                now_s += COMMIT_INTERVAL_S
                due = ((item, item.take_requests(now_s, settings.precision_bits)) for item in gateways)
                exchange_requests(now_s, [(item, request) for item, requests in due for request in requests])
                if rounds.is_closing_due(owner.view, now_s):
                    change_round("end_round", now_s)
            run_step("commit_checkpoint")


def prepare_process(options: argparse.Namespace) -> None:
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    if options.memory:
        tracemalloc.start()


def take_figures(cpu_s: Counter) -> dict[str, float]:
    """Return the figures since the last call."""
    figures = {f"{name}_s": round(value, 3) for name, value in cpu_s.items()}
    cpu_s.clear()
    if tracemalloc.is_tracing():
        gc.collect()
        figures = dict(zip(("retained_bytes", "peak_bytes"), tracemalloc.get_traced_memory(), strict=True))
        tracemalloc.reset_peak()
    return figures


def replay_as_owner(options: argparse.Namespace, blob_directory: Path) -> tuple[list[dict], list[BlobRef]]:
    """Return the figures of each round, and the end of the log after each step."""
    figures, refs, profile = [], [], cProfile.Profile()
    prepare_process(options)
    with options.trace.open("rb") as trace:
        owner = Owner(pickle.load(trace), blob_directory)
        owner.separate_selector_time()
        while trace.peek(1):
            name, *arguments = pickle.load(trace)
            getattr(owner, name)(*arguments)
            refs.append(owner.partition.position.newest)
            if name == "commit_checkpoint":
                small_commit_s, owner.small_commit_s = np.median(owner.small_commit_s or 0.0), []
                figures.append(
                    take_figures(owner.cpu_s)
                    | {"small_commit_s": round(small_commit_s, 5), "reply_checksum": owner.reply_checksum}
                )
                if options.profile and len(figures) == options.rounds - 1:
                    profile.enable()
    if options.profile:
        profile.dump_stats(options.profile)
    return figures, refs


def replay_as_standby(options: argparse.Namespace, blob_directory: Path, refs: list[BlobRef]) -> list[dict]:
    sizes = Counter()

    async def read_blob(ref: BlobRef) -> bytes:
        data = (blob_directory / ref.digest).read_bytes()
        sizes[f"{ref.kind.name.lower()}_bytes"] += len(data)
        return data

    async def follow_log(partition: Partition) -> list[dict]:
        figures, cpu_s = [], Counter()
        for ref in refs:
            started_s = time.process_time()
            await replay_log(read_blob, partition, ref)
            cpu_s["replay"] += time.process_time() - started_s
            if ref.kind is BlobKind.CHECKPOINT:
                figures.append(take_figures(cpu_s) | sizes)
                sizes.clear()
        return figures

    prepare_process(options)
    return asyncio.run(follow_log(Partition(0)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=170_000)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trace", type=Path, help="keep the trace in this file, or reuse it")
    parser.add_argument("--memory", action="store_true", help="measure allocated bytes instead of time")
    parser.add_argument("--profile", type=Path, help="write the cProfile data of the owner's last round")
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as name,
        ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool,
    ):
        options.trace = options.trace or Path(name) / "trace"
        if not options.trace.exists():
            pool.submit(record_trace, options, Path(name)).result()
        owner, refs = pool.submit(replay_as_owner, options, Path(name)).result()
        standby = pool.submit(replay_as_standby, options, Path(name), refs).result()
    print(json.dumps({"step_count": len(refs), "owner": owner, "standby": standby}))


if __name__ == "__main__":
    main()
