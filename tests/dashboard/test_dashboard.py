"""The dashboard in a real browser, against a real one-replica cluster."""

import asyncio
import contextlib
import itertools
import math
import re
import signal
import subprocess
import sys
from unittest.mock import AsyncMock

import aiohttp
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from joulefed.archive.reader import explain_round
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import mark_lost_majority
from joulefed.dashboard.losses import track_losses
from joulefed.dashboard.server import serve_dashboard
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.new_model import build_new_model
from joulefed.errors import InputError
from joulefed.protocol.models import Trial
from joulefed.protocol.operator import FarmStatus, Fleet, GatewayLoad, ModelComparison, ReplicaStatus
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.quality import Outlier, OutlierCause, Quality
from joulefed.protocol.settings import RoundSettings
from joulefed.protocol.training import VersionScore
from tests.support.browser import PHONE_VIEWPORT, check_page_fits_phone
from tests.support.drifting_trainer import DRIFTING_MODEL
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round
from tests.support.messages import build_check_ins

HOSTILE_FARM_ID = "<script>alert(1)</script><img src=x>&#"


async def test_page_follows_the_cluster_and_shows_names_as_text(tmp_path, page, monkeypatch):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        losses = {}
        async with OperatorClient(cluster.client_config) as client, serve_dashboard(client, 0, losses) as url:
            await client.wait_until_ready()
            async with await connect_gateway(cluster, HOSTILE_FARM_ID) as gateway:
                await page.goto(url)
                await expect(page.locator("#round-title")).to_contain_text("paused")
                await publish_round(client, gateway)
            tracking = asyncio.create_task(track_losses(client, lambda weights: float(weights.max()), losses))
            await check_published_round(page)
            tracking.cancel()
            assert losses[0] < losses[1]
            await check_drill_down(page)
            await check_round_details(page, monkeypatch, tmp_path / "round.png")
            async with await connect_gateway(cluster, HOSTILE_FARM_ID) as gateway:
                await check_large_farm(page, gateway)
            await check_large_fleet(page, client, monkeypatch)
            await check_outlier_in_quarantine(page, client, monkeypatch)
            await check_charts_are_legible(page)
            await check_models(page, client, monkeypatch, tmp_path / "models.png")
            await check_lost_majority(page, client, monkeypatch)
            cluster.kill_replica(next(iter(cluster.replica_configs)))
            await expect(page.locator("#replicas")).to_contain_text("not ready")
            await expect(page.get_by_role("alert")).to_contain_text("out of date")


async def check_published_round(page):
    await expect(page.locator("#round-title")).to_have_text("Round 1: published")
    await expect(page.locator("#round")).to_contain_text("quorum2 of 2")
    await expect(page.locator("#history")).to_contain_text("version 1")
    await expect(page.locator("#replicas")).to_contain_text(": ready")
    await expect(page.locator("#loss circle")).to_have_count(2)
    await expect(page.locator("#energy")).to_contain_text("4 sensors from")


async def check_drill_down(page):
    await page.get_by_role("button", name=HOSTILE_FARM_ID).click()
    await expect(page.locator("#sensors-title")).to_have_text(f"Sensors of {HOSTILE_FARM_ID}")
    await page.locator("#sensors").get_by_role("button", name="s2").click()
    await expect(page.locator("#explanation")).to_contain_text("Reserve2.00 J")
    await page.locator("#batteries").get_by_role("button", name="s3").click()
    await expect(page.locator("#explanation h3")).to_have_text("s3")
    await expect(page.locator("#explanation")).to_contain_text("Its battery is at 75%")
    await expect(page.locator("body script, body img")).to_have_count(0)
    await page.get_by_label("Sensor id").fill("unknown")
    await page.get_by_role("button", name="Explain").click()
    await expect(page.locator("#sensors")).to_contain_text("No such sensor")


