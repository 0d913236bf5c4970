"""Conversion of a sensor's gauge reading to joules."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from joulefed.protocol.fields import MAX_QUANTITY, NonNegative, Positive
from joulefed.protocol.messages import Battery
from joulefed.protocol.settings import Settings

DAY_S = 86400.0
# The energy in a gateway's check-in for an MQTT sensor. A job costs that sensor nothing, so this is a
# constant above any reserve. Such a check-in has `boot_count` 0, and the round id as its `sequence`.
MQTT_BUDGET_J = 1e6
MQTT_GOODPUT_BPS = 1e9


class EnergyUnit(IntEnum):
    JOULES = 0
    BATTERY_PERCENT = 1
    CAPACITOR_MILLIVOLTS = 2


class EnergyStorage(Settings, frozen=True, kw_only=True):
    """A sensor's battery or capacitor. A rechargeable sensor that reports joules needs no field."""

    battery_capacity_j: Positive | None = None
    capacitance_f: Positive | None = None
    cutoff_mv: NonNegative = 0.0  # The capacitor voltage at which the sensor browns out.
    service_life_days: Positive | None = None  # Only for a non-rechargeable cell.
    installed_unix_s: NonNegative | None = None  # Start of the service life.
    gauge_step_percent: Annotated[float, Meta(ge=0, le=100)] | None = None  # Default: 1 if it shows percent.

    def __post_init__(self) -> None:
        if self.service_life_days is not None and None in (self.battery_capacity_j, self.installed_unix_s):
            raise ValueError(
                f"service_life_days={self.service_life_days:g} requires "
                "battery_capacity_j and installed_unix_s"
            )

    def compute_charge(self, level: float, unit: EnergyUnit) -> float:
        """Return the joules that a gauge reading of `level` in `unit` stands for.

        Raises ValueError if `unit` needs a field that is not set, or if a percentage exceeds 100.
        """
        return min(max(self._convert_level(level, unit), 0.0), MAX_QUANTITY)

    def describe_battery(self, unit: EnergyUnit) -> Battery:
        """Return the declaration that goes with a gauge reading in `unit`."""
        capacity_j, step_percent = self.battery_capacity_j or 0.0, self.gauge_step_percent
        end_unix_s = life_s = 0.0
        if step_percent is None:
            step_percent = 1.0 if unit is EnergyUnit.BATTERY_PERCENT else 0.0
        if self.service_life_days is not None and self.installed_unix_s is not None:
            life_s = min(self.service_life_days * DAY_S, MAX_QUANTITY)
            end_unix_s = min(self.installed_unix_s + life_s, MAX_QUANTITY)
        return Battery(capacity_j, capacity_j * step_percent / 100, end_unix_s, life_s)

    def _convert_level(self, level: float, unit: EnergyUnit) -> float:
        if unit is EnergyUnit.JOULES:
            return level
        if unit is EnergyUnit.BATTERY_PERCENT:
            if level > 100:
                raise ValueError(f"battery_percent={level:g} exceeds 100")
            if self.battery_capacity_j is None:
                raise ValueError(f"battery_percent={level:g} requires the sensor's battery_capacity_j")
            return self.battery_capacity_j * level / 100
        if self.capacitance_f is None:
            raise ValueError(f"voltage_mv={level:g} requires the sensor's capacitance_f")
        return self.capacitance_f / 2 * (level**2 - self.cutoff_mv**2) * 1e-6
