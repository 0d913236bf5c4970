"""Decisions that the coordinator and the gateway both build."""

from msgspec.structs import replace

from joulefed.protocol.messages import Decision
from joulefed.protocol.outcomes import DecisionReason, Mode

UNREGISTERED_DECISION = Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED, wait_s=0.0)


def restrict_to_version_1(decision: Decision) -> Decision:
    """Return `decision` with a reason that every sensor can decode."""
    is_known = decision.reason < DecisionReason.QUARANTINED
    return decision if is_known else replace(decision, reason=DecisionReason.NOT_NEEDED)
