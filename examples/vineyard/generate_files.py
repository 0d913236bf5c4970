"""Write the tutorial's CSV files into the directory that the argument names.

The readings are a summer of real weather (NREL's TMY3 station 723170), varied per plot and dated so that
they end now. The scouting results are synthetic: draws from the Broome botrytis index plus a plot effect.
"""

import csv
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from joulefed.learning.disease import compute_sigmoid
from joulefed.learning.series import Readings
from joulefed.learning.wetness import compute_wetness
from joulefed.simulation.dataset import compute_broome_index
from joulefed.simulation.weather import load_weather

FIRST_HOUR = 24 * 170
DAY_COUNT = 64
TRAINING_DAY_COUNT = 32
SENSOR_HEADER = ("sensor_id", "farm_id", "plot_id", "variety", "energy_j", "train_s", "wake_window_s")
SENSORS = [
    ("s1", "hillside", "creek", "Riesling", 15, 1, 1),
    ("s2", "hillside", "terrace", "Riesling", 12, 120, 1),  # Too slow to train locally.
    ("s3", "hillside", "ridge", "Merlot", 18, 1, 1),
    ("s4", "hillside", "meadow", "Merlot", 1.5, 1, 1),  # Below the energy reserve.
    ("s5", "hillside", "nursery", "Riesling", 16, 1, 1),
]
UNSCOUTED_PLOT = "nursery"
FROST_THRESHOLD_C = 19.0  # A summer has no frost, so its cool nights stand for it.
# Offsets of the temperature in °C, of the relative humidity, and of the disease logit.
PLOT_OFFSETS = {
    "creek": (-1, 8, 1.5),
    "terrace": (0, 3, 1),
    "ridge": (1, -3, -1.5),
    "meadow": (0, 2, -1),
    "nursery": (0, 5, 1),
}


def generate_tables(end_s, seed=1):
    """Return the rows of each file, the header first."""
    random, weather = np.random.default_rng(seed), load_weather()
    hours = np.arange(24 * DAY_COUNT - 6)  # The weather ends at 18:00, and so does each scouting day.
    times_s = end_s - 3600 * hours[::-1]
    times = [datetime.fromtimestamp(time_s, UTC).isoformat() for time_s in times_s.tolist()]
    evenings = hours[41:-24:24]
    channels = np.column_stack((weather.temperature_c, weather.humidity_percent))[FIRST_HOUR + hours]
    tables = {
        "sensors.csv": [SENSOR_HEADER, *SENSORS],
        "readings.csv": [("sensor_id", "time", "temperature_c", "humidity_percent")],
    }
    for sensor_id, _, plot_id, *_ in SENSORS:
        *offsets, effect = PLOT_OFFSETS[plot_id]
        values = (channels + random.normal(offsets, (0.3, 1.5), channels.shape)).clip(max=100).round(1)
        tables["readings.csv"] += [(sensor_id, times[hour], *values[hour].tolist()) for hour in hours]
        if plot_id == UNSCOUTED_PLOT:
            continue
        wetness = compute_wetness(Readings(times_s, values), times_s[evenings])
        risks = compute_sigmoid(compute_broome_index(wetness.wet_hours, wetness.temperature_c) + effect)
        for day, hour in enumerate(evenings):
            prefix = "" if day < TRAINING_DAY_COUNT else "held_out_"
            minimum_c = float(values[hour : hour + 14, 0].min())
            labels = {
                "observations": int(random.random() < risks[day]),
                "minimums": minimum_c,
                "frost": int(minimum_c < FROST_THRESHOLD_C),
            }
            for name, value in labels.items():
                rows = tables.setdefault(f"{prefix}{name}.csv", [("plot_id", "time", "value")])
                rows.append((plot_id, times[hour], value))
    return tables


def write_files(directory):
    directory.mkdir(parents=True, exist_ok=True)
    for name, rows in generate_tables(int(time.time()) // 60 * 60).items():
        with (directory / name).open("w", newline="") as file:
            csv.writer(file).writerows(rows)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} DIRECTORY")
    write_files(Path(sys.argv[1]))
