"""Where a round's time went: when each phase ended, what the machines did, and why the last were last."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from load.records import RoundRecord
from load.resources import ReplicaSamples

QUANTILES = {"p50_s": 0.5, "p90_s": 0.9, "p99_s": 0.99, "last_s": 1.0}
PHASE_NAMES = {
    "last_report": "last report answered",
    "last_receipt": "last batch acknowledged",
    "version": "version held",
}
GROUP_NAMES = {"first": "first 90%", "last": "last 10%"}
# The three parts of the time at which a gateway finished a phase.
CAUSE_NAMES = {
    "started_s": "their request started later",
    "link_s": "their own backhaul",
    "coordinator_s": "waiting for the coordinator",
}
LIMIT_TEMPLATE = """
Limit: {limit_s:.1f} s, the greater of the simulator's delay ({simulated_delay_s:.1f} s) and its publication \
({simulated_publish_s:.1f} s) plus {min_sending_s:.1f} s to send {version_bytes_per_gateway:,.0f} bytes to \
every gateway over the replicas' links."""
TRAFFIC_TEMPLATE = """\
Per gateway and period: {sent_bytes_per_gateway:,.0f} bytes sent, {received_bytes_per_gateway:,.0f} \
received, {report_count_per_gateway:.2f} reports and {batch_count_per_gateway:.2f} batches. \
{uploading_gateway_count:,} gateways sent {batch_count:,} batches, at most {max_gateway_batch_count} each. \
Jobs per update: {jobs_per_update:.2f}. Repeated: {repeated_bytes_per_gateway:,.0f} bytes per gateway, and \
{retransmitted_fraction:.1%} of the TCP segments from the generators' machines.
Replicas: {round_cpu_s:.0f} CPU-s until the version was held, and {deferred_cpu_s:.0f} in the next \
{deferred_duration_s:.0f} s. Takeovers from a healthy owner: {healthy_takeover_count}.
Generator: {generator_process_count} processes, {generator_cpu_s:.0f} CPU-s, {generator_rss_bytes:.3g} \
bytes. A gateway's longest lag: median {generator_lag_p50_s:.2f} s, at most {generator_lag_s:.2f} s."""


class _Exchange(NamedTuple):
    """A gateway's last exchange of a phase. That of a version starts at the publication."""

    record: RoundRecord
    start_s: float
    end_s: float


def compute_time_table(
    records: Sequence[RoundRecord],
    samples: Mapping[str, ReplicaSamples],
    opening_s: float,
    published_s: float,
) -> dict:
    exchanges = {
        "last_report": _list_last_exchanges(records, "report_rows", published_s),
        "last_receipt": _list_last_exchanges(records, "batch_rows", published_s),
        "version": [
            _Exchange(record, published_s, record.version_fetched_at_s)
            for record in records
            if not np.isnan(record.version_fetched_at_s)
        ],
    }
    phases = {name: _describe_phase(items, opening_s) for name, items in exchanges.items() if items}
    windows = {
        "until_publication": (opening_s, published_s),
        "until_90_percent": (published_s, opening_s + phases["version"]["p90_s"]),
    }
    loads = {
        window: {name: item.describe_load(*times_s) for name, item in samples.items()}
        for window, times_s in windows.items()
    }
    return {"phases": phases, "replicas": loads}


def _list_last_exchanges(
    records: Iterable[RoundRecord], attribute: str, published_s: float
) -> list[_Exchange]:
    exchanges = []
    for record in records:
        rows = getattr(record, attribute)
        times_s = [pair for pair in zip(rows[0::3], rows[1::3], strict=True) if pair[0] < published_s]
        if times_s:
            exchanges.append(_Exchange(record, *times_s[-1]))
    return exchanges


def _measure_link_time(exchange: _Exchange) -> float:
    times_s = exchange.record.link_busy_times_s
    overlaps_s = (
        min(end_s, exchange.end_s) - max(start_s, exchange.start_s)
        for start_s, end_s in zip(times_s[0::2], times_s[1::2], strict=True)
    )
    return sum(overlap_s for overlap_s in overlaps_s if overlap_s > 0)


