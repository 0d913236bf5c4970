"""The schema of a scenario, which describes a simulated fleet. See docs/reference/scenarios.md."""

from enum import StrEnum
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta

from joulefed.protocol.fields import MAX_QUANTITY, Count, NonNegative, Positive, PositiveCount
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM
from joulefed.protocol.models import DEFAULT_MODEL_NAME, MAX_MODEL_COUNT, ModelName, Trial
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import (
    MAX_PARAMETER_COUNT,
    LinkRate,
    ModelSettings,
    PrecisionBits,
    RoundSettings,
    Settings,
)

MAX_SENSOR_COUNT = 16_000_000
MAX_LINK_COUNT = 16_000_000
MAX_GATEWAY_COUNT = 200_000
MAX_ROUND_COUNT = 1_000_000
MAX_EVENT_COUNT = 1000
MAX_PERIOD_S = 30 * 86400
MAX_REPORT_AGE_PERIODS = 200

Probability = Annotated[float, Meta(ge=0, le=1)]
Signed = Annotated[float, Meta(ge=-MAX_QUANTITY, le=MAX_QUANTITY)]
Interval = Annotated[float, Meta(ge=1, le=MAX_QUANTITY)]
CoreCount = Annotated[int, Meta(ge=1, le=100_000)]
Priority = Annotated[int, Meta(ge=-100, le=100)]
NumberT = TypeVar("NumberT", bound=float)
# Not `tuple[T, T]`: in a union with a constrained number, that crashes msgspec 0.23 in garbage collection.
Pair = Annotated[tuple[NumberT, ...], Meta(min_length=2, max_length=2)]
Range = float | tuple[float, ...]
NonNegativeRange = NonNegative | Pair[NonNegative]
PositiveRange = Positive | Pair[Positive]


def get_bounds(value: Range) -> tuple[float, float]:
    """Return the (low, high) of a number or a range."""
    return (value[0], value[1]) if isinstance(value, tuple) else (value, value)


class RangeTable(Settings, frozen=True):
    """A table whose tuple values are `[low, high]` ranges."""

    def __post_init__(self) -> None:
        for key, value in msgspec.structs.asdict(self).items():
            if isinstance(value, tuple) and value[0] > value[1]:
                raise ValueError(f"{key}=[{value[0]:g}, {value[1]:g}] has its low bound above its high bound")


class RoundTable(Settings, frozen=True):
    period_s: Annotated[float, Meta(gt=0, le=MAX_PERIOD_S)] = 900.0
    deadline_s: Positive = 600.0
    quorum: PositiveCount | None = None
    min_quorum: PositiveCount | None = None
    reserve_j: NonNegative = 2.0
    batch_interval_s: Annotated[float, Meta(ge=0.01, le=3600)] = 0.25
    precision_bits: PrecisionBits = RoundSettings(quorum=1).precision_bits
    min_cohort_size: PositiveCount = RoundSettings(quorum=1).min_cohort_size
    priority: Priority = 0


class AddedModel(Settings, frozen=True):
    """A dense model besides `default`. Its model id is its position among them, counted from 1."""

    name: ModelName
    quorum: PositiveCount
    min_quorum: PositiveCount | None = None
    priority: Priority = 0
    training_period_s: Annotated[float, Meta(ge=0.001, le=MAX_QUANTITY)] | None = None
    parameter_count: Annotated[int, Meta(ge=1, le=MAX_PARAMETER_COUNT)] = 65536
    job_cpu_scale: Annotated[float, Meta(ge=0.01, le=100)] = 1.0  # Multiplies `gateway.job_cpu_s`.
    farm_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0  # Below 1, it is a trial on those farms.
    label_fraction: Probability = 1.0  # Of the sensors: those with labels for it.

    @property
    def trial(self) -> Trial | None:
        return Trial(fraction=self.farm_fraction) if self.farm_fraction < 1 else None

    @property
    def round_values(self) -> dict[str, float | None]:
        """Its own round settings."""
        return {
            name: getattr(self, name) for name in ("quorum", "min_quorum", "priority", "training_period_s")
        }

    @property
    def specification(self) -> ModelSettings:
        block_size = ModelSettings().block_size
        return ModelSettings(parameter_count=self.parameter_count + -self.parameter_count % block_size)


class FleetTable(RangeTable, frozen=True):
    farm_count: PositiveCount = 300
    sensor_count: PositiveCount = 40_000
    farm_size_sigma: Annotated[float, Meta(ge=0, le=10)] = 0.7
    farm_sizes: Annotated[list[PositiveCount], Meta(min_length=1)] | None = None
    farm_radius_m: NonNegativeRange = 400.0
    gateways_per_farm: Annotated[int, Meta(ge=1, le=MAX_GATEWAYS_PER_FARM)] = 1
    wake_window_s: NonNegative = 30.0
    wake_exponent: Annotated[float, Meta(gt=0, le=100)] = 1.0
    absence_probability: Probability = 0.0