async def check_round_details(page, monkeypatch, screenshot_path):
    await page.locator("#history").get_by_role("button", name="1").click()
    await expect(page.locator("#round-summary")).to_contain_text("Round 1 published")
    await expect(page.locator("#round-details tbody tr")).to_contain_text([HOSTILE_FARM_ID])
    await page.screenshot(path=screenshot_path, full_page=True)
    await page.get_by_label("Round id").fill("9")
    await page.get_by_label("Round id").press("Enter")
    await expect(page.locator("#round-summary")).to_contain_text("no round with round_id=9 has ended")

    async def explain_large_round(client, round_id):
        explanation = await explain_round(client, round_id)
        return replace(
            explanation, farms=[replace(explanation.farms[0], farm_id=f"f{i}") for i in range(510)]
        )

    with monkeypatch.context() as patch:
        patch.setattr("joulefed.dashboard.server.explain_round", explain_large_round)
        await page.locator("#history").get_by_role("button", name="1").click()
        await page.locator("#round-details").get_by_role("button", name="Next").click()
        await expect(page.locator("#round-details tbody tr")).to_have_count(10)
    await page.go_back()


async def check_large_fleet(page, client, monkeypatch):
    async def get_large_fleet():
        load = [GatewayLoad("g", 30, 60)]
        return Fleet(
            [FarmStatus(f"farm-{index}", 130, 27, 9.0, index == 250, load) for index in range(620)], []
        )

    monkeypatch.setattr(client, "get_fleet", get_large_fleet)
    rows = page.locator("#farms tbody tr")
    await expect(rows).to_have_count(500)
    await expect(rows.first).to_contain_text("farm-250")
    await expect(page.locator("#farm-summary")).to_contain_text("1 silent")
    await page.locator("#farms").get_by_role("button", name="Next").click()
    await expect(rows).to_have_count(120)
    await expect(rows.last).to_contain_text("farm-619")
    await page.get_by_label("Filter farms").fill("farm-29")
    await expect(rows).to_have_count(11)
    await page.get_by_label("Filter farms").fill("absent")
    await expect(page.locator("#farms")).to_have_text('No farm matches "absent".')


async def check_outlier_in_quarantine(page, client, monkeypatch):
    outliers = (Outlier(HOSTILE_FARM_ID, "g", OutlierCause.LOSS, 1.25, 0.31),)
    quality = Quality(
        observation_count=900,
        loss=0.35,
        loss_standard_error=0.02,
        untrained_loss=0.69,
        outlier_count=1,
        outliers=outliers,
    )
    score = VersionScore(
        version=1,
        loss=0.61,
        loss_change=-0.02,
        is_best=True,
        label_count=170,
        farm_count=3,
        metrics={"bias": 0.5},
    )
    rounds = [replace(summary, quality=quality, validation=score) for summary in await client.list_rounds()]
    monkeypatch.undo()
    monkeypatch.setattr(client, "list_rounds", AsyncMock(return_value=rounds))
    await client.quarantine_farm(HOSTILE_FARM_ID)
    await page.get_by_label("Filter farms").clear()
    await expect(page.locator("#fleet-loss")).to_contain_text("0.350 ± 0.020 on 900 observations")
    await expect(page.locator("#validation")).to_contain_text(
        "170 held-out labels of 3 farms, version 1: 0.6100"
    )
    await expect(page.locator("#validation")).to_be_visible()
    expected = ["in quarantine", "its loss stands out: 1.25 against 0.310"]
    await expect(page.locator("#farms .bad")).to_have_text(expected)
    await client.quarantine_farm("unconnected", force=True)
    await expect(page.locator("#farms")).to_contain_text("unconnectedin quarantine")


