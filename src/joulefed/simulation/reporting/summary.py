"""Measures as labelled text, for the terminal and the HTML report."""

from joulefed.simulation.reporting.measures import Measures

# Label and format specification of each measure.
MEASURE_FORMATS = {
    "round_count": ("rounds", ","),
    "published_count": ("rounds published", ","),
    "abandoned_count": ("rounds abandoned", ","),
    "lowered_quorum_count": ("opened with a lowered quorum", ","),
    "round_delay_p50_s": ("round delay p50 (s)", ".1f"),
    "round_delay_p99_s": ("round delay p99 (s)", ".1f"),
    "publish_delay_p50_s": ("publish delay p50 (s)", ".1f"),
    "publish_delay_p99_s": ("publish delay p99 (s)", ".1f"),
    "energy_per_update_j": ("energy per update (J)", ".3f"),
    "assigned_count": ("jobs assigned", ","),
    "offload_count": ("jobs offloaded", ","),
    "applied_count": ("updates applied", ","),
    "job_brownout_count": ("brown-outs during a job", ","),
    "daily_coverage": ("daily coverage of sensors", ".1%"),
    "daily_farm_coverage": ("daily coverage of farms", ".1%"),
    "observation_delay_p95_rounds": ("observation delay p95 (rounds)", ".0f"),
    "budget_violation_count": ("budget violations", ","),
    "capacity_violation_count": ("capacity violations", ","),
    "max_gateway_job_count": ("most jobs on one gateway", ","),
    "load_oscillation": ("load oscillation", ".3f"),
    "sensor_messages_per_round": ("messages per sensor and round", ".2f"),
    "backhaul_requests_per_round": ("requests per gateway and round", ".1f"),
    "low_charge_energy_fraction": ("job energy from low batteries", ".1%"),
    "shortened_life_count": ("cells with a shortened life", ","),
}


def format_measure(measures: Measures, key: str) -> str:
    value = getattr(measures, key)
    return "-" if value is None else format(value, MEASURE_FORMATS[key][1])


def format_measure_rows(*runs: Measures) -> list[list[str]]:
    """Return one row per measure: its label, then its value in each of `runs`."""
    return [
        [label, *(format_measure(run, key) for run in runs)] for key, (label, _) in MEASURE_FORMATS.items()
    ]
