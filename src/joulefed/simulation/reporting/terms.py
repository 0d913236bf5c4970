"""Definitions of the terms in the HTML report."""

from joulefed.protocol.outcomes import PolicyName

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
