"""Decision reasons for the peers that decode only those of protocol version 1."""

from msgspec.structs import replace

from joulefed.protocol.messages import Decision
from joulefed.protocol.outcomes import DecisionReason

_VERSION_1_SUBSTITUTES = {DecisionReason.QUARANTINED: DecisionReason.NOT_NEEDED}


def restrict_to_version_1(decision: Decision) -> Decision:
    """Return `decision` with a reason that every sensor and gateway can decode."""
    substitute = _VERSION_1_SUBSTITUTES.get(decision.reason)
    return decision if substitute is None else replace(decision, reason=substitute)
