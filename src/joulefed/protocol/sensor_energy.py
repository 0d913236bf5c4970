"""Conversion of a sensor's gauge reading to the joules that it may spend."""

from enum import IntEnum

from joulefed.protocol.fields import MAX_QUANTITY, NonNegative, Positive
from joulefed.protocol.settings import Settings

DAY_S = 86400.0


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

    def __post_init__(self) -> None:
        if self.service_life_days is not None and None in (self.battery_capacity_j, self.installed_unix_s):
            raise ValueError(
                f"service_life_days={self.service_life_days:g} requires "
                "battery_capacity_j and installed_unix_s"
            )

    def compute_available_energy(self, level: float, unit: EnergyUnit, measured_unix_s: float) -> float:
        """Return the joules that a gauge reading of `level` in `unit` leaves for jobs and the reserve.

        Raises ValueError if `unit` needs a field that is not set, or if a percentage exceeds 100.
        """
        available_j = self._convert_level(level, unit) - self._compute_withheld_energy(measured_unix_s)
        return min(max(available_j, 0.0), MAX_QUANTITY)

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

    def _compute_withheld_energy(self, now_unix_s: float) -> float:
        """Return the share of a non-rechargeable cell that belongs to its service life after the next day."""
        if self.service_life_days is None or self.battery_capacity_j is None or self.installed_unix_s is None:
            return 0.0
        released_days = max(now_unix_s - self.installed_unix_s, 0.0) / DAY_S + 1
        return self.battery_capacity_j * max(1 - released_days / self.service_life_days, 0.0)
