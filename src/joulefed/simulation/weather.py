"""One typical year of hourly weather: NREL's TMY3 station 723170 (Greensboro, North Carolina)."""

from functools import cache
from importlib.resources import files
from typing import NamedTuple

import numpy as np

from joulefed.learning.blocks import Floats


class Weather(NamedTuple):
    """Read-only arrays of shape (8760,). Index 0 is January 1 from 00:00 to 01:00."""

    ghi_w_m2: Floats
    temperature_c: Floats
    humidity_percent: Floats


@cache
def load_weather() -> Weather:
    with (files("joulefed.simulation") / "data" / "tmy3_723170.csv").open() as file:
        columns = np.ascontiguousarray(np.loadtxt(file, delimiter=",", unpack=True))
    columns.setflags(write=False)
    return Weather(*columns)