async def check_models(page, client, monkeypatch, screenshot_path):
    await expect(page.locator("#models-panel")).to_be_hidden()
    comparison = ModelComparison(
        name="network",
        serving_name="default",
        version=3,
        loss=0.4,
        loss_change=-0.05,
        standard_error=0.01,
        label_count=120,
        farm_count=2,
    )
    monkeypatch.setattr(client, "compare_models", AsyncMock(return_value=[comparison]))
    trial = Trial(frozenset({HOSTILE_FARM_ID}), 0.1)
    await client.add_model(build_new_model("network", DRIFTING_MODEL, {"quorum": 2}, trial=trial))
    await expect(page.locator("#cluster")).to_contain_text("2 models")
    await expect(page.locator("#models")).to_contain_text(f"networkcandidatedefault{HOSTILE_FARM_ID}, 10%")
    await expect(page.locator("#models")).to_contain_text("-0.050 ± 0.010 against default, on 120 labels")
    newest = (await client.list_rounds())[0]
    (outcome,) = newest.get_outcomes().values()
    score = replace(newest.validation, loss=0.4)
    outcomes = (outcome, replace(outcome, model_id=1, name="network", version=3, validation=score))
    monkeypatch.setattr(client, "list_rounds", AsyncMock(return_value=[replace(newest, models=outcomes)]))
    await expect(page.locator("#history")).to_contain_text("default: version 1; network: version 3")
    await expect(page.locator("#fleet-loss-model")).to_contain_text("of default")
    await client.promote_model("network")
    await expect(page.locator("#validation-model")).to_contain_text("of network")
    await expect(page.locator("#validation")).to_contain_text("0.4000")
    await page.get_by_role("button", name="default").click()
    await expect(page.locator("#validation-model")).to_contain_text("of default")
    await client.retire_model("default")
    await expect(page.locator("#fleet-loss")).to_be_hidden()
    await page.screenshot(path=screenshot_path, full_page=True)


async def check_charts_are_legible(page):
    labels = page.locator("#fleet-loss text[text-anchor=end]")
    assert all(0.3 < float(text) < 0.4 for text in await labels.all_text_contents())
    assert page.viewport_size["width"] == 1280
    assert (await labels.first.bounding_box())["height"] >= 12


async def check_lost_majority(page, client, monkeypatch):
    states = {"a": "serving", "b": "unreachable", "c": "unreachable"}
    replicas = mark_lost_majority([ReplicaStatus(name, False, state) for name, state in states.items()])
    with monkeypatch.context() as patch:
        patch.setattr(client, "get_replicas", AsyncMock(return_value=replicas))
        await expect(page.locator("#majority")).to_contain_text("the majority is lost: 1 of 3 replicas run")
        await expect(page.locator("#replicas")).to_contain_text("a: not ready (no majority)")
        client.get_replicas.return_value = mark_lost_majority(
            [
                ReplicaStatus(
                    name, name not in "ef", "serving", group=f"group-{1 + (name > 'c')}", zone="west"
                )
                for name in "abcdef"
            ]
        )
        await expect(page.locator("#majority")).to_have_text(
            "group-2 has lost its majority: rounds and this page leave out its farms."
        )
        await expect(page.locator("#replicas")).to_contain_text("a (group-1, west): ready")
    await expect(page.locator("#majority")).to_be_empty()


async def check_large_farm(page, gateway):
    await gateway.send_request(build_check_ins([f"s{index}" for index in range(4, 1100)]))
    await page.locator("#farms").get_by_role("button", name=HOSTILE_FARM_ID).click()
    for expected_range in ("501 to 1,000", "1,001 to 1,100"):
        await page.locator("#sensors nav").get_by_role("button", name="Next").click()
        await expect(page.locator("#sensors nav")).to_contain_text(expected_range)
    await expect(page.locator("#sensors tbody tr").last).to_contain_text("s1099")
    await expect(page.locator("#sensors nav").get_by_role("button", name="Next")).to_be_disabled()
    await page.go_back()


async def test_phone_shows_a_dead_sensor_a_rollback_a_failing_round_and_a_hung_server(tmp_path, page):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as client, run_dashboard(cluster) as (process, url):
            await client.wait_until_ready()
            async with await connect_gateway(cluster) as gateway:
                await gateway.send_request(build_check_ins(["s10"]))
                for _ in range(3):
                    await publish_round(client, gateway)
            await client.roll_back_model(1)
            await page.set_viewport_size(PHONE_VIEWPORT)
            await page.goto(url)
            await expect(page.locator("#history")).to_contain_text("version 4: rollback of version 1")
            await expect(page.locator("#round")).to_contain_text("Version 4 was published without training.")
            await expect(page.locator("#round")).not_to_contain_text("0 of 0")
            await check_dead_sensor(page, tmp_path / "sensor.png")
            await check_axis_labels_are_apart(page)

            await client.update_settings({"deadline_s": 20})
            await client.resume(0.0)
            await expect(page.locator("#round-warning")).to_have_text("No sensor has checked in.")
            await expect(page.locator("#round-title .good")).to_have_count(0)
            await check_hung_server(page, process, tmp_path / "hung.png")


