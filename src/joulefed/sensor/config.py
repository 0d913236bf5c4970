"""Configuration of the reference sensor."""

from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from msgspec import Meta

from joulefed.csv_files.time_zones import parse_zone_option
from joulefed.protocol.fields import Count, Name, NonNegative, Positive
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM
from joulefed.protocol.sensor_energy import EnergyUnit
from joulefed.protocol.sensor_keys import SECRET_BYTES, Algorithm
from joulefed.protocol.settings import ModelSettings, Settings


class GatewayAddress(Settings, frozen=True):
    gateway_id: Name
    uri: str  # coap://host[:port] or coap+tcp://host[:port]
    goodput_bps: NonNegative = 1e6  # What `sensor run` declares; other hardware measures it.

    def __post_init__(self) -> None:
        parts = urlsplit(self.uri)
        is_origin = self.uri == f"{parts.scheme}://{parts.netloc}" and parts.hostname and parts.port != 0
        if parts.scheme not in ("coap", "coap+tcp") or not is_origin or parts.username is not None:
            raise ValueError(f"uri={self.uri!r} is not coap://host[:port] or coap+tcp://host[:port]")


class SensorConfig(Settings, frozen=True, kw_only=True):
    """What the protocol logic needs, on any hardware."""

    sensor_id: Name
    secret: Annotated[bytes, Meta(min_length=SECRET_BYTES)]  # Base64 in TOML. No gateway holds it.
    gateways: Annotated[tuple[GatewayAddress, ...], Meta(min_length=1, max_length=MAX_GATEWAYS_PER_FARM)]
    algorithm: Algorithm = Algorithm.CCM
    model: ModelSettings = ModelSettings()
    time_scale: Positive = 1.0
    incremental_uploads: bool | None = None  # Default: on, if the hardware is an IncrementalHardware.


class FileSensorConfig(SensorConfig, frozen=True, kw_only=True):
    """The TOML file of `sensor run`, whose readings come from a CSV file and whose gauge is constant."""

    readings_file: Path
    columns: tuple[str, ...] | None = None  # Mappings for `readings_file`, as in `--column`.
    time_zone: str | None = None  # Of `readings_file`, as in `--time-zone`.
    farm_id: Name | None = None  # Selects rows of `readings_file`. Releases before 0.4.0 refuse this key.
    state_file: Path
    # What `sensor import` issued, so that every later gateway gets the same. The sensor reads neither.
    plot_id: str | None = None
    blocks: bytes | None = None
    energy_j: NonNegative | None = None  # Default, if no gauge is set: `storage_j`.
    battery_percent: Annotated[float, Meta(ge=0, le=100)] | None = None
    voltage_mv: NonNegative | None = None
    wake_window_s: NonNegative = 30.0
    train_j: NonNegative = 2.0
    train_s: NonNegative = 1.0
    tx_power_w: NonNegative = 0.66
    rx_power_w: NonNegative = 0.115
    idle_power_w: NonNegative = 0.3 / 900
    message_j: NonNegative = 0.005
    storage_j: NonNegative = 20.0
    raw_bytes: Count = 96000  # A job uses the newest readings that fit.
    slice_bytes: Count = 4096

    def __post_init__(self) -> None:
        if [self.energy_j, self.battery_percent, self.voltage_mv].count(None) < 2:
            raise ValueError("set only one of energy_j, battery_percent and voltage_mv")
        if self.time_zone is not None:
            parse_zone_option(self.time_zone)

    def get_energy_level(self) -> tuple[float, EnergyUnit]:
        if self.battery_percent is not None:
            return self.battery_percent, EnergyUnit.BATTERY_PERCENT
        if self.voltage_mv is not None:
            return self.voltage_mv, EnergyUnit.CAPACITOR_MILLIVOLTS
        return self.storage_j if self.energy_j is None else self.energy_j, EnergyUnit.JOULES
