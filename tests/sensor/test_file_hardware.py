import os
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


def write_readings(path, text, age_s=3600):
    """The default `age_s` is that of an export, or of a writer that has paused."""
    path.write_bytes(text.encode())
    os.utime(path, (time.time() - age_s,) * 2)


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
    write_readings(path := tmp_path / "readings.csv", "\n".join(lines[:3])[:-1])
    assert decode_readings(hardware.read_recent_readings(), 1).values.ravel().tolist() == [81, 8]
    for end in (-1, None):  # The upload cursor withholds the row from the first check-in.
        path.write_text("\n".join(lines[:end]) + "\n")
        encoded = hardware.read_recent_readings()
        recent = decode_readings(encoded, 1)
        assert {times_s[1], *times_s[:end][-60:]} <= set(recent.times_s.tolist())
        assert set(recent.values.ravel().tolist()) == {81}
        assert len(encoded) <= MAX_RECENT_READINGS_BYTES


def write_and_read_rows(hardware, directory, text, age_s=3600):
    write_readings(directory / "readings.csv", text, age_s)
    return read_rows(hardware)


def read_rows(hardware):
    times_s, values = decode_readings(hardware.read_recent_readings(), 1)
    return dict(zip(times_s.tolist(), values.ravel().tolist(), strict=True))


INCOMPLETE_LINES = pytest.mark.parametrize(
    ("complete_text", "incomplete_line"),
    [
        ("time,level\n1750000000,5\n", "1750000600,-9"),
        ("level,time\r\n5,1750000000\r\n", "6,175000060"),
        ("time,level,sensor_id\n1750000000,5,a\n", "1750000600,6,a"),
    ],
    ids=["missing_value_code", "time", "sensor_id"],
)


@INCOMPLETE_LINES
def test_incomplete_line_of_a_growing_file_is_not_read(tmp_path, complete_text, incomplete_line):
    hardware = create_hardware(tmp_path)
    for length in range(len(incomplete_line) + 1):
        text = complete_text + incomplete_line[:length]
        assert write_and_read_rows(hardware, tmp_path, text) == {1750000000: 5}


@INCOMPLETE_LINES
def test_incomplete_line_of_a_new_file_is_not_read(tmp_path, complete_text, incomplete_line):
    rows = write_and_read_rows(create_hardware(tmp_path), tmp_path, complete_text + incomplete_line, age_s=0)
    assert rows == {1750000000: 5}


@pytest.mark.parametrize(("mode", "expected"), [("a", [5]), ("r", [5, -9])])
def test_last_line_is_not_read_while_its_file_is_open_for_writing(tmp_path, mode, expected):
    hardware = create_hardware(tmp_path)
    with (tmp_path / "readings.csv").open(mode):
        rows = write_and_read_rows(hardware, tmp_path, "time,level\n1750000000,5\n1750000600,-9")
    assert (list(rows.values()), list(read_rows(hardware).values())) == (expected, [5, -9])


def test_only_row_of_a_new_export_is_read_once_the_file_is_unchanged(tmp_path, monkeypatch):
    create_hardware(tmp_path)
    config, now_s = load_config(tmp_path / "sensor.toml", FileSensorConfig), time.time()
    config.readings_file.write_text("time,level\n1750000000,5")
    hardware = FileHardware(config, SimpleNamespace(channel_names=("level",)))
    assert read_rows(hardware) == {}
    monkeypatch.setattr(time, "time", lambda: now_s + 3600)
    assert read_rows(hardware) == {1750000000: 5}


@pytest.mark.parametrize("mode", ["r", "a"])
def test_only_row_is_read_if_each_replacement_omits_the_newline(tmp_path, mode):
    hardware, header = create_hardware(tmp_path), "time,sensor_id,level\n1750000000,b,1\n"
    with (tmp_path / "readings.csv").open(mode):
        for line, expected in (
            ("1750000000,a,5", {}),
            ("1750000600,a,6", {1750000600: 6}),
            ("1750000600,a,6", {1750000600: 6}),
            ("1750001200,a,7\n", {1750001200: 7}),
            ("1750001800,a,-9", {}),
        ):
            assert write_and_read_rows(hardware, tmp_path, header + line, age_s=0) == expected


def test_only_row_after_the_rotation_of_a_growing_file_is_not_read(tmp_path):
    hardware = create_hardware(tmp_path)
    for lines in ("1750000000,5\n", "1750000000,5\n1750000600,6"):
        assert write_and_read_rows(hardware, tmp_path, "time,level\n" + lines, age_s=0) == {1750000000: 5}
    assert write_and_read_rows(hardware, tmp_path, "time,level\n1750001200,-9", age_s=0) == {}


def restart_hardware(directory):
    config = load_config(directory / "sensor.toml", FileSensorConfig)
    hardware = FileHardware(config, SimpleNamespace(channel_names=("level",)))
    hardware.save_state(hardware.load_state())
    return hardware