async def check_dead_sensor(page, screenshot_path):
    await page.get_by_role("button", name="farm").click()
    await expect(page.locator("#sensors button")).to_have_text(["s0", "s1", "s2", "s3", "s10"])
    await expect(page.locator("#sensors .bad")).to_have_count(1)
    await page.locator("#sensors").get_by_role("button", name="s10").click()
    await expect(page.locator("#explanation")).to_contain_text("Silent")
    await expect(page.locator("#explanation")).to_be_in_viewport(ratio=0.99)
    await check_page_fits_phone(page, screenshot_path)
    for _ in range(2):
        await page.go_back()
    await expect(page.locator("#sensors")).to_contain_text("Select a farm")


async def check_axis_labels_are_apart(page):
    labels = page.locator("#energy text[text-anchor=middle]")
    boxes = await labels.evaluate_all("(texts) => texts.map((text) => text.getBoundingClientRect())")
    assert min(right["left"] - left["right"] for left, right in itertools.pairwise(boxes)) >= 3


async def check_hung_server(page, process, screenshot_path):
    await expect(page.get_by_role("alert")).to_be_hidden()
    process.send_signal(signal.SIGSTOP)
    try:
        await expect(page.get_by_role("alert")).to_contain_text("out of date")
        await expect(page.get_by_role("alert")).to_be_in_viewport()
        for selector in ("#replicas", "#round-panel", "#farms", "#history"):
            await expect(page.locator(selector)).to_have_css("filter", "grayscale(1)")
        await check_page_fits_phone(page, screenshot_path)
    finally:
        process.send_signal(signal.SIGCONT)
    await expect(page.get_by_role("alert")).to_be_hidden()


@contextlib.asynccontextmanager
async def run_dashboard(cluster, *options):
    """Yield the process of `joulefed dashboard` and its URL. It must exit with code 0 on SIGTERM."""
    arguments = ["dashboard", "--port=0", "--config", cluster.client_config_path, *options]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "joulefed", *arguments, stdout=subprocess.PIPE
    )
    try:
        yield process, (await process.stdout.readline()).decode().strip()
    finally:
        process.terminate()
    assert await process.wait() == 0


async def test_server_refuses_a_foreign_host_a_bad_query_and_a_used_port():
    async with serve_dashboard(client=None) as url, aiohttp.ClientSession(url) as session:
        for host in ("rebound.example", "a:b", "localhost:999999", "xn--"):
            async with session.get("/", headers={"Host": host}) as response:
                assert response.status == 403
        for name, expected_status in (("main.js", 200), ("a" * 5000, 404)):
            async with session.get(f"/static/{name}") as response:
                assert response.status == expected_status
        async with session.get("/api/sensors?limit=0") as response:
            assert response.status == 400
        with pytest.raises(InputError, match="port="):
            async with serve_dashboard(None, response.url.port):
                pass


async def test_command_plots_the_loss_on_held_out_files_and_exits_on_sigterm(tmp_path):
    readings, observations = tmp_path / "readings.csv", tmp_path / "observations.csv"
    rows = "".join(f"plot,2025-06-30 {hour}:00,68,95\n" for hour in range(24))
    readings.write_text(f"sensor_id,time,Temp,humidity_percent\n{rows}")
    observations.write_text("plot_id,time,value\nplot,2025-06-30 20:00,1\n")
    options = ("--readings", readings, "--observations", observations, "--column", "temperature_c=Temp:f")
    with LocalCluster(
        tmp_path / "cluster", RoundSettings(quorum=1), replica_count=1, start_paused=True
    ) as cluster:
        cluster.start()
        async with (
            run_dashboard(cluster, *options) as (_, url),
            aiohttp.ClientSession(url) as session,
        ):
            await wait_for_losses(session, 1)
            observations.unlink()
            async with OperatorClient(cluster.client_config) as client:
                await client.roll_back_model(0)
            losses = await wait_for_losses(session, 2)
    assert dict(losses) == pytest.approx({0: math.log(2), 1: math.log(2)})


