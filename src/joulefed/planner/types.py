"""Inputs and outputs of the planner.

Farms, gateways and sensors are dense indexes that the caller allocates within one partition. A gateway's
`slot` is its position among the gateways of its farm. Times are seconds on the caller's clock.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from joulefed.protocol.messages import Cohort, SensorProfile
from joulefed.protocol.models import DEFAULT_MODEL_ID, get_model_bit, get_model_index
from joulefed.protocol.settings import RoundSettings

Records = NDArray[np.void]
Indexes = NDArray[np.int64]
Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]

SENSOR_DTYPE = np.dtype(
    [("sensor", "<i8"), ("farm", "<i8"), *((name, "<f8") for name in SensorProfile.__struct_fields__)]
)
GATEWAY_DTYPE = np.dtype(
    [
        ("gateway", "<i8"),
        ("farm", "<i8"),
        ("slot", "<i8"),
        ("capacity", "<i8"),
        ("core_count", "<i8"),
        ("job_cpu_s", "<f8"),
        ("max_readings_bytes", "<i8"),
        ("sensor_count", "<i8"),
        ("slice_parameter_count", "<i8"),
        ("backhaul_bps", "<f8"),
        ("position", "<f8"),
    ]
)
# The log stores reports and decisions. A field that a stored row lacks reads as 0.
REPORT_DTYPE = np.dtype(
    [
        ("sensor", "<i8"),
        ("gateway", "<i8"),  # The gateway that relayed the report.
        ("boot_count", "<i8"),
        ("sequence", "<i8"),
        ("energy_j", "<f8"),
        ("age_s", "<f8"),
        ("last_job_round_id", "<i8"),
        ("has_labels", "<i8"),
        ("missing_bytes", "<i8"),  # Readings that the relaying gateway lacks; 0 stands for `raw_bytes`.
        ("observation_tag", "<i8"),  # Changes when the sensor's plot gets an observation; 0 if unknown.
        ("battery_kind", "<i4"),  # BatteryKind
        ("capacity_j", "<f4"),  # 0 stands for `storage_j`.
        ("gauge_step_j", "<f4"),
        ("remaining_life_s", "<f4"),  # Of a cell's service life; otherwise 0.
        ("service_end_unix_s", "<f8"),  # These two are a cell's declaration; 0 if unknown.
        ("service_life_s", "<f8"),
        ("elapsed_life_fraction", "<f8"),  # Of a cell within its service life; otherwise 0.
        ("max_elapsed_s", "<f8"),  # Since the previous report, if the clock has stepped since; otherwise 0.
        ("waited_s", "<f8"),  # Since the sensor's request.
        ("poll_after_s", "<f8"),  # Until its next one: 0 if it waits for this answer, MAX_QUANTITY for never.
        ("excluded_model_bits", "<i8"),  # The models to which `has_labels` does not apply.
        ("max_delay_s", "<f8"),  # The longest that the report can have been in transit, which `age_s` omits.
    ]
)
DECISION_DTYPE = np.dtype(
    [
        ("sensor", "<i8"),
        ("mode", "<i4"),  # Mode
        ("reason", "<i4"),  # DecisionReason
        ("gateway", "<i8"),  # -1 for a sit-out.
        ("estimated_j", "<f8"),
        ("budget_j", "<f8"),
        ("wake_at_s", "<f8"),  # Start of the job, or the next poll; infinity for none in this round.
        ("finish_at_s", "<f8"),  # Predicted arrival of the job's update.
        ("upload_limit_bytes", "<i8"),  # The readings that an offload's `estimated_j` covers; otherwise 0.
        ("hold_until_s", "<f8"),  # Until then the gateway may keep the update, to sum it with others; or 0.
        ("model", "<i8"),  # The index of a job's model.
    ]
)
OFFER_DTYPE = np.dtype(
    [
        ("sensor", "<i8"),
        ("mode", "<i4"),
        ("reason", "<i4"),
        ("gateway", "<i8"),  # Carries the job's transfers.
        ("holder", "<i8"),  # Receives the offer, and hands it over.
        ("estimated_j", "<f8"),
        ("limit_j", "<f8"),  # The most that the job may cost at the hand-over.
        ("budget_j", "<f8"),
        ("priority_scale", "<f4"),
        ("headroom_j", "<f4"),
        ("model", "<i8"),
    ]
)
HAND_OVER_DTYPE = np.dtype(
    [
        ("sensor", "<i8"),
        ("mode", "<i8"),
        ("gateway", "<i8"),
        ("wake_at_s", "<f8"),
        ("estimated_j", "<f8"),
        ("is_of_earlier_round", "?"),
        ("upload_limit_bytes", "<i8"),  # 0 if the gateway does not state it.
        ("model", "<i8"),
    ]
)
TERMS_DTYPE = np.dtype(  # See `OfferTerms`.
    [
        ("gateway", "<i8"),
        ("finish_by_s", "<f8"),
        ("max_airtime_s", "<f8"),
        ("max_price_j", "<f8"),
        ("success_rate", "<f8"),
        ("hold_until_s", "<f8"),
        ("report_at_s", "<f8"),
        ("report_by_s", "<f8"),
        ("poll_airtimes_s", "<f8", (4,)),
        ("poll_at_s", "<f8", (4,)),
    ]
)
HOLD_DTYPE = np.dtype([("gateway", "<i8"), ("hold_until_s", "<f8"), ("gap_s", "<f8")])
SEQUENCE_BITS = 32


class Reports(NamedTuple):
    """What the gateways report in one commit. Each array has at most one row per sensor or gateway."""

    rows: Records  # REPORT_DTYPE (n,)
    goodput_bps: Floats  # (n, slot_count), by gateway slot; 0 for no link. slot_count varies by batch.
    senders: Indexes = np.empty(0, np.int64)  # Gateways.
    takes_offers: Mask = np.empty(0, bool)  # By sender.
    hand_overs: Records = np.empty(0, HAND_OVER_DTYPE)
    releases: Indexes = np.empty(0, np.int64)  # Sensors.
    # By sender: connection_number << SEQUENCE_BITS | sequence. Empty if no report is ever repeated.
    report_numbers: Indexes = np.empty(0, np.int64)


class Plan(NamedTuple):
    assignments: Records  # DECISION_DTYPE: the new jobs, which may go to sensors outside the batch.
    decisions: Records  # DECISION_DTYPE (n,): the answer to each report. It repeats an existing job.
    offers: Records = np.empty(0, OFFER_DTYPE)
    # The rest only advises the gateways, so the log keeps nothing of them but `hold_until_s`.
    cancelled: Indexes = np.empty(0, np.int64)  # Sensors with an offer.
    terms: Records = np.empty(0, TERMS_DTYPE)
    holds: Records = np.empty(0, HOLD_DTYPE)  # For the senders whose batches are large.
    called: Indexes = np.empty(0, np.int64)  # Senders that take part in the next round, whatever its cohort.


class ModelQuota(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A model that a round trains."""

    model_id: int
    quorum: int
    priority: int = 0  # The highest gets scarce energy and slots.
    parameter_count: int = 0  # Of each of its batches. 0 stands for the slices that the gateways declare.
    has_min_quorum: bool = False  # Its next quorum may be lowered, which takes a forecast.
    is_candidate: bool = False  # It follows the serving models of its priority, but may use their margin.

    @property
    def index(self) -> int:
        return get_model_index(self.model_id)

    @property
    def bit(self) -> int:
        return get_model_bit(self.model_id)

    @property
    def is_local(self) -> bool:
        """Whether sensors can train it themselves."""
        return self.model_id == DEFAULT_MODEL_ID