class GatewayTable(RangeTable, frozen=True):
    capacity: Count | Pair[Count] = 60
    core_count: CoreCount | Pair[CoreCount] = 4
    job_cpu_s: NonNegativeRange = 4.0
    backhaul_bps: PositiveRange = (1e6, 1e7)
    backhaul_rtt_s: NonNegativeRange = 0.1


class SensorTable(RangeTable, frozen=True):
    harvest_j: NonNegativeRange = (0.5, 4.0)
    harvest_profile: Literal["constant", "solar"] = "constant"
    start_day: Annotated[int, Meta(ge=1, le=366)] = 152
    storage_j: PositiveRange = 20.0
    initial_charge: Probability | Pair[Probability] = (0.2, 0.8)
    idle_j: NonNegativeRange = 0.3
    message_j: NonNegativeRange = 0.005
    train_j: NonNegativeRange = (1.0, 3.0)
    train_power_w: PositiveRange = (0.008, 0.016)
    cost_sigma: Annotated[float, Meta(ge=0, le=10)] = 0.1
    cost_scale: PositiveRange = 1.0
    report_age_s: NonNegativeRange = (0.0, 900.0)
    gauge_bias_j: Signed | Pair[Signed] = (-0.3, 0.3)
    gauge_noise_j: NonNegative = 0.0
    drain_probability: Probability = 0.0
    drain_j: NonNegativeRange = (1.0, 6.0)
    dropout_probability: Probability = 0.1
    raw_bytes: Count | Pair[Count] = 96_000
    reading_bytes: Count | Pair[Count] | None = None  # Default: `raw_bytes`.
    observation_interval_s: Interval | Pair[Interval] = 86400.0
    slice_bytes: PositiveCount = 4096
    cell_fraction: Probability = 0.0
    cell_capacity_j: PositiveRange = 30_000.0
    cell_service_days: PositiveRange = 1825.0
    cell_age_days: NonNegativeRange = 0.0
    cell_charge: Probability | Pair[Probability] = 1.0
    cell_gauge_step: Probability = 0.01


class LinkTable(Settings, frozen=True):
    max_bps: Positive = 4e6
    min_bps: Positive = 150e3
    full_rate_distance_m: Positive = 80.0
    tx_power_w: NonNegative = 0.66
    rx_power_w: NonNegative = 0.115
    loss_probability: Annotated[float, Meta(ge=0, lt=1)] = 0.01
    fading_sigma: Annotated[float, Meta(ge=0, le=3)] = 0.0

    def __post_init__(self) -> None:
        _check_at_most("link.min_bps", self.min_bps, "link.max_bps", self.max_bps)


class CoordinatorTable(Settings, frozen=True):
    """What the virtual-time runner assumes. A real cluster has its own latencies and links."""

    commit_s: NonNegative = 0.1  # From a request's arrival to its reply: the wait for a group commit.
    publish_s: NonNegative = 0.2  # From the quorum's last commit to the commit of the version.
    replica_count: PositiveCount = 3  # A majority receives each batch. Each sends a part of the versions.
    link_bps: LinkRate = RoundSettings(quorum=1).link_bps  # Of each replica, in each direction.


class EventKind(StrEnum):
    HARVEST_SCALE = "harvest_scale"
    LINK_SCALE = "link_scale"
    BACKHAUL_SCALE = "backhaul_scale"
    DRAIN = "drain"
    DROPOUT = "dropout"
    GATEWAY_CAPACITY = "gateway_capacity"
    GATEWAY_OUTAGE = "gateway_outage"
    COORDINATOR_OUTAGE = "coordinator_outage"


class Event(Settings, frozen=True):
    kind: EventKind
    value: NonNegative | None = None
    start_round: Count = 0
    offset_s: NonNegative = 0.0
    duration_s: Positive | None = None  # Default: until the end of the run.
    farm_fraction: Probability | None = None  # Default: every farm.
    gateway_index: Count | None = None  # Default: every gateway of an affected farm.

    def __post_init__(self) -> None:
        if self.kind is not EventKind.GATEWAY_OUTAGE and self.gateway_index is not None:
            raise ValueError(f"an event of kind '{self.kind}' takes no gateway_index")
        if self.kind is EventKind.DRAIN and self.duration_s is not None:
            raise ValueError(f"an event of kind '{self.kind}' takes no duration_s")
        if self.kind is EventKind.COORDINATOR_OUTAGE and self.farm_fraction is not None:
            raise ValueError(f"an event of kind '{self.kind}' takes no farm_fraction")
        is_outage = self.kind in (EventKind.GATEWAY_OUTAGE, EventKind.COORDINATOR_OUTAGE)
        if self.value is None:
            if not is_outage:
                raise ValueError(f"an event of kind '{self.kind}' requires a value")
        elif is_outage:
            raise ValueError(f"an event of kind '{self.kind}' takes no value")
        elif self.kind is EventKind.DROPOUT and self.value > 1:
            raise ValueError(f"value={self.value:g} of a '{self.kind}' event is not a probability")
        elif self.kind is EventKind.GATEWAY_CAPACITY and (self.value % 1 or self.value >= 2**31):
            raise ValueError(f"value={self.value:g} of a '{self.kind}' event is not a job count")


