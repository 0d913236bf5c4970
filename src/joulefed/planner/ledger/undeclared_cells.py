"""The jobs of a primary cell that only gateways of release 0.2.0 report.

Such a gateway states no battery. It reports a cell's reading less the share of its later days. While the
gauge does not move, that level rises linearly in time, and no job lowers it. So the jobs that a report has
settled stay charged while the reported levels lie on one rising line.

A working gauge leaves the line at the latest when its sensor skips a round, or its battery is full.
"""

import numpy as np

from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.sensor_energy import DAY_S

TIME_TOLERANCE_S = 60.0  # A measurement's time omits its report's time in transit.
# Reports off the line, as of a spike or a long delay, end it after this fraction of its duration, or a day.
OUTLIER_FRACTION = 0.25


class UndeclaredCellTable(Table):
    """One row per sensor: the first and the last report on its line."""

    start_s: Floats = add_column("f8", np.nan)
    start_j: Floats = add_column("f8", 0.0)
    end_s: Floats = add_column("f8", 0.0)
    end_j: Floats = add_column("f8", 0.0)
    job_j: Floats = add_column("f8", 0.0)  # Settled since `start_s`.
    # Any two reports lie on a line. So once a gauge has moved, only a job after a longer line is evidence.
    has_moved: Mask = add_column("?", False)

    def get_charges(self, sensors: Indexes) -> Floats:
        charges_j: Floats = self.job_j[sensors] * ~self.has_moved[sensors]
        return charges_j

    def discard_lines(self, sensors: Indexes) -> None:
        if len(sensors := sensors[~np.isnan(self.start_s[sensors])]):
            self.write_rows(sensors, start_s=np.nan, job_j=0.0)

    def record_levels(self, sensors: Indexes, level_j: Floats, measured_at_s: Floats, job_j: Floats) -> None:
        """Record new measurements. `job_j` is the estimated cost of the jobs that each settles."""
        start_s, start_j, end_s = self.start_s[sensors], self.start_j[sensors], self.end_s[sensors]
        duration_s = end_s - start_s  # NaN at the first report, which thus starts a line.
        slope_w = (level_j - start_j) / np.maximum(measured_at_s - start_s, 1e-3)
        error_j = np.abs(start_j + slope_w * duration_s - self.end_j[sensors])
        is_on_line = error_j < slope_w * TIME_TOLERANCE_S
        is_outlier = ~is_on_line & (measured_at_s - end_s < np.minimum(OUTLIER_FRACTION * duration_s, DAY_S))
        is_new_line = ~(is_on_line | is_outlier)
        is_stuck = is_on_line & (job_j > 0) & (duration_s > TIME_TOLERANCE_S)
        self.write_rows(
            sensors,
            start_s=np.where(is_new_line, measured_at_s, start_s),
            start_j=np.where(is_new_line, level_j, start_j),
            end_s=np.where(is_outlier, end_s, measured_at_s),
            end_j=np.where(is_outlier, self.end_j[sensors], level_j),
            job_j=np.where(is_new_line, 0.0, np.maximum(self.job_j[sensors] + job_j, 0.0)),
            has_moved=np.where(is_new_line, ~np.isnan(start_s), self.has_moved[sensors] & ~is_stuck),
        )
