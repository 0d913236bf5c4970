"""Energy and airtime of each way in which a sensor can produce an update."""

from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.outcomes import Mode

if TYPE_CHECKING:
    from joulefed.planner.ledger.ledger import Balances, Ledger

MIN_GOODPUT_BPS = 1e-3  # A slower link counts as no link, which keeps every quotient finite.
# Offloads rank by airtime times priority scale, so those without an upload, as over MQTT, would all tie.
MIN_AIRTIME_S = 1e-3


class Costs(NamedTuple):
    """Arrays of shape (sensor_count, slot_count), by gateway slot. Energy is infinite without a link."""

    gateways: Indexes
    offload_bytes: Floats
    offload_j: Floats
    offload_airtime_s: Floats
    local_j: Floats
    local_airtime_s: Floats  # Download and upload together.


def compute_upload_bytes(raw_bytes: Floats, missing_bytes: Indexes, is_relay: Mask) -> Floats:
    """Return the size of an offload. Only the gateway that relayed the report holds the older readings."""
    return np.where(is_relay & (missing_bytes > 0), np.minimum(missing_bytes, raw_bytes), raw_bytes)


def compute_costs(
    ledger: "Ledger", balances: "Balances", is_live: Mask, farms: Indexes | None = None
) -> Costs:
    """A gateway for which `is_live` is false counts as out of reach. `farms` defaults to the sensors' own."""
    table, sensors = ledger.sensors, balances.sensors
    goodput_bps = balances.goodput_bps
    gateways = ledger.farms.gateways.take(table.farm[sensors] if farms is None else farms, axis=0)
    byte_s = 8.0 / np.maximum(goodput_bps, MIN_GOODPUT_BPS)
    tx_power_w, rx_power_w, train_j, raw_bytes, slice_bytes = (
        column[sensors][:, None]
        for column in (table.tx_power_w, table.rx_power_w, table.train_j, table.raw_bytes, table.slice_bytes)
    )
    is_relay = gateways == balances.relays[:, None]
    offload_bytes = compute_upload_bytes(raw_bytes, balances.missing_bytes[:, None], is_relay)
    raw_s, slice_s, scales = offload_bytes * byte_s, slice_bytes * byte_s, balances.cost_scales[:, None]
    local_j, offload_j = (train_j + (tx_power_w + rx_power_w) * slice_s) * scales, tx_power_w * raw_s * scales
    is_usable = np.append(is_live & ~ledger.gateways.is_disabled, False)  # The last entry is for gateway -1.
    if not (has_link := is_usable.take(gateways) & (goodput_bps >= MIN_GOODPUT_BPS)).all():
        local_j[~has_link] = offload_j[~has_link] = np.inf
    if balances.is_bound is not None and len(rows := balances.is_bound.nonzero()[0]):
        is_offered = gateways[rows] == ledger.jobs.gateway[sensors[rows], None]
        is_local = ledger.jobs.mode[sensors[rows], None] == Mode.LOCAL.value
        local_j[rows] = np.where(is_offered & is_local, local_j[rows], np.inf)
        offload_j[rows] = np.where(is_offered & ~is_local, offload_j[rows], np.inf)
    return Costs(gateways, offload_bytes, offload_j, np.maximum(raw_s, MIN_AIRTIME_S), local_j, 2.0 * slice_s)
