from types import SimpleNamespace

import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.isolation.loading import load_trainer
from joulefed.learning.plausibility import get_channel_ranges, screen_readings
from joulefed.learning.series import Readings
from joulefed.protocol.settings import ModelSettings
from joulefed.simulation.weather import load_weather

TRAINER = load_trainer(ModelSettings())


def load_readings(hour_count):
    weather = load_weather()
    values = np.stack((weather.temperature_c, weather.humidity_percent), axis=1, dtype=np.float32)
    return Readings(3600 * np.arange(hour_count), values[:hour_count])


def test_a_year_of_real_weather_has_no_fault():
    readings = load_readings(8760)  # It has 41 consecutive hours at 100% humidity.
    np.testing.assert_equal(screen_readings(TRAINER, readings), (readings, None, True))


@pytest.mark.parametrize(
    ("rows", "channel", "value", "fault", "is_usable"),
    [
        (slice(-1, None), 0, -999, "temperature_c=-999 is outside the plausible range -50 to 60", False),
        (slice(-12, -1), 1, 0, "humidity_percent=0 is outside the plausible range 2 to 105", False),
        (slice(-3, -2), 1, 0, "humidity_percent=0 is outside the plausible range 2 to 105", True),
        (slice(-25, None), 1, 40.5, "humidity_percent is stuck at 40.5", False),
        (slice(0, 30), 0, 21.5, None, True),
    ],
)
def test_faulty_values_are_masked_and_recent_ones_reported(rows, channel, value, fault, is_usable):
    readings, expected = load_readings(72), load_readings(72)
    readings.values[rows, channel], expected.values[rows, channel] = value, np.nan
    np.testing.assert_equal(screen_readings(TRAINER, readings), (expected, fault, is_usable))


def test_channel_at_its_limit_or_without_a_range_is_never_stuck():
    trainer = SimpleNamespace(channel_names=("rain", "row"), history_s=60, channel_ranges={"rain": (0, 200)})
    readings = Readings(3600 * np.arange(99), np.full((99, 2), (0, 7), np.float32))
    assert screen_readings(trainer, readings).fault is None


@pytest.mark.parametrize("ranges", [{"wind": (0, 1)}, {"rain": (1, 0)}, {"rain": 5}, [(0, 1)]])
def test_invalid_declaration_is_refused(ranges):
    with pytest.raises(InputError, match="channel_ranges="):
        get_channel_ranges(SimpleNamespace(channel_names=("rain",), channel_ranges=ranges))


@pytest.mark.parametrize("humidity_percent", [95, 100])
def test_gap_between_the_windows_of_a_job_does_not_make_a_channel_stuck(humidity_percent):
    readings = load_readings(48)
    readings.times_s[24:] += 20 * 86400
    readings.values[16:32, 1] = humidity_percent  # The dew of two nights.
    np.testing.assert_equal(screen_readings(TRAINER, readings), (readings, None, True))


def test_channel_with_one_reading_in_two_days_can_be_stuck():
    readings = Readings(2 * 86400 * np.arange(12), load_readings(12).values)
    readings.values[:, 1] = 40
    assert screen_readings(TRAINER, readings).fault == "humidity_percent is stuck at 40"