def list_withdrawn_rows(hardware):
    rows = [decode_readings(encoded, 1) for encoded in hardware.get_withdrawals().values()]
    return [(times_s.item(), values.item()) for times_s, values in rows]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("text", "addition", "expected"),
    [
        ("time,level\n1750000000,5\n1750000600,-9", "999\n", [(1750000600, -9)]),
        ("time,level\n1750000000,5\n1750000600,-9", "9", [(1750000600, -9)]),
        ("level,time\r\n5,1750000000\r\n6,175000060", "0\r\n", [(175000060, 6)]),
        ("time,level,sensor_id\n1750000000,5,a\n1750000600,6,a", "b\n", [(1750000600, 6)]),
        ("time,level\n1750000000,5\n1750000600,6", ".0\n", []),
        ("time,level\n1750000000,5\n1750000600,6", "\n1750001200,7", []),
    ],
    ids=["missing_value_code", "still_incomplete", "time", "sensor_id", "same_value", "complete"],
)
def test_value_from_the_line_of_a_paused_writer_is_withdrawn(
    tmp_path, text, addition, expected, is_restarted
):
    create_hardware(tmp_path)
    hardware = restart_hardware(tmp_path)
    assert len(write_and_read_rows(hardware, tmp_path, text)) == 2
    write_readings(tmp_path / "readings.csv", text + addition)
    hardware = restart_hardware(tmp_path) if is_restarted else hardware
    read_rows(hardware)
    assert list_withdrawn_rows(hardware) == expected
    hardware = restart_hardware(tmp_path)
    assert list_withdrawn_rows(hardware) == expected
    for gateway_id in hardware.get_withdrawals():
        hardware.confirm_withdrawal(gateway_id)
    assert list_withdrawn_rows(restart_hardware(tmp_path)) == []


def test_logger_that_writes_blocks_yields_exactly_its_complete_lines(tmp_path):
    hardware = create_hardware(tmp_path)
    text = "time,level\n" + "".join(f"{1750000000 + index},815\n" for index in range(20))
    for length in [26, *range(27, len(text), 7), len(text), 39]:  # The last is a rewrite in progress.
        rows = write_and_read_rows(hardware, tmp_path, text[:length])
        assert list(rows.values()) == [815] * (text[:length].count("\n") - 1)


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
@pytest.mark.parametrize("window_row_count", [1, 3, 9])
def test_export_without_a_final_newline_keeps_its_last_row(tmp_path, newline, window_row_count):
    hardware, rows = create_hardware(tmp_path), [(1750000000 + index, 10**index) for index in range(6)]
    write_and_read_rows(hardware, tmp_path, (tmp_path / "readings.csv").read_text() + "2025")
    for end in range(1, len(rows)):
        expected = dict(rows[:end][-window_row_count:])
        text = newline.join(["time,level", *(f"{time_s},{level}" for time_s, level in expected.items())])
        assert write_and_read_rows(hardware, tmp_path, text) == expected


def test_row_that_was_read_incomplete_is_sent_again_after_a_restart(tmp_path):
    create_hardware(tmp_path)
    config = load_config(tmp_path / "sensor.toml", FileSensorConfig)
    text = "time,level\n" + "".join(f"{1750000000 + index},81\n" for index in range(200))
    for length, expected_level in ((23, 8), (None, 81), (None, 81)):
        write_readings(config.readings_file, text[:length])
        hardware = FileHardware(config, SimpleNamespace(channel_names=("level",)))
        hardware.save_state(hardware.load_state())  # As at every boot.
        times_s, values = decode_readings(hardware.read_recent_readings(), 1)
        assert (times_s[0], values[0, 0]) == (1750000000, expected_level)


def test_incomplete_row_of_a_replaced_file_is_sent_again_after_a_restart(tmp_path):
    hardware = create_hardware(tmp_path)
    hardware.save_state(state := PersistentState(2**31 - 1, 7, {"gateway": 2}))
    text = "time,level\n" + "".join(f"{1750000000 + index},81\n" for index in range(200))
    assert write_and_read_rows(hardware, tmp_path, text[:23]) == {1750000000: 8}
    restarted = create_hardware(tmp_path)
    assert restarted.load_state() == state
    assert write_and_read_rows(restarted, tmp_path, text).get(1750000000) == 81


def test_edited_row_older_than_a_check_in_is_sent_again(tmp_path):
    hardware = create_hardware(tmp_path)
    text = "time,level\n" + "".join(f"{1750000000 + index},81\n" for index in range(200))
    assert 1750000000 not in write_and_read_rows(hardware, tmp_path, text)
    assert write_and_read_rows(hardware, tmp_path, text.replace(",81", ",7", 1)).get(1750000000) == 7
