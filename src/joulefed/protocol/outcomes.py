"""Enumerations that messages and stored records share."""

from enum import IntEnum, StrEnum


class PolicyName(StrEnum):
    INCREMENTAL = "incremental"
    BATCH = "batch"
    RANDOM = "random"
    FEDCS = "fedcs"
    GREEDY = "greedy"


class Mode(IntEnum):
    """What a sensor does in a round. User-facing output shows `name.lower()`."""

    SIT_OUT = 0
    LOCAL = 1
    OFFLOAD = 2


class DecisionReason(IntEnum):
    """Why a sensor got its mode. The numbers are stored and sent to sensors, so they never change."""

    FASTEST = 0  # Assigned: the job is among those that finish first.
    FAIRNESS = 1  # Assigned: the sensor is among those that have waited longest.
    TOP_UP = 2  # Assigned to a waiting sensor, to replace lost jobs.
    LOW_ENERGY = 3
    NO_CAPACITY = 4
    DEADLINE = 5
    NOT_NEEDED = 6
    STANDBY = 7  # The sensor is waiting. Released programs print this name.
    AWAITING_PLAN = 8
    QUORUM_UNREACHABLE = 9
    NO_LABELS = 10
    NO_LINK = 11
    ROUND_NOT_OPEN = 12
    UNREGISTERED = 13  # The coordinator has no profile of the sensor: resend the check-in with one.
    LAYOUT_MISMATCH = 14
    # For the following, sensors receive NOT_NEEDED.
    QUARANTINED = 15
    STALE_REPORT = 16  # The measurement predates a restore.
    # The battery is low and will not recover. It gets a job only if the round would otherwise be lost.
    LAST_RESORT = 17


class RefusalReason(StrEnum):
    """Why an update was refused, in order of precedence."""

    DUPLICATE = "duplicate"
    LATE = "late"
    NOT_ASSIGNED = "not_assigned"
    STALE_MODEL = "stale_model"
    INVALID_UPDATE = "invalid_update"


class LabelPolicy(StrEnum):
    """Which labels a gateway gives to jobs."""

    RANDOMIZED = "randomized"
    OPTED_OUT = "opted_out"  # The true ones: the farm has set `label_epsilon = inf`.
    UNSUPPORTED_TRAINER = "unsupported_trainer"  # None: the trainer does not accept randomized labels.
    MISSING_KEY = "missing_key"  # None: the gateway's label key is not the farm's.
    NO_OBSERVATIONS = "no_observations"  # None has been imported.
    TOO_FEW_DAYS = "too_few_days"  # None: no plot has enough days for an update with noise.
    BUDGET_SPENT = "budget_spent"  # None: the gateway has spent its part of `update_epsilon`.

    @property
    def has_labels(self) -> bool:
        return self in (LabelPolicy.RANDOMIZED, LabelPolicy.OPTED_OUT)


class UploadAction(StrEnum):
    """What a gateway does with a large batch, by the owner's reply to `RequestUpload`."""

    SEND = "send"
    OMIT_CONTENT = "omit_content"  # It is late or already saved. Sent without its arrays, it gets that reply.
    ASK_AGAIN = "ask_again"


class RoundPhase(StrEnum):
    OPEN = "open"
    CLOSED = "closed"
    PUBLISHED = "published"
    ABANDONED = "abandoned"

    @property
    def has_ended(self) -> bool:
        return self in (RoundPhase.PUBLISHED, RoundPhase.ABANDONED)


class ErrorCode(StrEnum):
    """Why a whole request was rejected. Resending it unchanged gives the same answer."""

    MALFORMED = "malformed"
    TOO_LARGE = "too_large"
    FORBIDDEN = "forbidden"
    LAYOUT_MISMATCH = "layout_mismatch"
    TRAINER_MISMATCH = "trainer_mismatch"
    STALE_CONNECTION = "stale_connection"  # Send `Connect` again.
    LIMIT_EXCEEDED = "limit_exceeded"


class RetryCause(StrEnum):
    """Why a request has no final answer yet. It may or may not have taken effect."""

    NOT_OWNER = "not_owner"
    OVERLOADED = "overloaded"
    UNAVAILABLE = "unavailable"
