"""The record of one run, which is the checker's only input.

Times are real seconds on the machine's monotonic clock, which no injected clock skew affects.
"""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from joulefed.protocol.messages import CheckIn, Decision, Reply, Request, SensorProfile
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.sensor_messages import JobStatus
from joulefed.protocol.settings import ModelLayout, RoundSettings

SLICE_DECAY = 0.05
LABEL_SCALE = 0.15  # A label then moves its value by more than two levels of a 4-bit batch.
ANY_REPLICA = (
    "the cluster"  # As `Exchange.replica`: the exchange covers all attempts of the product's client.
)


class Exchange(msgspec.Struct, array_like=True, gc=False):
    """One attempt of one request. `reply` is None if the outcome is unknown."""

    farm_id: str
    gateway_id: str
    replica: str
    request: Request
    sent_at_s: float
    reply: Reply | None = None
    received_at_s: float = float("inf")


class ModelPart(msgspec.Struct):
    """One model's part in a round. `phase` is None if it had none."""

    model_id: int
    phase: RoundPhase | None
    version: int
    quorum: int
    update_count: int
    source_version: int | None = None
    abandon_reason: str | None = None


class RoundOutcome(msgspec.Struct):
    """A round as the operator's API lists it."""

    round_id: int
    phase: RoundPhase
    version: int
    quorum: int
    update_count: int
    source_version: int | None = None  # Set if the round is a rollback.
    farm_count: int = 0
    assigned_count: int = 0
    kind: RoundKind = RoundKind.TRAINING
    models: list[ModelPart] = []  # Empty until a model is added.
    abandon_reason: str | None = None


class AddedModel(msgspec.Struct):
    name: str
    layout: ModelLayout
    quorum: int
    versions: dict[int, bytes] = {}  # Like `History.models`.
    delivered_update: float | None = None  # What the trainer in its package adds to every parameter.


class ModelLimit(msgspec.Struct):
    """In each round after `round_id`, and until `end_s`, only `farm_ids` get jobs of the model."""

    model_id: int
    farm_ids: list[str]  # Empty for a retired model.
    round_id: int  # Which the operator's call returned.
    end_s: float = float("inf")


class Exclusion(msgspec.Struct):
    """An interval in which a farm, or with `farm_id` None every farm, cannot be counted on for updates."""

    farm_id: str | None
    start_s: float
    end_s: float = float("inf")


class Quarantine(msgspec.Struct):
    """From the return of the operator's call, in or after round `round_id`, to the request for release."""

    farm_id: str
    round_id: int
    start_s: float
    end_s: float = float("inf")


class MemberList(msgspec.Struct):
    """The members after a change, from the operator's request until a client saw it complete."""

    names: list[str]
    requested_at_s: float = 0.0
    completed_at_s: float = float("inf")
    payload_round_id: int = 0  # By then, the batches of earlier rounds may have expired for lack of space.
    partition_names: list[list[str]] = []  # With groups, by partition, in place of `names`.


class Split(msgspec.Struct):
    """A growth of the partition count, from the operator's request until its reply."""

    partition_count: int
    requested_at_s: float
    completed_at_s: float = float("inf")


class Outage(msgspec.Struct):
    """From a fault that may take the majority of a group, until all replicas are ready again."""

    start_s: float
    end_s: float = float("inf")
    farm_ids: list[str] | None = None  # Those of the group. None stands for every group.


class DiskScan(msgspec.Struct):
    """The batch markers in the blob files of ready replicas. A corrupt replica has None."""

    start_s: float
    end_s: float
    markers: list[list[set[bytes] | None]]  # By partition, for each of its replicas.
    payload_round_id: int = 0  # As in `MemberList`.


class Pause(msgspec.Struct):
    """No round after `round_id`, which the operator's call returned, opens before `end_s`."""

    round_id: int
    end_s: float = float("inf")


class RaisedReserve(msgspec.Struct):
    """The reserve of each round after `round_id`, which the operator's call returned, until `end_s`."""

    reserve_j: float
    round_id: int
    end_s: float = float("inf")


class Measurement(NamedTuple):
    """A report as its scripted sensor knows it. An erased sensor reuses counters, with another energy."""

    boot_count: int
    sequence: int
    energy_j: float
    profile: SensorProfile


class ToldJob(NamedTuple):
    """A job that a gateway sent to a sensor, in answer to `check_in`. The sensor may have run it."""

    sent_at_s: float
    gateway_id: str
    round_id: int
    check_in: CheckIn
    decision: Decision
    model_id: int = 0


class DeviceJob(NamedTuple):
    """A job as its sensor received it."""

    received_at_s: float
    round_id: int
    decision: Decision
    energy_j: float  # As reported in the poll that got the job.


