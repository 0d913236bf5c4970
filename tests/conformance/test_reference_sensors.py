import base64
import functools
import sys
import time
from contextlib import nullcontext
from datetime import UTC, datetime

import pytest

from joulefed.conformance.endpoint import SENSOR_ID, SENSOR_SECRET
from joulefed.errors import InputError
from tests.support.c_sensors import COMMANDS, LoggedProcess, build_example, create_c_sensor, is_target_skipped
from tests.support.in_process_cli import run_in_process
from tests.support.sensor_check import run_check, select_rules

TIME_SCALE = 30


def create_python_sensor(directory, ports):
    rows = ["sensor_id,time,temperature_c,humidity_percent"]
    for hour in range(120):
        row_time = datetime.fromtimestamp(int(time.time()) - 3600 * (120 - hour), UTC).isoformat()
        rows.append(f"{SENSOR_ID},{row_time},{10 + hour * 7 % 13},{80 + hour * hour % 19}")
    (directory / "readings.csv").write_text("\n".join([*rows, ""]))
    gateways = ", ".join(
        f'{{gateway_id = "{name}", uri = "coap://127.0.0.1:{port}"}}' for name, port in ports.items()
    )
    (directory / "sensor.toml").write_text(f"""
        sensor_id = "{SENSOR_ID}"
        secret = "{base64.b64encode(SENSOR_SECRET).decode()}"
        gateways = [{gateways}]
        readings_file = "readings.csv"
        state_file = "state.json"
        time_scale = {TIME_SCALE}
        wake_window_s = 1
    """)
    command = [sys.executable, "-m", "joulefed", "sensor", "run", "--config", "sensor.toml"]
    return LoggedProcess(directory, SENSOR_ID, command)


def assert_rules_pass(create_sensor, time_scale, gateway_count):
    """The runs with one and with two gateways together check every rule.

    With two, a check-in moves on after 4 s, of which a lost datagram takes up to 3. A stall of the checker or
    of the sensor would then end the other scenarios, so they run with one gateway.
    """
    options = () if gateway_count == 1 else ("--scenario", "gateways")
    results = run_check(create_sensor, "--time-scale", time_scale, *options, gateway_count=gateway_count)
    assert select_rules(results, "broken") == {}
    if gateway_count == 1:
        assert list(select_rules(results, "not checked")) == ["failover"]
    else:
        assert results["failover"]["outcome"] == "passed"


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_python_sensor_passes_every_rule(tmp_path, gateway_count):
    assert_rules_pass(functools.partial(create_python_sensor, tmp_path), TIME_SCALE, gateway_count)


@pytest.mark.skipif(is_target_skipped("linux"), reason="CMake or a C compiler is not installed")
@pytest.mark.parametrize("gateway_count", [1, 2])
def test_c_sensor_passes(tmp_path, gateway_count):
    time_scale = TIME_SCALE if gateway_count == 1 else 1  # This sensor also scales its timeouts.
    build_example("linux")

    def create_sensor(ports):
        return create_c_sensor(
            tmp_path, COMMANDS["linux"], SENSOR_ID, SENSOR_SECRET, ports, time_scale=time_scale
        )

    assert_rules_pass(create_sensor, time_scale, gateway_count)


def test_absent_sensor_fails_the_check_and_passes_no_rule():
    results = run_check(lambda _: nullcontext(), "--timeout-s", 0.1)
    assert list(select_rules(results, "broken")) == ["negotiation"]
    assert select_rules(results, "passed") == {}


@pytest.mark.parametrize(
    "options",
    [("--scenario", "none"), ("--timeout-s", "nan"), ("--time-scale", "0"), ("--port", "0") * 3],
)
def test_invalid_option_is_named(options):
    with pytest.raises(InputError, match=options[0]):
        run_in_process("sensor", "check", *options)