async def wait_for_losses(session, version_count):
    while len(losses := await (await session.get("/api/losses")).json()) < version_count:
        await asyncio.sleep(0.1)
    return losses


async def test_page_replaces_outdated_state(tmp_path, page, monkeypatch):
    with create_cluster(tmp_path, replica_count=1, time_scale=0.25) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as client,
            serve_dashboard(client) as url,
            await connect_gateway(cluster) as gateway,
        ):
            await publish_round(client, gateway)
            await page.goto(f"{url}#round=001")
            await expect(page.locator("#round-details")).to_contain_text("4 / 4")
            await gateway.send_request(build_check_ins(["late"]))
            await expect(page.locator("#round-details")).to_contain_text("5 / 5")

            status = await client.get_status()
            announced = replace(status, round_id=2, phase=RoundPhase.OPEN, elapsed_s=-15.0)
            monkeypatch.setattr(client, "get_status", AsyncMock(return_value=announced))
            await expect(page.locator("#round-title")).to_have_text("Round 2: announced")
            survivors = [ReplicaStatus("a", False, "no_majority", "the majority is lost")]
            monkeypatch.setattr(client, "get_replicas", AsyncMock(return_value=survivors))
            await expect(page.locator("#majority")).to_be_visible()
        await expect(page.locator("#majority")).to_be_hidden()


async def test_page_keeps_the_focus_retries_a_round_and_shows_every_column(tmp_path, page):
    farm_id = "w" * 64
    sensor_id = "A84041FFFE0B1C2D"
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as client,
            serve_dashboard(client) as url,
            await connect_gateway(cluster, farm_id) as gateway,
        ):
            await gateway.send_request(build_check_ins([sensor_id]))
            await publish_round(client, gateway)
            await page.goto(f"{url}#round=2&farm={farm_id}&sensor={sensor_id.lower()}")
            await expect(page.locator("#explanation h3")).to_have_text(sensor_id)
            await expect(page.locator("#cluster")).to_contain_text("1 gateway ·")
            await expect(page.locator("#round-summary")).to_contain_text("cannot be explained")
            first_round = page.locator("#history").get_by_role("button", name="1")
            await first_round.focus()

            await publish_round(client, gateway)
            await expect(page.locator("#history")).to_contain_text("version 2")
            await expect(first_round).to_be_focused()
            explanation = re.compile("Round 2 (published|took)")  # The latter if it was slower than round 1.
            await expect(page.locator("#round-summary")).to_contain_text(explanation)
            await expect(page.locator("#round-legend")).to_contain_text("Limit:")
            await check_columns_are_visible(page)
            await check_formats(page)

            (farm,) = (await client.get_fleet()).farms
            await client.revoke_certificates([farm.gateways[0].certificate_serial])
            await expect(page.locator("#farms .bad")).to_have_text(["g: revoked"])
            await expect(page.locator("#farms .meter")).to_have_count(0)


async def check_columns_are_visible(page):
    find_overflows = "(all) => all.filter((list) => list.scrollWidth > list.clientWidth).map(({ id }) => id)"
    for width in (320, 390, 600, 620, 700, 910, 1280):
        await page.set_viewport_size({"width": width, "height": 800})
        assert await page.locator(".scroll").evaluate_all(find_overflows) == [], width


async def check_formats(page):
    texts = await page.evaluate("""async () => {
        const { formatEnergy, formatDuration } = await import("/static/dom.js");
        return [...[0.00042, -0.001, 1.5].map(formatEnergy), ...[7200, 10260, 250560].map(formatDuration)];
    }""")
    assert texts == ["0.42 mJ", "0 J", "1.50 J", "2 h", "2 h 51 min", "2 days 22 h"]