class DeviceSensor(msgspec.Struct):
    """A sensor of a real gateway, whose update is `reading_value - SLICE_DECAY * slice`.

    For each observation `i` of its job, value `i` of every block also gains `LABEL_SCALE * (label - 0.5)`.
    """

    blocks: list[int]  # No other sensor of its farm has the last.
    reading_value: float
    job_statuses: list[tuple[float, JobStatus]] = []  # From each answer to a check-in, with its time.
    power_loss_count: int = 0
    jobs: list[DeviceJob] = []
    decided_at_s: float = 0.0  # When it last got a decision, as opposed to the gateway's interim answer.
    uploads: list[tuple[int, int]] = []  # The round and the bytes of the readings that a gateway received.
    plot_id: str = ""
    is_mqtt: bool = False


class Uplink(NamedTuple):
    sensor_id: str
    time_s: int  # Unix seconds.
    values: tuple[float, ...]


class StoredUplinks(NamedTuple):
    """A gateway's disk at the end. It must hold what was published from `start_s` until `end_s`."""

    start_s: float
    end_s: float
    uplinks: list[Uplink]


class History(msgspec.Struct):
    settings: RoundSettings
    layout: ModelLayout
    time_scale: float
    replica_count: int
    partition_count: int = 1  # Before `splits`.
    retention_s: float = float("inf")  # Scaled seconds.
    started_unix_s: float = msgspec.field(default_factory=time.time)
    clock_jump_s: float = 0.0  # A bound on the scaled seconds that faults have added to the cluster's clock.
    exchanges: list[Exchange] = []
    rounds: list[RoundOutcome] = []
    models: dict[int, bytes] = {}  # By version: float32 (block_count, block_size).
    # By replica and batch marker: when an fsync of a file that contains the marker first returned.
    sync_times_s: dict[str, dict[bytes, float]] = {}
    member_lists: list[MemberList] = []  # After each change. The first members are `replica_count` replicas.
    splits: list[Split] = []
    outages: list[Outage] = []
    disk_scans: list[DiskScan] = []
    requested_rollbacks: list[int] = []  # The source version of each.
    confirmed_rollbacks: list[int] = []
    measurements: dict[str, list[Measurement]] = {}  # By scripted sensor, oldest first.
    told_jobs: list[ToldJob] = []
    device_sensors: dict[str, DeviceSensor] = {}
    true_labels: dict[str, list[int]] = {}  # By plot and observation index.
    uplinks: list[tuple[float, Uplink]] = []  # With the time at which publishing started.
    stored_uplinks: dict[str, StoredUplinks] = {}  # By gateway.
    nonce_digests: list[bytes] = []  # Of the key and the nonce of each OSCORE encryption.
    revoked_exchanges: list[Exchange] = []  # Sent with a certificate after its revocation was confirmed.
    quarantines: list[Quarantine] = []
    pauses: list[Pause] = []
    raised_reserves: list[RaisedReserve] = []
    oldest_version: int = 0  # Earlier ones may have been pruned.
    exclusions: list[Exclusion] = []
    restored_at_s: list[float] = []  # When all disks were replaced by a backup.
    added_models: dict[int, AddedModel] = {}  # By model id. The fields above describe model 0.
    model_limits: list[ModelLimit] = []
    # By round and model, from the watches: the version that the round trains.
    base_versions: dict[int, dict[int, int]] = {}

    def get_layout(self, model_id: int) -> ModelLayout:
        return self.added_models[model_id].layout if model_id else self.layout

    def get_delivered_update(self, model_id: int) -> float | None:
        return self.added_models[model_id].delivered_update if model_id in self.added_models else None

    @contextlib.contextmanager
    def exclude_farm(self, farm_id: str | None) -> Iterator[None]:
        self.exclusions.append(exclusion := Exclusion(farm_id, time.monotonic()))
        yield
        exclusion.end_s = time.monotonic()

    def is_excluded(self, farm_id: str, start_s: float, end_s: float) -> bool:
        return any(
            item.farm_id in (None, farm_id) and item.start_s < end_s and start_s < item.end_s
            for item in self.exclusions
        )

    def find_gateway(self, farm_id: str) -> str:
        return next(item.gateway_id for item in self.exchanges if item.farm_id == farm_id)

    def select_exchanges(self, request_type: type, reply_type: type = object) -> Iterator[Exchange]:
        """Yield the exchanges with these message types."""
        for exchange in self.exchanges:
            if isinstance(exchange.request, request_type) and isinstance(exchange.reply, reply_type):
                yield exchange


def save_history(path: Path, history: History) -> None:
    path.write_bytes(msgspec.msgpack.encode(history))


def load_history(path: Path) -> History:
    return msgspec.msgpack.decode(path.read_bytes(), type=History)
