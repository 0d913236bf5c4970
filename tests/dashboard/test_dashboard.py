"""The dashboard in a real browser, against a real one-replica cluster."""

import asyncio
import math
import subprocess
import sys

import aiohttp
import pytest
from playwright.async_api import expect

from joulefed.client.operator import OperatorClient
from joulefed.dashboard.losses import track_losses
from joulefed.dashboard.server import serve_dashboard
from joulefed.deployment.local import LocalCluster
from joulefed.errors import InputError
from joulefed.protocol.operator import FarmStatus, Fleet, GatewayLoad
from joulefed.protocol.settings import RoundSettings
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round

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
            await check_large_fleet(page, client, monkeypatch)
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
    await page.get_by_role("button", name="s2").click()
    await expect(page.locator("#explanation")).to_contain_text("Reserve2.00 J")
    await expect(page.locator("body script, body img")).to_have_count(0)
    await page.get_by_label("Sensor id").fill("unknown")
    await page.get_by_role("button", name="Explain").click()
    await expect(page.locator("#sensors")).to_contain_text("No such sensor")


async def check_large_fleet(page, client, monkeypatch):
    async def get_large_fleet():
        load = [GatewayLoad("g", 30, 60)]
        return Fleet(
            [FarmStatus(f"farm-{index}", 130, 27, 9.0, index == 250, load) for index in range(300)], []
        )

    monkeypatch.setattr(client, "get_fleet", get_large_fleet)
    rows = page.locator("#farms tbody tr")
    await expect(rows).to_have_count(300)
    await expect(rows.first).to_contain_text("farm-250")
    await expect(page.locator("#farm-summary")).to_contain_text("1 silent")
    await page.get_by_label("Filter farms").fill("farm-29")
    await expect(rows).to_have_count(11)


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
    rows = "".join(f"plot,2025-06-30 {hour}:00,20,95\n" for hour in range(24))
    readings.write_text(f"sensor_id,time,temperature_c,humidity_percent\n{rows}")
    observations.write_text("plot_id,time,value\nplot,2025-06-30 20:00,1\n")
    with LocalCluster(tmp_path / "cluster", RoundSettings(quorum=1), replica_count=1) as cluster:
        cluster.start()
        options = [
            "--config",
            cluster.client_config_path,
            "--readings",
            readings,
            "--observations",
            observations,
        ]
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "joulefed", "dashboard", "--port", "0", *options, stdout=subprocess.PIPE
        )
        try:
            async with aiohttp.ClientSession((await process.stdout.readline()).decode().strip()) as session:
                while not (losses := await (await session.get("/api/losses")).json()):
                    await asyncio.sleep(0.1)
        finally:
            process.terminate()
        assert await process.wait() == 0
    assert dict(losses) == pytest.approx({0: math.log(2)})
