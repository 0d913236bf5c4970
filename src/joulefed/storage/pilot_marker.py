"""A file that exists from a pilot's restart until a client has shown that the pilot has not grown since.

A growth waits for the gateways that have relayed a check-in, so those would refuse an outdated pilot, as
would its operator. Any other gateway could not tell, and must wait for one of them.
"""

from pathlib import Path

from joulefed.config import ReplicaConfig


def get_pilot_marker_path(config: ReplicaConfig) -> Path:
    return config.data_directory / "unconfirmed"
