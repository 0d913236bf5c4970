"""Crashes, damaged disks and backhaul outages of a gateway."""

import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.client.gateway import RequestRejectedError
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.store.database import Database
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.gateway.store.outbox import Outbox, OutboxChanges, SealedBatch, StoredUpdate
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.messages import Batch, Connect, Declare, Expired, FetchModel, Message, ModelBlocks
from joulefed.protocol.outcomes import ErrorCode, Mode
from joulefed.protocol.sensor_messages import JobState, JobStatus, SliceReply, SliceRequest, StatusRequest
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import MODEL, create_update, wait_for_final_state
from tests.support.waiting import wait_until


async def send_update_until_sealed(farm, **outage):
    farm.coordinator.assign_job("a", Mode.LOCAL)
    farm.coordinator.set_outage(**outage)
    await farm.start_gateway()
    await send_request(farm.open_channel("a"), create_update(), JobStatus)
    await wait_until(lambda: farm.coordinator.list_requests(Batch))


async def restart_gateway(farm):
    farm.coordinator.set_outage()
    await farm.start_gateway()
    return farm.open_channel("a")


def store_batch(farm, values):
    blocks = np.array([0], "<u4")
    updates = {name: Update(blocks, np.full((1, 256), value, "<f4"), 2.0) for name, value in values.items()}
    stored = [StoredUpdate.pack_update(1, 0, *item) for item in updates.items()]
    batch = build_batch(1, 0, updates)
    with closing(Outbox(farm.directory / "gateway")) as outbox:
        outbox.commit_changes(
            OutboxChanges(stored, batches=[SealedBatch(compute_batch_digest(batch), batch)])
        )


async def test_state_is_saved_only_after_the_acknowledgement_arrives(farm):
    await send_update_until_sealed(farm, unanswered_types=Batch)
    channel = farm.open_channel("a")
    assert (await send_request(channel, StatusRequest(1), JobStatus)).state is JobState.RECEIVED
    farm.coordinator.set_outage()
    assert await wait_for_final_state(channel) is JobState.SAVED


@pytest.mark.parametrize("outage", ["blocked_types", "unanswered_types"])
async def test_batch_is_resent_unchanged_after_a_crash(farm, outage):
    await send_update_until_sealed(farm, **{outage: Batch})
    await farm.stop_device()
    assert await wait_for_final_state(await restart_gateway(farm)) is JobState.SAVED
    first_attempt, second_attempt = farm.coordinator.list_requests(Batch)
    assert first_attempt == second_attempt
    assert farm.coordinator.list_saved_sensors() == ["a"]


async def test_members_that_a_refusal_does_not_name_are_sealed_again(farm):
    farm.coordinator.assign_job("a", Mode.LOCAL)
    farm.coordinator.assign_job("c", Mode.LOCAL)
    store_batch(farm, {"a": 0.125, "b": 0.25, "c": 0.5})
    await farm.start_gateway()
    states = [await wait_for_final_state(farm.open_channel(sensor_id)) for sensor_id in "abc"]
    assert states == [JobState.SAVED, JobState.NOT_ASSIGNED, JobState.SAVED]
    (batch,) = farm.coordinator.accepted_batches
    assert set(np.frombuffer(batch.sums, "<f4")) == {2.0 * (0.125 + 0.5)}
    with closing(Outbox(farm.directory / "gateway")) as outbox:
        await wait_until(lambda: not outbox.load_batches() and not list(outbox.read_updates()))
        assert [job.state for job in outbox.load_jobs().values()] == states


@pytest.mark.parametrize(("reply", "expected_state"), [(None, JobState.LATE), (Expired(), JobState.EXPIRED)])
async def test_batch_after_a_long_outage_gets_its_reason_and_later_rounds_work(farm, reply, expected_state):
    await send_update_until_sealed(farm, blocked_types=Batch)
    farm.coordinator.set_outage(Message)
    farm.coordinator.update_status(round_id=900, version=850)
    farm.coordinator.scripted_replies[Batch] = reply
    farm.coordinator.set_outage()
    channel = farm.open_channel("a")
    assert await wait_for_final_state(channel) is expected_state
    await send_request(channel, create_update(round_id=900, base_version=850), JobStatus)
    assert await wait_for_final_state(channel, 900) is JobState.SAVED


