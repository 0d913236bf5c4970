"""A primary cell and a nearly empty battery on a real cluster."""

import asyncio
import csv
import time

import pytest
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.protocol.messages import CheckIn, CheckIns
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.sensor_energy import EnergyStorage, EnergyUnit
from tests.support.in_process_cli import run_in_process
from tests.support.live_cluster import create_cluster, declare_gateway, wait_for_phase
from tests.support.messages import SENSOR_PROFILE, build_constant_batch

JOB_J = 3.3
PROFILE = replace(SENSOR_PROFILE, train_j=100.0, raw_bytes=625_000, idle_power_w=0.05 / 900)
DAILY_J = 29_700 / 1825 - 96 * (0.05 + 4 * 0.005)


async def send_check_ins(cluster, gateway_id, round_id):
    """Return a new gateway, and its decision for the healthy cell. No gauge ever changes."""
    gateway = GatewayClient(cluster.issue_gateway_config("=farm", gateway_id), "=farm")
    await declare_gateway(gateway)
    battery = EnergyStorage(battery_capacity_j=30_000)
    cell = replace(battery, service_life_days=1825, installed_unix_s=time.time())
    check_ins = [
        CheckIn(
            *(sensor_id, 0, round_id, 300.0 * percent, 0.0, round_id - 1, {gateway_id: 1e6}),
            profile=PROFILE,
            battery=storage.describe_battery(EnergyUnit.BATTERY_PERCENT),
        )
        for sensor_id, storage, percent in (
            ("healthy", cell, 100),
            ("weak", cell, 3),
            ("empty", battery, 0.01),
        )
    ]
    while True:
        decision = (await gateway.send_request(CheckIns(0, check_ins))).decisions[0]
        if decision.mode is not Mode.SIT_OUT or decision.wait_s is None:
            return gateway, decision
        await asyncio.sleep(0.1)


async def test_job_count_of_a_cell_survives_a_failover_a_restart_and_a_change_of_gateway(tmp_path):
    with create_cluster(tmp_path, replica_count=3) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config, timeout_s=60) as operator:
            leader = (await operator.wait_until_ready()).leader
            await operator.update_settings({"quorum": 1})
            for round_id in (1, 2, 3):
                await operator.resume(0.0)
                while (await operator.get_status(include_replicas=False)).round_id < round_id:
                    await asyncio.sleep(0.1)
                gateway, decision = await send_check_ins(cluster, f"g{round_id}", round_id)
                async with gateway:
                    assert decision.budget_j == pytest.approx(DAILY_J - (round_id - 1) * JOB_J, abs=0.05)
                    assert decision.mode is (Mode.SIT_OUT if round_id == 3 else Mode.OFFLOAD)
                    if round_id == 3:
                        break
                    if round_id == 1:  # The successor has the job only in the log.
                        cluster.kill_replica(leader)
                    await gateway.send_request(build_constant_batch(round_id, round_id - 1, ["healthy"]))
                    await wait_for_phase(gateway, RoundPhase.PUBLISHED)
                if round_id == 2:
                    cluster.stop()
                    cluster.start()
                    await operator.wait_until_ready()

            healthy, weak = [await operator.explain_sensor(name) for name in ("healthy", "weak")]
            assert (healthy.reported_j, weak.reported_j) == (30_000, 900)
            assert "Its budget is an allowance" in healthy.summary
            assert "at 3%, which lasts about 134 days at 6.72 J a day. It gets no jobs" in weak.summary
            arguments = ("fleet", "batteries", "--csv", "--config", cluster.client_config_path)
            rows = csv.DictReader((await asyncio.to_thread(run_in_process, *arguments)).splitlines())
            assert [(row["sensor_id"], row["farm_id"], row["state"]) for row in rows] == [
                ("empty", "'=farm", "last_resort"),
                ("weak", "'=farm", "no_surplus"),
                ("healthy", "'=farm", "budgeted"),
            ]
