"""Per-sensor options in the compact form from which forecasts build their pools."""

from typing import ClassVar

import numpy as np

from joulefed.planner.forecast.drains import DrainModel
from joulefed.planner.greedy import Pool
from joulefed.planner.options import Options
from joulefed.planner.round_state import RoundState
from joulefed.planner.table import Table
from joulefed.planner.types import Floats, Indexes


class OptionTable(Table):
    """One row per sensor, with the columns of a `Pool`."""

    COLUMNS: ClassVar = {
        "gateway": ("i8", 0),
        "offload_airtime_s": ("f8", np.inf),
        "local_airtime_s": ("f8", np.inf),
        "offload_release_at_s": ("f8", -np.inf),
        "local_release_at_s": ("f8", -np.inf),
    }
    gateway: Indexes
    offload_airtime_s: Floats
    local_airtime_s: Floats
    offload_release_at_s: Floats
    local_release_at_s: Floats

    def store_options(self, options: Options) -> None:
        gateways, airtime_s, _ = options.get_home_offloads()
        self.gateway[options.sensors] = np.maximum(gateways, 0)
        self.offload_airtime_s[options.sensors] = airtime_s
        self.local_airtime_s[options.sensors] = options.local_airtime_s

    def store_release_times(self, options: Options, drains: DrainModel, now_s: float) -> None:
        exposure_s, offload_j = now_s - options.measured_at_s, options.get_home_offloads()[2]
        self.offload_release_at_s[options.sensors] = drains.estimate_release_times(
            options.budget_j - offload_j, exposure_s
        )
        self.local_release_at_s[options.sensors] = drains.estimate_release_times(
            options.budget_j - options.local_j, exposure_s + options.train_s
        )

    def copy_rows(self, source: "OptionTable", sensors: Indexes) -> None:
        self.ensure_rows(source.row_count)
        for name in OptionTable.COLUMNS:
            getattr(self, name)[sensors] = getattr(source, name)[sensors]

    def build_pool(self, state: RoundState, sensors: Indexes, ready_at_s: Floats, scales: Floats) -> Pool:
        return Pool(
            gateways=self.gateway[sensors],
            offload_airtime_s=self.offload_airtime_s[sensors],
            local_airtime_s=self.local_airtime_s[sensors],
            train_s=state.fleet.sensors.train_s[sensors],
            offload_release_at_s=self.offload_release_at_s[sensors],
            local_release_at_s=self.local_release_at_s[sensors],
            ready_at_s=ready_at_s,
            priority_scales=scales,
        )


def read_ledger_options(state: RoundState, sensors: Indexes, at_s: float) -> OptionTable:
    """Return the options that the recorded reports of `sensors` allow in a round that opens at `at_s`."""
    balances = state.ledger.get_balances(sensors, at_s)
    table = OptionTable(state.sensors.row_count)
    table.store_options(state.build_opening_options(balances))
    return table
