"""TOML configuration of a gateway."""

import math
import re
from pathlib import Path
from typing import Annotated, ClassVar, Literal, NamedTuple

import numpy as np
from msgspec import Meta, field

from joulefed.config import ClientConfig
from joulefed.learning.blocks import BLOCK_DTYPE
from joulefed.learning.labels import DEFAULT_LABEL_EPSILON, LabelEpsilon
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO, SignalRatio
from joulefed.protocol.fields import Count, Name, NonNegative, Positive, PositiveCount
from joulefed.protocol.membership import MAX_PORT, format_url
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM, CatalogEntry, GatewayProfile
from joulefed.protocol.models import DEFAULT_LABEL_KIND, DEFAULT_MODEL_ID, DEFAULT_MODEL_NAME, LabelKind
from joulefed.protocol.settings import ModelSettings, Settings

MAX_CORE_COUNT = 1024
MODEL_DIRECTORY_NAME = "models"  # In `data_directory`, with one directory per added model.
MAX_READINGS_BYTES = 2**24
DEFAULT_TOPICS = ("application/+/device/+/event/up", "v3/+/devices/+/up")  # ChirpStack, The Things Stack.
Port = Annotated[int, Meta(ge=0, le=MAX_PORT)]  # 0 selects a free port.
Transport = Literal["udp", "tcp"]
TopicFilter = Annotated[str, Meta(min_length=1, max_length=1024)]
TopicPrefix = Annotated[str, Meta(pattern=r"^[\w-]+(?:/[\w-]+)*\Z", max_length=128)]
Credential = Annotated[str, Meta(max_length=16383)]  # MQTT's limit is 65,535 bytes of UTF-8.

_HOST = re.compile(r"[\w-]{1,63}(?:\.[\w-]{1,63})*\.?|(?:[0-9a-f]*:){2,7}[0-9a-f]*", re.ASCII | re.IGNORECASE)
_TOPIC_FILTER = re.compile(r"(?:(?:\+|[^+#/]*)/)*(?:[+#]|[^+#/]*)")


class BrokerSettings(Settings, frozen=True, kw_only=True):
    table_name: ClassVar[str]

    host: str = "127.0.0.1"
    port: Annotated[int, Meta(ge=1, le=MAX_PORT)] | None = None
    username: Credential | None = None
    password: Credential | None = None
    authority: Path | None = None  # The PEM file that verifies the broker. Setting it turns TLS on.

    def __post_init__(self) -> None:
        table = self.table_name
        if not _HOST.fullmatch(self.host):
            raise ValueError(
                f"{table}.host={self.host!r} is not a host name or IP address without scheme and port"
            )
        if self.password is not None and self.username is None:
            raise ValueError(f"{table}.password requires {table}.username, or MQTT 3.1.1 cannot send it")

    @property
    def effective_port(self) -> int:
        return self.port or (8883 if self.authority else 1883)