async def test_old_disk_repeats_no_update_and_serves_no_older_version(farm, tmp_path):
    await send_update_until_sealed(farm, blocked_types=Batch)
    await wait_until(lambda: load_cached_model(tmp_path / "gateway", MODEL))
    await farm.stop_device()
    shutil.copytree(tmp_path / "gateway", tmp_path / "old")
    assert await wait_for_final_state(await restart_gateway(farm)) is JobState.SAVED
    farm.coordinator.update_status(round_id=2, version=1)
    await wait_until(lambda: load_cached_model(tmp_path / "gateway", MODEL).version == 1)
    await farm.stop_device()
    (tmp_path / "gateway").rename(tmp_path / "lost")
    (tmp_path / "old").rename(tmp_path / "gateway")

    channel = await restart_gateway(farm)
    assert (await send_request(channel, SliceRequest(2, 0), SliceReply)).version == 1
    assert await wait_for_final_state(channel) is JobState.SAVED
    assert farm.coordinator.list_saved_sensors() == ["a"]


async def test_other_content_after_an_empty_disk_is_a_duplicate_and_not_saved(farm, tmp_path):
    await send_update_until_sealed(farm)
    assert await wait_for_final_state(farm.open_channel("a")) is JobState.SAVED
    await farm.stop_device()
    (tmp_path / "gateway").rename(tmp_path / "lost")
    farm.enroll_sensors("a")
    await send_request(channel := await restart_gateway(farm), create_update(0.02), JobStatus)
    assert await wait_for_final_state(channel) is JobState.DUPLICATE
    assert farm.coordinator.list_saved_sensors() == ["a"]


SUM_BYTES, UPDATE_BYTES = (np.full(4, value, "<f4").tobytes() for value in (0.25, 0.125))


@pytest.mark.parametrize(
    ("damaged_parts", "expected_ids"),
    [([b"SQLite format 3"], ["a"]), ([SUM_BYTES, UPDATE_BYTES], ["a"]), ([SUM_BYTES], ["a", "b"])],
)
async def test_damaged_outbox_sends_nothing_wrong_and_the_gateway_goes_on(farm, damaged_parts, expected_ids):
    farm.coordinator.assign_job("b", Mode.LOCAL)
    store_batch(farm, {"b": 0.125})
    path = farm.directory / "gateway" / "outbox.sqlite"
    for part in damaged_parts:
        path.write_bytes(path.read_bytes().replace(part, bytes(len(part)), 1))
    await send_update_until_sealed(farm)
    assert await wait_for_final_state(farm.open_channel("a")) is JobState.SAVED
    assert farm.coordinator.list_saved_sensors() == expected_ids
    assert all(np.frombuffer(batch.sums, "<f4").all() for batch in farm.coordinator.accepted_batches)


