"""The figures of one round, from the gateways' records and the coordinator's summary."""

import dataclasses
import time
from collections.abc import Iterable, Sequence

import numpy as np

from joulefed.protocol.operator import RoundSummary
from load.records import PeriodTraffic, RoundRecord

SUMMED_KEYS = (
    *("late_update_count", "batch_count", "offer_count", "early_offer_count", "hand_over_count"),
    *("connection_attempt_count", "handshake_count"),
)


def compute_round_figures(summary: RoundSummary, records: Sequence[RoundRecord], opening_s: float) -> dict:
    """`opening_s` is the monotonic time at which the published round of `summary` was due to open."""
    check_in_times_s = _list_item_times(record.report_rows for record in records) - opening_s
    update_times_s = _list_item_times(record.batch_rows for record in records) - opening_s
    check_in, update = _describe_latency(check_in_times_s), _describe_latency(update_times_s)
    # The quorum is reached at the acknowledgement that completes it, before the leader notices it.
    quorum_s = float(np.sort(update_times_s[:, 1])[summary.quorum - 1])
    opening_lag_s = summary.opened_unix_s - (time.time() - time.monotonic() + opening_s)
    publish_delay_s = opening_lag_s + summary.publish_delay_s
    quorum_to_publish_s = publish_delay_s - min(quorum_s, opening_lag_s + summary.close_delay_s)
    held_times_s = np.array([record.version_fetched_at_s for record in records]) - opening_s
    round_delay_s = float(np.nanquantile(held_times_s, 0.99))
    sending_s = round_delay_s - publish_delay_s
    return {
        "round_id": summary.round_id,
        "coordinator_delay_fraction": (check_in["p99_s"] + update["p99_s"] + quorum_to_publish_s + sending_s)
        / round_delay_s,
        "round_delay_s": round_delay_s,
        "last_fetch_delay_s": float(np.nanmax(held_times_s)),
        "publish_delay_s": publish_delay_s,
        "quorum_to_close_s": opening_lag_s + summary.close_delay_s - quorum_s,
        "quorum_to_publish_s": quorum_to_publish_s,
        "quorum_to_held_s": quorum_to_publish_s + sending_s,
        **{f"check_in_{key}": value for key, value in check_in.items()},
        **{f"update_{key}": value for key, value in update.items()},
        "version_sending_s": sending_s,
        "wait_p99_s": max(check_in["p99_s"], update["p99_s"]),
        "wait_max_s": max(check_in["max_s"], update["max_s"]),
        "quorum": summary.quorum,
        "assigned_count": summary.assigned_count,
        "version_bytes_per_gateway": float(np.mean([record.version_bytes for record in records])),
        "jobs_per_update": summary.assigned_count / summary.update_count,
        "started_jobs_per_update": sum(record.job_count for record in records) / summary.update_count,
        "request_count": sum(record.report_count + record.batch_count for record in records),
        **{key: sum(getattr(record, key) for record in records) for key in SUMMED_KEYS},
        **_describe_reconnection(records, opening_s),
        "generator_lag_s": max(record.lag_s for record in records),
        "generator_lag_p50_s": float(np.median([record.lag_s for record in records])),
        "answered_check_ins_by_second": np.bincount(check_in_times_s[:, 1].clip(0).astype(int)).tolist(),
    }


def summarize_traffic(traffics: Sequence[PeriodTraffic]) -> dict[str, float]:
    """Return the means over all gateways, and the most batches of one."""
    figures = {
        f"{item.name}_per_gateway": float(np.mean([getattr(traffic, item.name) for traffic in traffics]))
        for item in dataclasses.fields(PeriodTraffic)
    }
    batch_counts = np.array([traffic.batch_count for traffic in traffics])
    return figures | {
        "uploading_gateway_count": int(np.count_nonzero(batch_counts)),
        "max_gateway_batch_count": int(batch_counts.max()),
    }


def _describe_reconnection(records: Sequence[RoundRecord], opening_s: float) -> dict[str, float]:
    """Return when the gateways that opened a stream during the round had their first."""
    times_s = [record.connected_at_s - opening_s for record in records if record.handshake_count]
    return {f"connected_p{rank}_s": float(np.percentile(times_s, rank)) for rank in (50, 99) if times_s}


def _list_item_times(arrays: Iterable[Sequence[float]]) -> np.ndarray:
    """Return one (sent, answered) per check-in or update."""
    rows = np.concatenate(list(arrays)).reshape(-1, 3)
    return rows[:, :2].repeat(rows[:, 2].astype(int), axis=0)


def _describe_latency(times_s: np.ndarray) -> dict[str, float]:
    p50_s, p99_s, max_s = np.quantile(np.diff(times_s) if len(times_s) else 0.0, [0.5, 0.99, 1]).tolist()
    return {"p50_s": p50_s, "p99_s": p99_s, "max_s": max_s, "count": len(times_s)}
