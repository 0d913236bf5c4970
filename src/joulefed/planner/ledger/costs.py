"""Energy and airtime of each way in which a sensor can produce an update."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.ledger.ledger import Balances, Ledger
from joulefed.planner.types import Floats, Indexes, Mask

MIN_GOODPUT_BPS = 1e-3  # A slower link counts as no link, which keeps every quotient finite.


class Costs(NamedTuple):
    """Arrays of shape (sensor_count, slot_count), by gateway slot. Energy is infinite without a link."""

    gateways: Indexes
    offload_bytes: Floats
    offload_j: Floats
    offload_airtime_s: Floats
    local_j: Floats
    local_airtime_s: Floats  # Download and upload together.


def compute_costs(ledger: Ledger, balances: Balances, is_live: Mask) -> Costs:
    """A gateway for which `is_live` is false counts as out of reach."""
    table, sensors = ledger.sensors, balances.sensors
    gateways = ledger.farms.gateways.take(table.farm[sensors], axis=0)
    goodput_bps, is_live = balances.goodput_bps, is_live & ~ledger.gateways.is_disabled
    no_link_j = np.where((gateways >= 0) & is_live[gateways] & (goodput_bps >= MIN_GOODPUT_BPS), 0.0, np.inf)
    byte_s = 8.0 / np.maximum(goodput_bps, MIN_GOODPUT_BPS)
    column = sensors[:, None]
    tx_power_w = table.tx_power_w[column]
    raw_bytes, missing_bytes = table.raw_bytes[column], balances.missing_bytes[:, None]
    is_incremental = (gateways == balances.relays[:, None]) & (missing_bytes > 0)
    offload_bytes = np.where(is_incremental, np.minimum(missing_bytes, raw_bytes), raw_bytes)
    raw_s, slice_s = offload_bytes * byte_s, table.slice_bytes[column] * byte_s
    scales = balances.cost_scales[:, None]
    local_j = (table.train_j[column] + (tx_power_w + table.rx_power_w[column]) * slice_s) * scales
    offload_j = tx_power_w * raw_s * scales + no_link_j
    return Costs(gateways, offload_bytes, offload_j, raw_s, local_j + no_link_j, 2.0 * slice_s)
