"""libcoap's coap-client sends the published test vectors. Debian's package is libcoap3-bin.

OSCORE needs libcoap 4.3.2 or later with a TLS library. COAP_CLIENT can name such a build.
"""

import asyncio
import math
import os
import shutil
import signal
import subprocess
from contextlib import suppress

import cbor2
import pytest

from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import JobState
from joulefed.protocol.settings import RoundSettings
from tests.support.sensor_vectors import KEYS, PAYLOADS, VECTOR_MODEL, enroll_vector_sensor
from tests.support.waiting import wait_until

NAMES = [os.environ.get("COAP_CLIENT", "coap-client"), "coap-client-openssl", "coap-client-notls"]
EXECUTABLE = next(filter(None, map(shutil.which, NAMES)), None)
OSCORE_CONFIG = f"""master_secret,hex,"{KEYS["master_secret"]}"
sender_id,hex,"{KEYS["sender_id"]}"
recipient_id,hex,""
rfc8613_b_2,bool,true
"""

pytestmark = pytest.mark.skipif(EXECUTABLE is None, reason="libcoap's coap-client is not installed")


def require_oscore():
    if b"Have OSCORE" not in subprocess.run([EXECUTABLE], capture_output=True).stderr:
        pytest.skip(f"{EXECUTABLE} was built without OSCORE")


async def post_with_libcoap(directory, uri, resource_name, payload, options=()):
    """Return the decoded reply."""
    request_path, reply_path = directory / "request.cbor", directory / "reply.cbor"
    request_path.write_bytes(payload)
    reply_path.unlink(missing_ok=True)
    command = [EXECUTABLE, "-m", "post", "-t", "cbor", "-B", "60", "-f", request_path, "-o", reply_path]
    command += [*options, f"{uri}/v1/{resource_name}?sensor={KEYS['sensor_id']}"]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True)
    assert reply_path.exists(), result
    return cbor2.loads(reply_path.read_bytes())


async def test_offload_by_coap_client_is_published_by_a_real_cluster(farm, tmp_path):
    enroll_vector_sensor(tmp_path / "gateway")
    settings = RoundSettings(quorum=1, period_s=9000.0, deadline_s=6000.0, precision_bits=32)
    options = {"model": VECTOR_MODEL, "time_scale": 50.0}
    with LocalCluster(
        tmp_path / "cluster", settings, replica_count=1, start_paused=True, **options
    ) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            GatewayClient(cluster.issue_gateway_config("farm", "gateway"), "farm") as farm.coordinator,
        ):
            await operator.wait_until_ready()
            await operator.resume(0.0)
            gateway = await farm.start_gateway(
                transports=("udp",), unprotected_port=0, label_epsilon=math.inf, **options
            )

            async def post_vector(resource_name, rule):
                uri = gateway.unprotected_uris["udp"]
                return await post_with_libcoap(tmp_path, uri, resource_name, PAYLOADS[rule])

            while (mode := (await post_vector("check-in", "check-in-request"))[1][0]) == Mode.SIT_OUT:
                await asyncio.sleep(0.1)
            assert mode == Mode.OFFLOAD
            assert await post_vector("airtime", "airtime-request") == [0.0]
            assert await post_vector("readings", "readings-upload") == [1, JobState.RECEIVED, ""]
            while (status := await post_vector("status", "status-request"))[1] == JobState.RECEIVED:
                await asyncio.sleep(0.05)
            assert status == cbor2.loads(PAYLOADS["job-status"])
            await wait_until(lambda: gateway.model.version == 1)
            _, weights = await operator.fetch_model()
            await farm.stop_device()
    expected_delta = memoryview(cbor2.loads(PAYLOADS["update-upload"])[4]).cast("f").tolist()
    assert weights[[0, 2]].ravel().tolist() == pytest.approx(expected_delta, abs=1e-5)


@pytest.mark.parametrize("is_protected", [False, True])
@pytest.mark.parametrize("transport", ["udp", "tcp"])
async def test_coap_client_transfers_a_slice_and_large_readings(farm, tmp_path, transport, is_protected):
    if is_protected:
        require_oscore()
    enroll_vector_sensor(tmp_path / "gateway")
    farm.coordinator.assign_job(KEYS["sensor_id"], Mode.OFFLOAD)
    gateway = await farm.start_gateway(transports=(transport,), unprotected_port=0)
    (tmp_path / "oscore.conf").write_text(OSCORE_CONFIG)
    options = ["-E", tmp_path / "oscore.conf"] if is_protected else []
    uri = (gateway.uris if is_protected else gateway.unprotected_uris)[transport]

    reply = await post_with_libcoap(tmp_path, uri, "slice", PAYLOADS["slice-request"], options)
    assert len(reply[2]) == 2048
    readings = cbor2.loads(PAYLOADS["readings-upload"])[1].ljust(96000, b"\0")
    reply = await post_with_libcoap(tmp_path, uri, "readings", cbor2.dumps([1, readings]), options)
    assert reply == [1, JobState.RECEIVED, ""]
    await wait_until(lambda: farm.coordinator.list_saved_sensors() == [KEYS["sensor_id"]])


async def test_session_of_coap_client_survives_restarts_of_the_gateway(farm, tmp_path, executed_requests):
    require_oscore()
    enroll_vector_sensor(tmp_path / "gateway")
    await farm.start_gateway(transports=("udp",))
    (tmp_path / "oscore.conf").write_text(OSCORE_CONFIG)
    (tmp_path / "request.cbor").write_bytes(PAYLOADS["status-request"])
    options = ["-m", "post", "-G", "3", "-f", "request.cbor", "-o", "replies.cbor", "-E", "oscore.conf"]
    client = await asyncio.create_subprocess_exec(
        EXECUTABLE, *options, f"{farm.get_uri()}/v1/status", cwd=tmp_path
    )
    try:
        for request_count in (1, 2):
            await wait_until(lambda count=request_count: len(executed_requests) == count)
            client.send_signal(signal.SIGSTOP)  # As a sensor sleeps between two rounds.
            await farm.stop_device()
            await farm.start_gateway(transports=("udp",))
            client.send_signal(signal.SIGCONT)
        await wait_until(lambda: client.returncode == 0)
    finally:
        with suppress(ProcessLookupError):
            client.kill()
        await client.wait()
    assert (tmp_path / "replies.cbor").read_bytes() == 3 * cbor2.dumps([1, JobState.UNKNOWN, ""])