class MqttSettings(BrokerSettings, frozen=True, kw_only=True):
    """The farm's broker, to which a LoRaWAN network server publishes decoded uplinks."""

    table_name: ClassVar[str] = "mqtt"

    topics: Annotated[tuple[TopicFilter, ...], Meta(min_length=1)] = DEFAULT_TOPICS
    fields: tuple[str, ...] = ()  # CHANNEL=FIELD[:UNIT]
    # What replaces `fields`, by device type, device name or DevEUI.
    device_types: dict[str, tuple[str, ...]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        super().__post_init__()
        for topic in self.topics:
            if not topic.isprintable():
                raise ValueError(f"mqtt.topics has {topic!r}, which is not printable")
            if not _TOPIC_FILTER.fullmatch(topic):
                raise ValueError(f"mqtt.topics has {topic!r}: + must fill a level, and # the last level")


class ForecastMqttSettings(BrokerSettings, frozen=True, kw_only=True):
    """The broker to which the gateway publishes each plot's risk."""

    table_name: ClassVar[str] = "forecast_mqtt"

    topic_prefix: TopicPrefix = "joulefed"
    discovery_prefix: TopicPrefix = "homeassistant"


class ModelConfig(NamedTuple):
    """One model on one gateway."""

    model_id: int
    name: str
    label_kind: str
    settings: ModelSettings
    directory: Path  # Of its versions.
    farm_id: str
    adds_noise: bool

    @property
    def is_default(self) -> bool:
        return self.model_id == DEFAULT_MODEL_ID

    def encode_all_blocks(self) -> bytes:
        """Return every sensor's slice of an added model, which is trained whole."""
        return np.arange(self.settings.layout.block_count, dtype=BLOCK_DTYPE).tobytes()


class GatewayConfig(ClientConfig, frozen=True, kw_only=True):
    """`farm_id` and `gateway_id` are those of the certificate, and `model` is the cluster's `default`."""

    # Release 0.4.0 refuses a bundle that has these keys.
    omitted_defaults: ClassVar = (
        "update_signal_ratio",
        "update_epsilon",
        "update_delta",
        "update_batch_count",
        "farm_gateway_count",
        "forecast_metrics",
        "forecast_fine_tuning",
    )

    farm_id: Name
    gateway_id: Name
    data_directory: Path
    model: ModelSettings = ModelSettings()
    # The farm allows a trainer of an added model by putting its module there.
    trainer_directory: Path | None = None
    # A file with the digest of each delivered trainer that the farm allows. Off by default, because each new
    # model then waits for the farm. Set it if it does not trust the signer (journal/trainer-delivery.md).
    approved_trainers: Path | None = None
    # Of all delivered trainers together. Default: half of the machine's or the control group's memory.
    trainer_memory_bytes: Annotated[int, Meta(ge=2**26)] | None = None
    label_epsilon: LabelEpsilon = DEFAULT_LABEL_EPSILON  # Of later observations (docs/reference/privacy.md).
    label_epsilons: dict[LabelKind, LabelEpsilon] | None = None  # Of further kinds of label.
    update_signal_ratio: SignalRatio = DEFAULT_SIGNAL_RATIO  # Of a custom model's batches, to their noise.
    # A formal bound on all that custom models' batches reveal. Off by default, because training ends when it
    # is spent. Set it where a contract or a law asks for differential privacy (journal/update-noise.md).
    update_epsilon: Annotated[float, Meta(ge=0.01)] = math.inf
    update_delta: Annotated[float, Meta(ge=1e-12, le=0.01)] = 1e-6
    update_batch_count: PositiveCount = 32  # The batches of this gateway that divide its part equally.
    farm_gateway_count: Annotated[int, Meta(ge=1, le=MAX_GATEWAYS_PER_FARM)] = 1  # They divide the budget.
    listen_host: str = "127.0.0.1"  # The address of the interface that faces the sensors.
    listen_port: Port = 5683
    transports: Annotated[tuple[Transport, ...], Meta(min_length=1)] = ("udp", "tcp")
    # Serves the same resources without OSCORE, on 127.0.0.1 only. Off by default, because any local user
    # can then act as any sensor. Set it to try a CoAP client that lacks OSCORE (journal/sensor-transport.md).
    unprotected_port: Port | None = None
    # Serves each plot's risk over HTTP. Off by default, because it has no authentication.
    # Set it on the gateway that the grower reads (journal/grower-workflow.md).
    forecast_port: Port | None = None
    forecast_host: str = "127.0.0.1"
    # Puts each plot's risk into /metrics. Off by default, because metrics may leave the farm.
    # Set it if the farm runs its own Prometheus (journal/several-models-on-a-gateway.md).
    forecast_metrics: bool = False
    forecast_fine_tuning: bool = True  # Of a custom model, on the farm's true labels.
    # Serves /metrics alone. Off by default, because `forecast_port` serves it too. Set it for a Prometheus
    # outside the farm, which must not read the forecast (journal/model-quality.md).
    metrics_port: Port | None = None
    metrics_host: str = "127.0.0.1"
    capacity: Count = 60
    core_count: Annotated[int, Meta(ge=1, le=MAX_CORE_COUNT)] = 4
    job_cpu_s: NonNegative = 4.0
    max_readings_bytes: Annotated[int, Meta(ge=1, le=MAX_READINGS_BYTES)] = 2**20
    readings_quota_bytes: Annotated[int, Meta(ge=MAX_READINGS_BYTES)] = 2**30
    time_scale: Positive = 1.0
    # Receives the readings of sensors without joulefed firmware. Off by default, because it needs a broker.
    # Set it if the farm has a LoRaWAN network server (journal/mqtt-sensors.md).
    mqtt: MqttSettings | None = None
    # Publishes each plot's risk. Off by default, because any subscriber of the broker can then read it.
    # Set it if the farm runs Home Assistant (journal/several-models-on-a-gateway.md).
    forecast_mqtt: ForecastMqttSettings | None = None

    def __post_init__(self) -> None:
        if DEFAULT_LABEL_KIND in (self.label_epsilons or {}):
            raise ValueError(f"label_epsilons has the kind {DEFAULT_LABEL_KIND!r}: set label_epsilon instead")

    def get_label_epsilon(self, kind: str) -> float:
        """An unlisted kind follows a `label_epsilon` below the default, but not an opt-out."""
        if kind == DEFAULT_LABEL_KIND:
            return self.label_epsilon
        return (self.label_epsilons or {}).get(kind, min(self.label_epsilon, DEFAULT_LABEL_EPSILON))

    def get_trainer_directory(self) -> Path:
        return self.trainer_directory or self.data_directory / "trainers"

    def describe_model(self, entry: CatalogEntry) -> ModelConfig:
        if entry.model_id == DEFAULT_MODEL_ID:
            return self.default_model
        settings = ModelSettings(
            trainer=entry.trainer,
            parameter_count=entry.layout.block_count * entry.layout.block_size,
            block_size=entry.layout.block_size,
        )
        directory = self.data_directory / MODEL_DIRECTORY_NAME / entry.name
        adds_noise = self._needs_noise(settings)
        return ModelConfig(
            entry.model_id, entry.name, entry.label_kind, settings, directory, self.farm_id, adds_noise
        )

    def _needs_noise(self, settings: ModelSettings) -> bool:
        """The built-in model gets only a day's wet hours and mean temperature, so it needs no noise."""
        has_limit = math.isfinite(self.update_signal_ratio) or math.isfinite(self.update_epsilon)
        return has_limit and settings.trainer != ModelSettings().trainer

    @property
    def default_model(self) -> ModelConfig:
        return ModelConfig(
            DEFAULT_MODEL_ID,
            DEFAULT_MODEL_NAME,
            DEFAULT_LABEL_KIND,
            self.model,
            self.data_directory,
            self.farm_id,
            self.adds_noise,
        )

    @property
    def adds_noise(self) -> bool:
        """Whether the default model's batches get noise."""
        return self._needs_noise(self.model)

    @property
    def profile(self) -> GatewayProfile:
        return GatewayProfile(self.capacity, self.core_count, self.job_cpu_s, self.max_readings_bytes)


def format_coap_uri(transport: Transport, host: str, port: int) -> str:
    return format_url("coap+tcp" if transport == "tcp" else "coap", host, port)
