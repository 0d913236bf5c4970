"""No view lacks an entry of the pages that its `control` names."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log import control_pages
from joulefed.coordinator.log.control_pages import ControlReader, move_to_pages
from joulefed.coordinator.log.records import CONTROL_KEY, Control, decode_stored, encode_stored
from joulefed.coordinator.state.exclusions import start_exclusions
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.storage.blobs import BlobNotFoundError, compute_digest
from joulefed.storage.refs import BlobRef
from tests.support.waiting import wait_until


class MemoryBlobs:
    def __init__(self):
        self.contents = {}
        self.is_readable = True
        self.read_count = 0

    async def write_to_majority(self, kind, round_id, data):
        ref = BlobRef(0, kind, round_id, compute_digest(data))
        self.contents[ref] = data
        return ref

    async def read_blob(self, ref):
        self.read_count += 1
        if not self.is_readable:
            raise BlobNotFoundError(ref)
        return self.contents[ref]


async def create_tracker(store, blobs):
    reader = ControlReader(blobs.read_blob)
    snapshot = await store.read_snapshot()
    await reader.read_control(snapshot)
    return ViewTracker(store, snapshot, 1.0, reader)


async def revoke_and_page(tracker, blobs, serials, gateway_serials, expired_serials=frozenset()):
    control = tracker.view.control
    await tracker.swap_values(
        {}, {CONTROL_KEY: replace(control, revoked_serials=control.revoked_serials | serials)}
    )
    pages = await tracker.control_reader.read_pages(control.pages)
    paged = await move_to_pages(
        start_exclusions(tracker.view), pages, blobs, 0, gateway_serials, expired_serials
    )
    await tracker.swap_values({}, {CONTROL_KEY: paged})


async def read_stored_control(store):
    return decode_stored((await store.read_snapshot())[CONTROL_KEY].value, Control)


async def test_tracker_keeps_its_old_view_until_it_has_read_the_page(store):
    blobs = MemoryBlobs()
    writer = await create_tracker(store, blobs)
    lagging = await create_tracker(store, blobs)
    old_view = lagging.view
    started_at_s = time.monotonic()
    await revoke_and_page(writer, blobs, {"a", "b"}, {"a"})
    blobs.is_readable = False
    for operation in (lagging.refresh_view(), lagging.swap_values({}, {})):
        with pytest.raises(UnavailableError, match="cannot read the revocations"):
            await operation
    assert lagging.view is old_view and lagging.current_at_s < started_at_s

    blobs.is_readable = True
    await lagging.refresh_view()
    assert lagging.view.control.revoked_serials == {"a", "b"}


async def test_watch_delivers_no_control_without_its_pages(store, start_task):
    blobs = MemoryBlobs()
    writer = await create_tracker(store, blobs)
    paged = await move_to_pages(
        start_exclusions(
            replace(writer.view, control=replace(writer.view.control, revoked_serials=frozenset("a")))
        ),
        {},
        blobs,
        0,
        frozenset("a"),
    )
    start_task(writer.follow_changes())
    await wait_until(lambda: store.watch_changes.called)
    blobs.is_readable = False
    await store.compare_and_swap({}, {CONTROL_KEY: encode_stored(paged)})
    await wait_until(lambda: blobs.read_count > 1)
    assert not writer.view.control.pages
    blobs.is_readable = True
    await asyncio.wait_for(writer.wait_for_change(writer.view, CONTROL_KEY), 10.0)
    assert writer.view.control.revoked_serials == {"a"}


async def test_pages_keep_each_mark_and_stay_out_of_the_store(store, monkeypatch):
    monkeypatch.setattr(control_pages, "MIN_FULL_PAGE_ENTRY_COUNT", 2)
    blobs = MemoryBlobs()
    tracker = await create_tracker(store, blobs)
    control = replace(
        tracker.view.control,
        unknown_key_farm_ids=frozenset({"north"}),
        quarantined_farm_ids=frozenset({"south"}),
    )
    await tracker.swap_values({}, {CONTROL_KEY: control})
    await revoke_and_page(tracker, blobs, {"a", "b", "0"}, {"a", "b"})
    await revoke_and_page(tracker, blobs, {"c"}, {"c"})
    await revoke_and_page(tracker, blobs, {"d"}, {"d"})
    assert len(tracker.view.control.pages) == 2  # The page of "c" was not full.
    await revoke_and_page(tracker, blobs, set(), set(), expired_serials={"a", "0"})
    await tracker.swap_values({}, {CONTROL_KEY: replace(tracker.view.control, is_paused=False)})

    stored = await read_stored_control(store)
    assert (stored.revoked_serials, stored.unknown_key_farm_ids, stored.paged.entry_count) == (
        {"0"},
        set(),
        0,
    )
    assert [(item.serials, item.farm_id) for item in stored.exclusions] == [({"0"}, None), (set(), "south")]
    control = (await create_tracker(store, blobs)).view.control
    assert control == tracker.view.control
    assert (control.revoked_serials, control.unknown_key_farm_ids) == (set("0bcd"), {"north"})
    assert sorted(serial for item in control.exclusions for serial in item.serials) == list("0bcd")
