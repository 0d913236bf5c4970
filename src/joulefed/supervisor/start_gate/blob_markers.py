"""Two files that say whether a replica's blobs can be used at a start: their etcd cluster, and a stop proof.

A starting replica needs the listings of enough peers to find every blob that an old disk could lack, so it
waits while another replica of its group is lost. After a clean stop it need not. The *stop proof* has the
revisions of its groups' epochs, and is written once the workers have exited. Every worker process raises
those epochs before it accepts a write. So while one of them still has that revision, no worker has run since,
and this disk, or any copy of it that has the proof, holds every blob that the replica has acknowledged.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from joulefed.config import ReplicaConfig
from joulefed.runtime.fsync import replace_file
from joulefed.storage.metadata import Snapshot, get_revision, list_group_epoch_keys, parse_membership
from joulefed.supervisor.bootstrap import set_aside_blobs

CLUSTER_ID_FILE_NAME = "etcd-cluster-id"


def bind_blobs_to_cluster(config: ReplicaConfig, cluster_id: int) -> None:
    """Set aside the blobs if they are of another etcd cluster. A damaged file proves nothing."""
    path = config.data_directory / CLUSTER_ID_FILE_NAME
    stored = path.read_bytes() if path.exists() else b""
    expected = b"%016x\n" % cluster_id * 2  # Twice, so that damage cannot turn it into another id.
    if stored != expected:
        lines = stored.split()
        if len(lines) == 2 and lines[0] == lines[1]:
            set_aside_blobs(config)
            replace_file(path, expected)
        else:
            with suppress(OSError):  # A replica with a full disk still serves.
                replace_file(path, expected)


def write_stop_proof(config: ReplicaConfig, snapshot: Snapshot) -> None:
    """The workers must have caught up, and then exited. An outdated `snapshot` only gives a void proof."""
    revisions = _select_epoch_revisions(config.name, snapshot)
    if revisions:
        replace_file(_get_stop_proof_path(config), _encode_revisions(revisions))


def has_stop_proof(config: ReplicaConfig, snapshot: Snapshot) -> bool:
    """`snapshot` must have been read since the workers last ran."""
    with suppress(OSError, msgspec.DecodeError):
        content = _get_stop_proof_path(config).read_bytes()
        stored, copy = msgspec.json.decode(content, type=tuple[dict[str, int], dict[str, int]])
        revisions = _select_epoch_revisions(config.name, snapshot)
        return stored == copy and not stored.items().isdisjoint(revisions.items())
    return False


def _encode_revisions(revisions: dict[str, int]) -> bytes:
    """Twice, so that damage cannot turn a revision into a later one."""
    return msgspec.json.encode([revisions, revisions])


def _get_stop_proof_path(config: ReplicaConfig) -> Path:
    """The proof is deleted, replaced or set aside together with the blobs."""
    return config.data_directory / "blobs" / "stop-proof"


def _select_epoch_revisions(name: str, snapshot: Snapshot) -> dict[str, int]:
    membership = parse_membership(snapshot)
    keys = list_group_epoch_keys(membership, name) if membership else []
    return {key: get_revision(snapshot, key) for key in keys if key in snapshot}