class RoundSpec(msgspec.Struct, frozen=True):
    round_id: int  # At least 1, and increasing; not always consecutive.
    opened_at_s: float
    quorum: int  # Over all partitions and models.
    settings: RoundSettings
    cohort: Cohort | None = None
    models: tuple[ModelQuota, ...] = ()  # Empty if the round trains only model 0.
    link_count: float = 1.5  # Of the whole cluster, as `compute_link_count` returns it.

    def list_models(self) -> tuple[ModelQuota, ...]:
        return self.models or (ModelQuota(DEFAULT_MODEL_ID, self.quorum),)


class ModelForecast(msgspec.Struct, frozen=True, array_like=True):
    """One partition's counts for one model. The defaults stand for a partition that has yet to count."""

    accepted_count: int = 0
    pending_count: int = 0  # Running jobs.
    expected_count: float = 0.0  # The updates that the jobs so far will have yielded,
    committed_count: float = 0.0  # and those of them that arrive by the target.
    possible_count: float = math.inf  # Further jobs, if the other models get none.
    joint_count: float = math.inf  # Further jobs of this model and those before it together,
    joint_offload_count: float = math.inf  # and the same without model 0.
    success_rate: float = 0.9
    farm_count: int = 0  # Those that can train it.
    capped_count: float = math.inf  # The part of `possible_count` within the farms' limit.
    pair_counts: tuple[float, ...] = ()  # Further jobs of this model together with each one before it.
    known_count: float = 0.0  # Like `possible_count`, but a finite estimate while sensors are unknown.


class PartitionForecast(msgspec.Struct, frozen=True, array_like=True):
    """What one partition's planner tells the others. Every field has a default."""

    round_id: int = 0
    accepted_count: int = 0
    reachable_count: float = 0.0  # Most updates that the round, or between rounds the next, can reach here.
    has_forecast: bool = False  # Whether `reachable_count` may be used to lower the next quorum.
    sustainable_count: float = 0.0  # Between rounds: the updates that several more rounds can each reach.
    created_at_s: float = 0.0
    arrived_count: int = 0  # Sensors that have checked in; between rounds, that the forecast covers.
    lossless_count: int = 0  # Updates by the deadline if no further job is lost.
    variance: float = 0.0  # Of `committed_count`.
    supply_curve: bytes = b""  # See selection/target.py.
    sensor_count: int = 0  # Between rounds: the declared sensors.
    farm_count: int = 0
    committed_count: float = 0.0  # The part of `supply_curve` that assigned jobs supply by the target time.
    # From `Tally`, which needs no forecast. The pair corresponds to (reachable_count, lossless_count).
    pending_count: float = 0.0
    capped_update_count: float = 0.0  # If no farm exceeds its limit.
    tallied_counts: tuple[float, int] = (0.0, 0)
    healthy_update_count: float = 0.0  # If every sensor but the last resorts gets a job.
    last_resort_count: int = 0
    raised_update_counts: tuple[float, ...] = ()  # Added to `capped_update_count` by limits 1, 2, 4.. higher.
    # For the size of the next cohort: the gateways that could stand by, and the jobs that they could run.
    rotating_gateway_count: int = 0
    supply_count: float = 0.0
    wake_window_s: float = 0.0  # From the opening to the usual end of the check-ins.
    models: tuple[ModelForecast, ...] = ()  # In a round with several, as `order_models` orders them.
    # In a cluster with several models: pairs of model bits, and the slots of the gateways that run those.
    model_slot_counts: tuple[tuple[int, int], ...] = ()
