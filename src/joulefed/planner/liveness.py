"""Which gateways may be given jobs.

A gateway counts as down from its `down_at_s` until it is next heard from: a relayed check-in, an update, a
loss or a declaration. No clock decides that alone, since a gateway that nothing was asked of is silent too.
"""

from typing import NamedTuple

import numpy as np

from joulefed.planner.fleet import GatewayColumns
from joulefed.planner.types import Floats, Indexes, Mask


class Liveness(NamedTuple):
    """The columns of `GatewayColumns` with the same names."""

    down_at_s: Floats
    contact_at_s: Floats

    def find_live_gateways(self, now_s: float) -> Mask:
        return self.down_at_s > now_s


def observe_relays(
    table: GatewayColumns, previous_relays: Indexes, relays: Indexes, now_s: float
) -> Liveness:
    """Return the liveness once `relays` have forwarded reports. A sensor leaves a gateway that is silent."""
    liveness = Liveness(table.down_at_s.copy(), table.contact_at_s.copy())
    liveness.down_at_s[previous_relays[previous_relays >= 0]] = -np.inf
    record_contact(liveness, relays, now_s)
    return liveness


def record_contact(table: GatewayColumns | Liveness, gateways: Indexes, now_s: float) -> None:
    table.down_at_s[gateways] = np.inf
    table.contact_at_s[gateways] = now_s


def expect_contact(table: GatewayColumns, gateways: Indexes, due_at_s: Floats) -> None:
    """Record that `gateways` owe the update or the loss of an offload by `due_at_s`."""
    np.minimum.at(table.down_at_s, gateways, due_at_s)


def cancel_expectations(table: GatewayColumns, closed_at_s: float) -> None:
    """Release the gateways from the results that were not yet due when the round closed."""
    table.down_at_s[:] = np.where(table.down_at_s > closed_at_s, np.inf, -np.inf)
