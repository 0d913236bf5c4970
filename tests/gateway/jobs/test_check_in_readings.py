"""Which readings of a check-in reach the store."""

import time

import numpy as np
import pytest
import structlog.testing
from msgspec.structs import replace

from joulefed.errors import InputError
from joulefed.learning.series import Readings, describe_readings, encode_readings
from joulefed.protocol.sensor_energy import EnergyUnit
from tests.support.gateway_farm import CHECK_IN, START_S, create_readings

ROWS = create_readings(20)


def handle_check_in(gateway, **changes):
    request = replace(CHECK_IN, **{"recent_readings": encode_readings(ROWS)} | changes)
    return gateway._service.handle_request(gateway.farm.sensors[0], request)


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_only_a_confirmed_clock_drops_later_readings(farm, monkeypatch, is_confirmed):
    gateway = await farm.start_gateway()
    with monkeypatch.context() as patch, structlog.testing.capture_logs() as events:
        patch.setattr(time, "time", lambda: START_S - 86400)
        if is_confirmed:
            await gateway.readings.wall_clock.adopt_time(time.time(), gateway._config)
        handle_check_in(gateway)
    assert len(gateway.readings.read_range("a").times_s) == (0 if is_confirmed else 20)
    assert any(event["event"] == "readings_ahead_of_clock" for event in events) == is_confirmed


@pytest.mark.parametrize(
    "changes", [{"energy_level": 255.0, "energy_unit": EnergyUnit(1)}, {"recent_readings": b"\1"}]
)
async def test_rejected_check_in_changes_nothing(farm, changes):
    gateway = await farm.start_gateway()
    with pytest.raises(InputError):
        handle_check_in(gateway, oldest_reading_unix_s=START_S + 10**7, **changes)
    assert len(gateway.readings.read_range("a").times_s) == 0
    assert gateway._service._job_readings.oldest_times_s == {}


async def test_missing_value_keeps_the_stored_one_and_uploads_stay_incremental(farm):
    gateway = await farm.start_gateway()
    gateway.readings.import_readings({"a": ROWS})
    incomplete = Readings(ROWS.times_s, ROWS.values * np.float32([1, np.nan]))
    for rows in (incomplete, ROWS):
        for encoded in (encode_readings(rows), b""):
            assert handle_check_in(gateway, recent_readings=encoded, stored=describe_readings(rows)).is_stored
            gateway.readings.flush_queue()
            np.testing.assert_equal(gateway.readings.read_range("a"), ROWS)
