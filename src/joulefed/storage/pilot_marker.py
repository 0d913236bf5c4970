"""A file that exists from a replica's restart until an operator or a peer shows that it missed no growth.

A growth waits for every unrevoked gateway that may have connected, so those would refuse an outdated replica,
as would its operator. A new gateway could not tell, and must wait for the operator. Only a cluster of one or
two active replicas creates this file.
"""

from contextlib import suppress
from pathlib import Path

from joulefed.config import ReplicaConfig

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
BOOTSTRAP_FILE_NAME = "bootstrap-boot-id"


def get_pilot_marker_path(config: ReplicaConfig) -> Path:
    return config.data_directory / "unconfirmed"


def record_bootstrap(config: ReplicaConfig) -> None:
    with suppress(OSError):
        (config.data_directory / BOOTSTRAP_FILE_NAME).write_bytes(BOOT_ID_PATH.read_bytes())


def has_rebooted_since_bootstrap(config: ReplicaConfig) -> bool:
    """Return True also if that is unknown. A machine that returns to a snapshot of its disk reboots."""
    with suppress(OSError):
        return (config.data_directory / BOOTSTRAP_FILE_NAME).read_bytes() != BOOT_ID_PATH.read_bytes()
    return True
