"""Wall time and peak memory of `joulefed plan`, start-up included, on generated spreadsheets."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

SENSORS_PER_FARM = 133
OUTPUT_OPTIONS = {"json": ["--json"], "csv": ["--csv"], "table": []}


def write_sensor_file(path: Path, row_count: int) -> None:
    """Write uneven farms with semicolons and decimal commas."""
    random = np.random.default_rng(row_count)
    weights = random.lognormal(0, 0.7, max(row_count // SENSORS_PER_FARM, 1))
    farms = random.choice(len(weights), row_count, p=weights / weights.sum())
    values = random.uniform((0, 1, 10), (20, 3, 400), (row_count, 3))
    with path.open("w") as file:
        file.write("DevEUI;Farm ID;Energy (J);Train (J);Distance (m)\n")
        for index, (farm, (energy_j, train_j, distance_m)) in enumerate(zip(farms, values, strict=True)):
            row = f"70B3D5{index:010X};farm-{farm};{energy_j:.3f};{train_j:.3f};{distance_m:.0f}\n"
            file.write(row.replace(".", ","))


def measure_command(arguments: list[str]) -> dict[str, float]:
    start_s = time.perf_counter()
    with subprocess.Popen(
        [sys.executable, "-m", "joulefed", *arguments], stdout=subprocess.DEVNULL
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise SystemExit(f"joulefed {arguments} ended with status={status}")
    return {
        "wall_s": round(time.perf_counter() - start_s, 2),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 2),
        "peak_rss_mib": usage.ru_maxrss // 1024,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[40_000, 400_000])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "sensors.csv"
        for row_count in options.rows:
            write_sensor_file(path, row_count)
            for output, flags in OUTPUT_OPTIONS.items():
                runs = [measure_command(["plan", str(path), *flags]) for _ in range(options.repeats)]
                print(json.dumps({"row_count": row_count, "output": output, "runs": runs}), flush=True)


if __name__ == "__main__":
    main()
