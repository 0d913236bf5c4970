"""The time that large batches take on each uplink, and on the coordinator's link (journal/dense-batches.md).

A large batch costs the same with one update as with all of them, so a gateway should send only one. If all
did so at the target, the round would end only once the coordinator's link had drained. Each gateway therefore
gets a *lead*: it stops work and sends that much earlier. The leads are spread evenly over the draining time,
which costs the round half of it.
"""

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.types import Floats, Mask
from joulefed.protocol.uploads import LINK_FRACTION

MIN_LARGE_PARAMETER_COUNT = 2**15
DEFAULT_BACKHAUL_BPS = 2e6
OWNER_VALUES_PER_S = 9e7  # That one core receives, checks, replicates and sums (journal/final-rounds.md).
SATURATING_SIZE_FACTOR = 3  # Times the capacity. More sensors keep a gateway no busier.
SIZE_JITTER = 0.6  # So that the same farms do not always stop first.
MAX_LEAD_FRACTION = 0.25  # Of the round's duration.
# A further batch waits until a round that had its quorum would have been seen to end: this long, and this
# fraction of the elapsed time at least.
MIN_GAP_S = 2.5
GAP_FRACTION = 0.05
MAX_GAP_FRACTION = 0.05  # Of the round's duration.


class Transfers:
    """Arrays are by gateway. Each is zero for one whose batches are small."""

    def __init__(self, state: RoundState, partition_count: int, now_s: float) -> None:
        table, settings = state.ledger.gateways, state.spec.settings
        self.is_large = state.batch_parameter_counts >= MIN_LARGE_PARAMETER_COUNT
        batch_bits = self.is_large * state.batch_parameter_counts * settings.dense_batch_bits
        max_lead_s = MAX_LEAD_FRACTION * settings.close_after_s
        is_sender = self.is_large & state.contacts.table.is_active
        total_bits = partition_count * batch_bits[is_sender].sum()
        link_s = total_bits / (LINK_FRACTION * state.spec.link_count * settings.link_bps)
        owner_s = state.batch_parameter_counts[is_sender].sum() / OWNER_VALUES_PER_S
        drain_s = min(max(link_s, owner_s), max_lead_s)
        shares = _rank_gateways(state, is_sender)
        self.lead_s = self.is_large * drain_s * shares
        backhaul_bps = np.where(table.backhaul_bps > 0, table.backhaul_bps, DEFAULT_BACKHAUL_BPS)
        self.upload_s = np.minimum(batch_bits / backhaul_bps, max_lead_s)
        # Further batches are spread out after the target, so a small shortfall costs few of them.
        base_gap_s = max(MIN_GAP_S, GAP_FRACTION * state.get_elapsed_time(now_s))
        gap_s = np.minimum(base_gap_s * (1 + shares), MAX_GAP_FRACTION * settings.close_after_s)
        self.gap_s = self.is_large * (gap_s + self.upload_s + 2 * self.lead_s)


def _rank_gateways(state: RoundState, is_sender: Mask) -> Floats:
    """Return each sender's lead as a fraction of the longest. A small farm runs out of jobs early anyway."""
    table = state.ledger.gateways
    # A called farm is small, and needs all the time that the round has.
    is_called = state.history.gateways.called_round_number == state.ledger.round_number
    gateways = (is_sender & ~is_called).nonzero()[0]
    sizes = np.minimum(table.sensor_count, SATURATING_SIZE_FACTOR * table.capacity)[gateways]
    sizes = sizes * (1 + SIZE_JITTER * hash_to_unit_interval(gateways, state.salt + 6))
    shares = np.zeros(table.row_count)
    shares[gateways[(-sizes).argsort()]] = np.linspace(0, 1, len(gateways), endpoint=False)
    return shares
