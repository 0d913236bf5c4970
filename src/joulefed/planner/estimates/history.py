"""The estimates that outlast a round."""

import msgspec
import numpy as np

from joulefed.planner.ledger.checkpoint import StoredTable, decode_table, encode_table
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.models import MAX_MODEL_COUNT

CYCLE_ROUND_COUNT = 96  # A day: every sensor should have an update applied, and a shortage of energy recurs.
HISTORY_ROUND_COUNT = 7  # A median over this many rounds ignores an event that shows in up to three.
DEFAULT_SUCCESS_RATE = 0.9  # The probability that a job yields an update.
DEFAULT_ATTENDANCE = 0.99
DEFAULT_ABLE_FRACTION = 0.8
DEFAULT_LATENCY_S = 0.5
# Earlier rounds count as this many jobs, so a large fleet notices a jump in loss within seconds.
PRIOR_JOB_COUNT = 60.0


class SensorEstimates(Table):
    log_goodput: Floats = add_column("f4", np.nan, 1)  # By gateway slot: the usual one, without fading.
    relay: Indexes = add_column("i4", -1)  # Of the last check-in that this owner has seen.


class GatewayEstimates(Table):
    # The delay that batching, the backhaul and commits add to a job.
    latency_s: Floats = add_column("f8", DEFAULT_LATENCY_S)
    latency_sample_s: Floats = add_column("f8", np.inf)  # Of the last round.
    failed_at_s: Floats = add_column("f8", -np.inf)  # It counts as down until it is heard after this time.
    took_offers: Mask = add_column("?", False)  # At its last report.
    called_round_number: Indexes = add_column("i4", -1)  # It takes part in that round, whatever the cohort.


class FarmEstimates(Table):
    served_round_numbers: Indexes = add_column("i4", 0, MAX_MODEL_COUNT)  # By model index: its last update.


class Statistics(msgspec.Struct):
    """Values for the whole partition."""

    wake_quantiles_s: list[list[float]] = []  # Of the newest rounds; see arrivals.py.
    attendance_rate: float = DEFAULT_ATTENDANCE  # The probability that a known sensor checks in.
    fading_sigma: float = 0.5  # Of the logarithm of a link's goodput, between rounds.
    reading_bytes: int = 0  # What a sensor adds per period to the readings that its gateway lacks.
    report_age_s: float = 0.0  # The mean at a check-in.
    close_delay_s: float | None = None  # Of the last published round.
    success_rate: float = 1.0  # See `Tally.success_rate`.
    offload_success_rate: float = DEFAULT_SUCCESS_RATE
    local_success_rate: float = DEFAULT_SUCCESS_RATE
    able_fraction: float = DEFAULT_ABLE_FRACTION  # Of the last round's sensors: those that could have a job.
    scarce_round_number: int | None = None  # Of the last round that was short of energy.
    failed_round_numbers: dict[int, int] = {}  # By model id: the last round in which its jobs failed.
    # The forecast of the next round; see next_quorum.py.
    ledger_fraction: float | None = None  # Of the known sensors, those whose budgets allow a job.
    ledger_error: float = 0.0  # The last round's count of such sensors, less the one that was forecast.
    reachable_count: float | None = None
    sustainable_count: float = 0.0  # The part of it that following rounds could reach as well.
    known_count: int = 0  # The sensors that this forecast covers.


class _Stored(msgspec.Struct):
    statistics: Statistics
    sensors: StoredTable
    gateways: StoredTable
    farms: StoredTable | None = None  # Since release 0.5.0.


class History:
    def __init__(self) -> None:
        self.statistics = Statistics()
        self.sensors = SensorEstimates()
        self.gateways = GatewayEstimates()
        self.farms = FarmEstimates()

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(
            _Stored(self.statistics, *map(encode_table, (self.sensors, self.gateways, self.farms)))
        )

    @classmethod
    def decode(cls, data: bytes) -> "History":
        history, stored = cls(), msgspec.msgpack.decode(data, type=_Stored)
        history.statistics = stored.statistics
        history.sensors.load_columns(decode_table(stored.sensors))
        history.gateways.load_columns(decode_table(stored.gateways))
        if stored.farms:
            history.farms.load_columns(decode_table(stored.farms))
        return history

    def add_declared_rows(self, ledger: Ledger) -> None:
        self.sensors.ensure_width("log_goodput", ledger.reports.goodput_bps.shape[1])
        self.sensors.ensure_rows(ledger.sensors.row_count)
        self.gateways.ensure_rows(ledger.gateways.row_count)
        self.farms.ensure_rows(ledger.farms.row_count)


def update_rate(prior: float, is_success: Mask, prior_weight: float = 1.0) -> float:
    prior_count = prior_weight * PRIOR_JOB_COUNT
    return float((np.count_nonzero(is_success) + prior_count * prior) / (len(is_success) + prior_count))
