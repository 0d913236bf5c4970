"""The size of a round's cohort, and the farms that take part besides it (journal/cohorts.md).

A gateway that takes part costs the coordinator several reports and a batch at the round's peak, whatever it
contributes. So the cohort is only as large as a fast and cheap quorum needs.
"""

from collections.abc import Sequence

import numpy as np

from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import Indexes, Mask, PartitionForecast, RoundSpec
from joulefed.protocol.cohorts import find_next_start
from joulefed.protocol.messages import Cohort
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import RoundSettings

SUPPLY_FACTOR = 7.0  # The cohort could run this multiple of the quorum's jobs.
MIN_SUPPLY_FACTOR = 4.0  # With less for one of several models, all of that model's farms are called.
MIN_SPREAD_GATEWAY_COUNT = 20
MAX_FRACTION = 0.5  # A larger cohort saves too little.
# Standby gateways join from the first of these fractions of the deadline until the second. They never start
# before this multiple of the last round's delay, or a slow round would cause a slower one.
FIRST_JOIN_FRACTION = 0.1
LAST_JOIN_FRACTION = 0.3
JOIN_DELAY_FACTOR = 2.0
HEARD_ROUND_COUNT = 3  # A gateway that has been silent for so many rounds supplies nothing.


def count_declared_sensors(ledger: Ledger, is_counted: Mask) -> Indexes:
    """Return each farm's sensor count by the gateways in `is_counted`. Each gateway declares all of them."""
    sensor_counts = np.zeros(ledger.farms.row_count, np.int64)
    np.maximum.at(sensor_counts, ledger.gateways.farm[is_counted], ledger.gateways.sensor_count[is_counted])
    return sensor_counts


def count_supply(ledger: Ledger) -> tuple[int, int]:
    """Return how many gateways could stand by, and the most offloads that they could run in one round."""
    table = ledger.gateways
    heard_since_s = (ledger.expiries.ends_at_s - ledger.expiries.deadline_s)[-HEARD_ROUND_COUNT]
    is_counted = (table.contact_at_s >= heard_since_s) & ~table.is_disabled & ~np.isnan(table.position)
    farms = table.farm[is_counted]
    sensor_counts = count_declared_sensors(ledger, is_counted)
    capacities = np.bincount(farms, table.capacity[is_counted], len(sensor_counts))
    return len(farms), int(np.minimum(sensor_counts, capacities).sum())


def choose_cohort(
    settings: RoundSettings,
    forecasts: Sequence[PartitionForecast],
    previous: Cohort | None,
    previous_delay_s: float,
    quorum: int | None = None,
) -> Cohort | None:
    """Return the next round's cohort, or None if every gateway takes part.

    `quorum` is the sum for all due models, and by default that of `settings`.
    """
    gateway_count = sum(forecast.rotating_gateway_count for forecast in forecasts)
    supply_count = sum(forecast.supply_count for forecast in forecasts)
    if settings.policy is not PolicyName.INCREMENTAL or not (gateway_count and supply_count):
        return None
    job_count = SUPPLY_FACTOR * (quorum or settings.quorum)
    fraction = max(job_count / supply_count, settings.min_cohort_size / gateway_count)
    if fraction > MAX_FRACTION:
        return None
    last_join_s = LAST_JOIN_FRACTION * settings.deadline_s
    first_join_s = max(FIRST_JOIN_FRACTION * settings.deadline_s, JOIN_DELAY_FACTOR * previous_delay_s)
    return Cohort(
        start=find_next_start(previous) if previous else 0.0,
        fraction=fraction,
        first_join_lead_s=settings.deadline_s - min(first_join_s, last_join_s / 2),
        last_join_lead_s=settings.deadline_s - last_join_s,
    )


def find_scarce_models(ledger: Ledger, spec: RoundSpec, partition_count: int) -> int:
    """Return the bits of the models that too few farms can train for a cohort to supply their quorums."""
    if spec.cohort is None:
        return 0
    table = ledger.gateways
    supplies = np.minimum(table.sensor_count, table.capacity) * ~table.is_disabled
    bits = 0
    for model in spec.models:
        is_able = ledger.get_model_bits() & model.bit != 0
        # A few farms may all be in this partition.
        factor = partition_count if np.count_nonzero(is_able) >= MIN_SPREAD_GATEWAY_COUNT else 1
        if factor * spec.cohort.fraction * (supplies @ is_able) < MIN_SUPPLY_FACTOR * model.quorum:
            bits |= model.bit
    return bits


def find_active_farms(ledger: Ledger, is_called: Mask) -> Mask:
    """Return which farms have a gateway that is in the cohort, is called or has reported in the round."""
    table = ledger.gateways
    is_active = is_called | ~table.is_on_standby
    return np.bincount(table.farm + 1, is_active, ledger.farms.row_count + 1)[1:] > 0