def _describe_phase(exchanges: list[_Exchange], opening_s: float) -> dict:
    exchanges = sorted(exchanges, key=lambda exchange: exchange.end_s)
    ends_s = np.array([exchange.end_s for exchange in exchanges]) - opening_s
    starts_s = np.array([exchange.start_s for exchange in exchanges]) - opening_s
    link_times_s = np.array(list(map(_measure_link_time, exchanges)))
    columns = {
        "started_s": starts_s,
        "link_s": link_times_s,
        "coordinator_s": ends_s - starts_s - link_times_s,  # It includes the generator's lag.
        **{
            key: np.array([getattr(exchange.record, key) for exchange in exchanges])
            for key in ("lag_s", "backhaul_bps", "sensor_count")
        },
    }
    tail_index = int(0.9 * len(exchanges))
    first = {key: float(column[: max(tail_index, 1)].mean()) for key, column in columns.items()}
    last = {key: float(column[tail_index:].mean()) for key, column in columns.items()}
    return {
        "gateway_count": len(exchanges),
        **{key: float(np.quantile(ends_s, quantile)) for key, quantile in QUANTILES.items()},
        "first": first,
        "last": last,
        "tail_cause": max(CAUSE_NAMES, key=lambda key: last[key] - first[key]),
    }


def format_time_table(figures: dict, link_mbps: int | None) -> str:
    """Return the figures of `measure_round` as Markdown."""
    phases = figures["time_table"]["phases"]
    end_rows = [
        [PHASE_NAMES[name], phase["gateway_count"], *(phase[key] for key in QUANTILES)]
        for name, phase in phases.items()
    ]
    end_rows += [
        [
            f"wait of one {name}",
            "",
            figures[f"{key}_p50_s"],
            "",
            figures[f"{key}_p99_s"],
            figures[f"{key}_max_s"],
        ]
        for key, name in (("check_in", "check-in"), ("update", "update"))
    ]
    load_rows = [
        [window.replace("_", " "), name, *_format_load(load, link_mbps)]
        for window, loads in figures["time_table"]["replicas"].items()
        for name, load in loads.items()
    ]
    tail_rows = [
        [
            PHASE_NAMES[name],
            group_name,
            *(phase[group][key] for key in (*CAUSE_NAMES, "lag_s")),
            f"{phase[group]['backhaul_bps'] / 1e6:.1f}",
            f"{phase[group]['sensor_count']:.0f}",
            CAUSE_NAMES[phase["tail_cause"]] if group == "last" else "",
        ]
        for name, phase in phases.items()
        for group, group_name in GROUP_NAMES.items()
    ]
    sections = (
        _describe_delay(figures),
        _format_table("seconds | gateways | half | 90% | 99% | last", end_rows),
        _format_table(
            "window | replica | computing | busiest event loop | loops waiting for a core | disk wait | idle"
            " | written, MB | in, Mbit/s | out, Mbit/s",
            load_rows,
        ),
        _format_table(
            "last exchange, mean | gateways | started at, s | backhaul, s | coordinator, s"
            " | generator lag, s | Mbit/s | sensors | why last",
            tail_rows,
        ),
        TRAFFIC_TEMPLATE.format_map(figures),
    )
    return "\n" + "\n\n".join(sections) + "\n"


def _describe_delay(figures: dict) -> str:
    text = (
        f"Round {figures['round_id']}: 99% of {figures['gateway_count']:,} gateways held the version after "
        f"{figures['round_delay_s']:.1f} s. It was published after {figures['publish_delay_s']:.1f} s, "
        f"{figures['quorum_to_publish_s']:.2f} s after the quorum."
    )
    if figures.get("fault_delay_s") is not None:
        text += f" {figures['faulty_replica']} had a fault after {figures['fault_delay_s']:.1f} s."
    if "limit_s" in figures:
        text += LIMIT_TEMPLATE.format_map(figures)
    return text


def _format_load(load: dict[str, float], link_mbps: int | None) -> list[str]:
    idle_fraction = max(1 - load["cpu_fraction"] - load["disk_wait_fraction"], 0)
    rates_mbps = [load["received_bps"] / 1e6, load["sent_bps"] / 1e6]
    return [
        f"{load['cpu_fraction']:.0%}",
        f"{load['busiest_loop_fraction']:.0%}",
        f"{load['loops_waiting_for_a_core']:.1f}",
        f"{load['disk_wait_fraction']:.0%}",
        f"{idle_fraction:.0%}",
        f"{load['disk_bytes'] / 1e6:.0f}",
        *(f"{rate:.0f} ({rate / link_mbps:.0%})" if link_mbps else f"{rate:.0f}" for rate in rates_mbps),
    ]


def _format_table(header: str, rows: Iterable[Sequence[object]]) -> str:
    lines = [header, " | ".join(["---"] * (header.count("|") + 1))]
    lines += [
        " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row) for row in rows
    ]
    return "\n".join(f"| {line} |" for line in lines)
