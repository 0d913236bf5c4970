"""Which plot each stored reading describes. Readings are stored by sensor id, and an id can be reused."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.csv_files.ids import normalize_id
from joulefed.gateway.store.farm_store import Retirement, SensorRecord
from joulefed.learning.series import MAX_TIME_S, Readings


class Placement(NamedTuple):
    """The readings of `sensor.sensor_id` with `after_s` < time <= `until_s` describe `sensor.plot_id`."""

    sensor: SensorRecord
    after_s: int = -1
    until_s: int = MAX_TIME_S

    def select_rows(self, readings: Readings) -> Readings:
        return readings.select_range(self.after_s, self.until_s)


def find_current_placement(
    sensor: SensorRecord, retirements: Mapping[str, Sequence[Retirement]]
) -> Placement:
    """Return the period since the id of `sensor` was last retired from another plot."""
    times_s = [
        item.time_s
        for item in retirements.get(sensor.sensor_id, ())
        if normalize_id(item.plot_id) != normalize_id(sensor.plot_id)
    ]
    return Placement(sensor, max(times_s, default=-1))


def list_placements(
    sensors: Sequence[SensorRecord], retirements: Mapping[str, Sequence[Retirement]]
) -> list[Placement]:
    """Return the placements of `sensors`, and then the ended ones on their plots.

    An ended placement has the slice of an enrolled sensor of its plot, since the gateway fetches no other.
    """
    current = {sensor.sensor_id: find_current_placement(sensor, retirements) for sensor in sensors}
    plot_sensors = {normalize_id(sensor.plot_id): sensor for sensor in sensors}
    ended = []
    for sensor_id, items in retirements.items():
        bounds_s = [-1, *(item.time_s for item in items)]
        if sensor_id not in current:
            bounds_s[-1] = MAX_TIME_S  # The clock may have been wrong, and no later device has the id.
        end_s = current[sensor_id].after_s if sensor_id in current else MAX_TIME_S
        for item, after_s, until_s in zip(items, bounds_s, bounds_s[1:], strict=False):
            if until_s <= end_s and (sensor := plot_sensors.get(normalize_id(item.plot_id))):
                ended.append(Placement(replace(sensor, sensor_id=sensor_id), after_s, until_s))
    return [*current.values(), *ended]