@pytest.mark.parametrize(
    ("fault", "repair"),
    [("max_page_count = 1", "max_page_count = 100000"), ("query_only = ON", "query_only = OFF")],
    ids=["full", "read_only"],
)
async def test_updates_are_delivered_while_the_disk_cannot_be_written(farm, monkeypatch, fault, repair):
    databases, initialize = {}, Database.__init__

    def record_database(database, path, *arguments, **options):
        initialize(database, path, *arguments, **options)
        databases.setdefault(path and path.name, database)

    def set_pragma(pragma):
        with (database := databases["outbox.sqlite"])._lock:  # The gateway uses it in another thread.
            database._connection.execute(f"PRAGMA {pragma}").fetchall()

    for sensor_id in "abc":
        farm.coordinator.assign_job(sensor_id, Mode.LOCAL)
    store_batch(farm, {"a": 0.125, "unassigned": 0.25})  # Sealing "a" again needs its stored update.
    monkeypatch.setattr(Database, "__init__", record_database)
    monkeypatch.setattr("joulefed.gateway.store.outbox.DISK_RETRY_INTERVAL_S", 0.0, raising=False)
    farm.coordinator.set_outage(Batch)
    await (await farm.start_gateway()).is_declared.wait()
    set_pragma(fault)
    await send_request(farm.open_channel("b"), create_update(), JobStatus)
    farm.coordinator.set_outage()
    await wait_until(lambda: farm.coordinator.list_saved_sensors() == ["a", "b"])

    set_pragma(repair)
    farm.coordinator.set_outage(Batch)
    await send_request(farm.open_channel("c"), create_update(), JobStatus)
    await wait_until(lambda: farm.coordinator.list_requests(Batch)[-1].members[0].sensor_id == "c")
    await farm.stop_device()
    await restart_gateway(farm)
    assert [await wait_for_final_state(farm.open_channel(name)) for name in "abc"] == [JobState.SAVED] * 3


async def test_model_survives_a_restart_during_an_outage_and_never_goes_backward(farm):
    farm.coordinator.update_status(round_id=6, version=5)
    await farm.start_gateway()
    await wait_until(lambda: load_cached_model(farm.directory / "gateway", MODEL))
    await farm.stop_device()
    farm.coordinator.set_outage(Message)
    gateway = await farm.start_gateway()
    assert (gateway.model.version, gateway.model.values[0, 0]) == (5, 5 / 1024)

    farm.coordinator.scripted_replies[FetchModel] = ModelBlocks(4, bytes(4096))
    farm.coordinator.set_outage()
    await wait_until(lambda: not farm.coordinator.scripted_replies)
    assert gateway.model.version == farm.coordinator.list_requests(FetchModel)[-1].min_version == 5


async def test_model_file_is_ignored_if_damaged_or_of_another_trainer(farm):
    await farm.start_gateway()
    await wait_until(lambda: load_cached_model(farm.directory / "gateway", MODEL))
    path = farm.directory / "gateway" / "model.bin"
    assert load_cached_model(path.parent, replace(MODEL, trainer="other:create_trainer")) is None
    path.write_bytes(path.read_bytes()[:-1] + b"\x7f")
    assert load_cached_model(path.parent, MODEL) is None


async def test_stale_connection_is_replaced(farm):
    farm.coordinator.scripted_replies[Declare] = RequestRejectedError(ErrorCode.STALE_CONNECTION, "stale")
    await wait_until((await farm.start_gateway()).is_declared.is_set)
    first, second = farm.coordinator.list_requests(Declare)
    assert second.connection_number > first.connection_number


async def test_rejected_layout_stops_the_gateway_with_the_reason(farm):
    farm.coordinator.scripted_replies[Connect] = RequestRejectedError(
        ErrorCode.LAYOUT_MISMATCH, "block_size=256"
    )
    with pytest.raises(RequestRejectedError, match="block_size=256"):
        await farm.create_gateway().run()


async def test_older_cluster_stops_the_gateway_with_the_upgrade_order(farm):
    rejection = RequestRejectedError(ErrorCode.MALFORMED, "Object contains unknown field `protocol_version`")
    farm.coordinator.scripted_replies[Connect] = rejection
    with pytest.raises(RequestRejectedError, match="upgrade the replicas to this gateway's release"):
        await farm.create_gateway().run()


async def test_newer_file_format_is_refused(farm):
    with closing(sqlite3.connect(farm.directory / "gateway" / "farm.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 99")
    with pytest.raises(InputError, match="has format version 99; this release reads up to"):
        await farm.create_gateway().run()


@pytest.mark.parametrize("transport", ["udp", "tcp"])
async def test_second_gateway_on_one_port_is_refused(farm, transport):
    await farm.start_gateway(transports=(transport,))
    with pytest.raises(JoulefedError, match=f"cannot listen on {transport} .*already in use"):
        await farm.create_gateway(transports=(transport,)).run()
