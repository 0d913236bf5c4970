"""The labels and definitions of the measures, for the terminal and the HTML report."""

from joulefed.protocol.outcomes import PolicyName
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
TERM_DEFINITIONS = {
    "round, quorum": (
        "A round collects model updates from the sensors. If the quorum of updates arrives by the deadline, "
        "it publishes a new model version. Otherwise it is abandoned, and its updates are discarded."
    ),
    "job, offload": "A job computes one update. An offloaded job runs on the gateway, not on the sensor.",
    "publish delay": "Time from a round's opening until its version is committed. Lower is better.",
    "round delay": "Time from a round's opening until 99% of the running gateways hold its version.",
    "p50, p95, p99": "The value that 50%, 95% or 99% of the cases do not exceed.",
    "energy per update": "All energy that sensors spend on jobs, messages and listening, per applied update.",
    "brown-out": "A sensor runs out of energy and restarts.",
    "daily coverage": (
        "The fraction of sensors, or farms, with an applied update in a day, among those that harvest "
        "enough for one. Higher is better."
    ),
    "observation delay": "Rounds from a new scouting result until an update that includes it is applied.",
    "budget and capacity violations": (
        "Jobs that would use a sensor's energy reserve, and offloads beyond a gateway's capacity. "
        "Both should be 0."
    ),
    "load oscillation": "Mean change of a gateway's job count between rounds, relative to its capacity.",
    "low battery": "One that holds less than a fifth of its capacity.",
    "shortened life": "A primary cell ran a job, and now holds too little for the rest of its service life.",
    "held-out loss": "The model's error on examples that no sensor trains on. Lower is better.",
}
POLICY_DEFINITIONS = {
    PolicyName.INCREMENTAL: "The default. It decides at each check-in, from a forecast of the round.",
    PolicyName.BATCH: "It waits until the sensors have woken, then plans local and offloaded jobs at once.",
    PolicyName.RANDOM: "A reference: randomly chosen sensors train locally.",
    PolicyName.FEDCS: "A reference: the fastest sensors train locally.",
    PolicyName.GREEDY: "A reference: each sensor takes its own best option, without coordination.",
}


def format_measure(measures: Measures, key: str) -> str:
    value = getattr(measures, key)
    return "-" if value is None else format(value, MEASURE_FORMATS[key][1])


def format_measure_rows(*runs: Measures) -> list[list[str]]:
    """Return one row per measure: its label, then its value in each of `runs`."""
    rows = [
        [label, *(format_measure(run, key) for run in runs)] for key, (label, _) in MEASURE_FORMATS.items()
    ]
    if len(runs[0].models) > 1:
        for models in zip(*(run.models for run in runs), strict=True):
            rows.append(
                [f"versions of {models[0].name}", *(f"{model.published_count:,}" for model in models)]
            )
    return rows