class Scenario(Settings, frozen=True):
    seed: Annotated[int, Meta(ge=0)] = 1
    round_count: Annotated[int, Meta(ge=1, le=MAX_ROUND_COUNT)] = 96
    round: RoundTable = RoundTable()
    fleet: FleetTable = FleetTable()
    gateway: GatewayTable = GatewayTable()
    sensor: SensorTable = SensorTable()
    link: LinkTable = msgspec.field(default_factory=LinkTable)
    model: ModelSettings = ModelSettings()
    added_model: Annotated[tuple[AddedModel, ...], Meta(max_length=MAX_MODEL_COUNT - 1)] = ()
    coordinator: CoordinatorTable = CoordinatorTable()
    event: Annotated[tuple[Event, ...], Meta(max_length=MAX_EVENT_COUNT)] = ()

    def __post_init__(self) -> None:
        sensor_count, slot_count = self.sensor_count, self.fleet.gateways_per_farm
        count_key = "sum(fleet.farm_sizes)" if self.fleet.farm_sizes else "fleet.sensor_count"
        _check_at_most(count_key, sensor_count, "the limit", MAX_SENSOR_COUNT)
        _check_at_most("fleet.farm_count", self.farm_count, count_key, sensor_count)
        for key, count, limit in (
            (count_key, sensor_count, MAX_LINK_COUNT),
            ("fleet.farm_count", self.farm_count, MAX_GATEWAY_COUNT),
        ):
            _check_at_most(f"{key} * fleet.gateways_per_farm", count * slot_count, "the limit", limit)
        _check_at_most("round.quorum", self.build_round_settings().quorum, count_key, sensor_count)
        for name, settings in zip(self.model_names[1:], self.list_model_settings()[1:], strict=True):
            _check_at_most(f"added_model {name!r}: quorum", settings.quorum, count_key, sensor_count)
            if self.model_names.count(name) > 1:
                raise ValueError(f"added_model.name={name!r} is the name of another model")
        _check_at_most("fleet.wake_window_s", self.fleet.wake_window_s, "round.period_s", self.round.period_s)
        _check_at_most(
            "sensor.report_age_s",
            get_bounds(self.sensor.report_age_s)[1],
            f"{MAX_REPORT_AGE_PERIODS} * round.period_s",
            MAX_REPORT_AGE_PERIODS * self.round.period_s,
        )
        for event in self.event:
            if event.gateway_index is not None:
                _check_at_most(
                    "event.gateway_index", event.gateway_index, "fleet.gateways_per_farm - 1", slot_count - 1
                )
        model_bytes = 4 * self.model.parameter_count
        if not self.block_bytes <= self.sensor.slice_bytes <= model_bytes:
            raise ValueError(
                f"sensor.slice_bytes={self.sensor.slice_bytes} is not between 4 * model.block_size="
                f"{self.block_bytes} and 4 * model.parameter_count={model_bytes}"
            )

    @property
    def sensor_count(self) -> int:
        return sum(self.fleet.farm_sizes) if self.fleet.farm_sizes else self.fleet.sensor_count

    @property
    def farm_count(self) -> int:
        return len(self.fleet.farm_sizes) if self.fleet.farm_sizes else self.fleet.farm_count

    @property
    def model_names(self) -> list[str]:
        """By model id."""
        return [DEFAULT_MODEL_NAME, *(model.name for model in self.added_model)]

    @property
    def block_bytes(self) -> int:
        return 4 * self.model.block_size

    @property
    def slice_block_count(self) -> int:
        return self.sensor.slice_bytes // self.block_bytes

    def build_round_settings(self, policy: PolicyName | None = None) -> RoundSettings:
        """Return the `[round]` table with its defaults resolved. `policy` defaults to the cluster's."""
        values = msgspec.structs.asdict(self.round)
        values["quorum"] = self.round.quorum or max(1, self.sensor_count // 4)
        values["link_bps"] = self.coordinator.link_bps
        if policy:
            values["policy"] = policy
        return RoundSettings(**values)

    def list_model_settings(self, policy: PolicyName | None = None) -> list[RoundSettings]:
        """Return the round settings of each model, by model id."""
        settings = self.build_round_settings(policy)
        added = (msgspec.structs.replace(settings, **model.round_values) for model in self.added_model)
        return [settings, *added]


def _check_at_most(key: str, value: float, limit_name: str, limit: float) -> None:
    if value > limit:
        raise ValueError(f"{key}={value:.12g} exceeds {limit_name}={limit:.12g}")
