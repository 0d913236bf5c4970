"""A pilot's worker in this process, with one gateway, on a disk whose size the test chooses."""

import asyncio
import shutil
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.log import writer
from joulefed.coordinator.log.records import ROUND_KEY
from joulefed.coordinator.state import checkpoints, rounds
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Accepted, Declare
from joulefed.protocol.outcomes import LabelPolicy, Mode
from joulefed.protocol.settings import ModelSettings
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT, GATEWAY_PROFILE, build_check_ins
from tests.support.waiting import wait_until

MODEL = ModelSettings(parameter_count=2**16)
BATCH_BYTES = 4 * MODEL.parameter_count
SENSOR_IDS = ["a", "b"]


class Pilot:
    def __init__(self, worker):
        self.worker = worker
        self.service = GatewayService(worker)
        self.directory = worker.config.data_directory / "blobs" / "0"
        self.disk_bytes = 2**40
        self.min_free_bytes = self.disk_bytes

    def measure_disk(self, _):
        """The disk holds only the log."""
        free_bytes = self.disk_bytes
        for path in self.directory.glob("*/*"):
            with suppress(FileNotFoundError):
                free_bytes -= 0 if path.name.startswith("model") else path.stat().st_size
        self.min_free_bytes = min(self.min_free_bytes, free_bytes)
        return SimpleNamespace(total=self.disk_bytes, free=free_bytes)

    def list_round_ids(self, kind):
        return sorted({int(path.parent.name) for path in self.directory.glob(f"*/{kind}.*")})

    async def send_request(self, request):
        reply = asyncio.Future()
        self.service.submit_message(GATEWAY, encode_message(request), reply.set_result)
        return await reply

    async def open_round(self):
        """Return a dense batch that completes the quorum."""
        tracker = self.worker.tracker
        now_s = tracker.clock.get_time()
        due_view = replace(tracker.view, round=replace(tracker.view.round, next_open_at_s=now_s))
        entry = rounds.open_round(due_view, now_s, 0.0)
        await tracker.swap_values({}, {ROUND_KEY: entry})
        check_ins = build_check_ins(SENSOR_IDS, sequence=entry.round_id)
        while any(item.mode is Mode.SIT_OUT for item in (await self.send_request(check_ins)).decisions):
            pass
        layout = MODEL.layout
        delta = np.full((layout.block_count, layout.block_size), 1e-3, np.float32)
        update = Update(np.arange(layout.block_count, dtype=np.uint32), delta, 1.0)
        return build_batch(entry.round_id, entry.version, dict.fromkeys(SENSOR_IDS, update))

    async def publish_round(self):
        batch = await self.open_round()
        accepted = await self.send_request(batch)
        assert isinstance(accepted, Accepted)
        await wait_until(lambda: batch.round_id in self.worker.owner.partition.retained_rounds)
        return batch, accepted.receipt

    async def audit_log(self):
        return await audit_log(self.worker.blobs.read_blob, self.worker.tracker.view)


async def start_pilot(running, start_task, monkeypatch):
    monkeypatch.setattr(checkpoints, "CHECKPOINT_DELAY_S", 0.0)
    monkeypatch.setattr(writer, "QUOTA_CHECK_INTERVAL_S", 0.0)
    pilot = Pilot(running[0])
    monkeypatch.setattr(shutil, "disk_usage", pilot.measure_disk)
    await pilot.worker.blobs.measure_rounds_once()
    start_task(pilot.worker.run_retention())
    connected = await pilot.send_request(replace(CONNECT, layout=MODEL.layout))
    await pilot.send_request(Declare(connected.connection_number, 0, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED))
    await pilot.send_request(build_check_ins(SENSOR_IDS))
    return pilot
