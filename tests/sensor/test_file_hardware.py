import time
from types import SimpleNamespace

import pytest

from joulefed.config import load_config
from joulefed.errors import InputError
from joulefed.learning.series import decode_readings
from joulefed.protocol.sensor_messages import MAX_RECENT_READINGS_BYTES
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.file_hardware import FileHardware
from joulefed.sensor.hardware import PersistentState

CONFIG = """
sensor_id = "a"
secret = "AAECAwQFBgcICQoLDA0ODw=="
readings_file = "readings.csv"
state_file = "state.json"
gateways = [{gateway_id = "gateway", uri = "coap://127.0.0.1"}]
"""


def create_hardware(directory, config=CONFIG):
    (directory / "sensor.toml").write_text(config)
    (directory / "readings.csv").write_text("time,level\n2025-06-01T00:00Z,1.5\n")
    return FileHardware(
        load_config(directory / "sensor.toml", FileSensorConfig), SimpleNamespace(channel_names=("level",))
    )


@pytest.mark.parametrize(
    ("config", "expected_error"),
    [
        (CONFIG.replace("coap:", "http:"), "uri='http://127.0.0.1' is not coap://"),
        (CONFIG.replace("0.0.1", "0.0.1:99999"), "Port out of range.*gateways"),
        (CONFIG.replace("AAECAwQFBgcI", ""), "length >= 16.*secret"),
        (CONFIG + "energy_j = 1\nvoltage_mv = 3000", "only one of energy_j"),
        (CONFIG.replace("readings.csv", "absent.csv"), "absent.csv"),
    ],
    ids=["scheme", "port", "secret", "gauge", "readings"],
)
def test_invalid_configuration_is_named(tmp_path, config, expected_error):
    with pytest.raises(InputError, match=expected_error):
        create_hardware(tmp_path, config)


def test_state_survives_a_restart_and_boot_count_survives_the_loss_of_the_file(tmp_path, monkeypatch):
    now_s = time.time()
    monkeypatch.setattr(time, "time", lambda: now_s)
    hardware = create_hardware(tmp_path)
    state = PersistentState(hardware.load_state().boot_count + 1, 7, {"gateway": 2})
    hardware.save_state(state)
    assert create_hardware(tmp_path).load_state() == state
    (tmp_path / "state.json").unlink()
    now_s += 5
    assert create_hardware(tmp_path).load_state().boot_count > state.boot_count


def test_changed_readings_are_reloaded_and_a_malformed_file_keeps_the_last_ones(tmp_path):
    hardware = create_hardware(tmp_path)
    path = tmp_path / "readings.csv"
    for line in ("2025-06-01T01:00Z,2.5\n", "2025-06-01T02:00Z,broken\n"):
        path.write_text(path.read_text() + line)
        assert decode_readings(hardware.read_readings(), 1).values.ravel().tolist() == [1.5, 2.5]


@pytest.mark.parametrize("row_count", [3, 64, 65, 200])
def test_row_that_was_read_incomplete_is_sent_again(tmp_path, row_count):
    hardware = create_hardware(tmp_path)
    times_s = [1_750_000_000 + 600 * index for index in range(row_count)]
    lines = ["time,level", *(f"{time_s},81" for time_s in times_s)]
    (path := tmp_path / "readings.csv").write_text("\n".join(lines[:3])[:-1])
    assert decode_readings(hardware.read_recent_readings(), 1).values.ravel().tolist() == [81, 8]
    for end in (-1, None):  # The upload cursor withholds the row from the first check-in.
        path.write_text("\n".join(lines[:end]))
        encoded = hardware.read_recent_readings()
        recent = decode_readings(encoded, 1)
        assert {times_s[1], *times_s[:end][-60:]} <= set(recent.times_s.tolist())
        assert set(recent.values.ravel().tolist()) == {81}
        assert len(encoded) <= MAX_RECENT_READINGS_BYTES
