"""A lower bound on a round's CPU time, bytes, fsyncs and swaps, from the measured cost of each primitive.

The bound counts only work in the kernel and in native libraries: no interpreter, event loop, planner or etcd.
"""

import argparse
import itertools
import math
import socket
import ssl
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from joulefed.coordinator.state.scheduling import choose_commit_interval
from joulefed.deployment.certificates import Authority
from joulefed.deployment.local import LOOPBACK_HOST
from joulefed.deployment.specification import choose_partition_count
from joulefed.learning.rounding import decode_rounded, encode_rounded, round_blocks
from joulefed.planner.types import DECISION_DTYPE, REPORT_DTYPE
from joulefed.protocol.codec import decode_request, encode_message
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import CheckIn, CheckIns, Decision
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.storage.blobs import LocalBlobStore, compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.tls import create_client_context, create_server_context
from load.command_line import run_benchmark
from load.testbed import REPLICA_COUNT

MODEL_BYTES = 2**21
SLICE_BYTES = 4096
ROUND_S = 48.0
REQUESTS_PER_GATEWAY = 18  # Reports, update batches, the fetch and the round notices.
OFFERS_PER_UPDATE = 2
ROUNDED_FRACTION = 0.03  # Of their float32 size: the built-in trainer's blocks at 4 bits, compressed.
ROUNDED_MODEL = encode_rounded(round_blocks(np.random.default_rng(1).normal(size=(2048, 256)), 4, b"seed"))
SMALL_MESSAGE = bytes(256)
LARGE_MESSAGE = bytes(2**15)
CHECK_IN = CheckIn("sensor-123456", 0, 1, 10.0, 100.0, 0, {"gateway-1234-0": 1e6})
DECISION = Decision(Mode.SIT_OUT, DecisionReason.NOT_NEEDED)


class Workload(NamedTuple):
    check_in_count: int
    request_count: float
    update_bytes: float
    model_bytes: float  # Of all gateways' fetches.
    commit_count: float
    rounded_value_bytes: float = 0  # The float32 size of the rounded batches, which the owner decodes.


def describe_storm(sensor_count: int) -> Workload:
    """A round of the reference fleet with offers, from the announcement until the version is held."""
    gateway_count, update_count = sensor_count * 300 / 40_000, sensor_count / 4
    partition_count = choose_partition_count(sensor_count)
    used_fraction = -math.expm1(-sensor_count / gateway_count * 0.75 * SLICE_BYTES / MODEL_BYTES)
    return Workload(
        check_in_count=round(sensor_count + OFFERS_PER_UPDATE * update_count),  # An offer costs as much.
        request_count=gateway_count * REQUESTS_PER_GATEWAY,
        update_bytes=update_count * SLICE_BYTES * ROUNDED_FRACTION,
        model_bytes=gateway_count * used_fraction * MODEL_BYTES * ROUNDED_FRACTION,
        commit_count=partition_count * ROUND_S / choose_commit_interval(partition_count),
        rounded_value_bytes=update_count * SLICE_BYTES,
    )


DENSE_BYTES, ROUNDED_DENSE_BYTES = 300 * MODEL_BYTES, 300 * len(ROUNDED_MODEL)
WORKLOADS = {
    **{f"sensors_{count}": describe_storm(count) for count in (40_000, 1_000_000, 3_000_000)},
    "dense_300": Workload(300, 1200, DENSE_BYTES, DENSE_BYTES, 300 / 8),
    "dense_300_at_4_bits": Workload(300, 1200, ROUNDED_DENSE_BYTES, ROUNDED_DENSE_BYTES, 8, DENSE_BYTES),
}


def measure_cpu_cost(operation: Callable[[], object], call_count: int) -> float:
    """Return the CPU seconds per call in the best of five series."""
    costs_s = []
    for _ in range(5):
        start_s = time.thread_time()
        for _ in range(call_count):
            operation()
        costs_s.append((time.thread_time() - start_s) / call_count)
    return min(costs_s)


def connect_tls_sockets(directory: Path) -> tuple[ssl.SSLSocket, ssl.SSLSocket]:
    authority = Authority.create(directory / "authority")
    files = authority.issue_certificate(directory, Role.REPLICA, "replica", host=LOOPBACK_HOST)
    with socket.create_server((LOOPBACK_HOST, 0)) as listener, ThreadPoolExecutor(1) as executor:
        client = socket.create_connection(listener.getsockname())
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        server = executor.submit(
            create_server_context(files).wrap_socket, listener.accept()[0], server_side=True
        )
        return create_client_context(files).wrap_socket(
            client, server_hostname=LOOPBACK_HOST
        ), server.result()


def measure_primitives(directory: Path) -> dict[str, float]:
    """Return CPU seconds per unit. A TLS cost is that of one send and one receive."""
    sender, receiver = connect_tls_sockets(directory)
    store, numbers = LocalBlobStore(directory, 0), itertools.count()

    def transfer_message(message: bytes) -> None:
        sender.sendall(message)
        remaining_bytes = len(message)
        while remaining_bytes:
            remaining_bytes -= len(receiver.recv(remaining_bytes))

    def write_blob(data: bytes) -> None:
        store.write_blob(BlobRef(0, BlobKind.SEGMENT, 0, f"{next(numbers):064x}"), data)

    values, totals = np.ones(MODEL_BYTES // 4, np.float32), np.zeros(MODEL_BYTES // 4)
    model = values.tobytes()
    request, decisions = encode_message(CheckIns(0, [CHECK_IN] * 100)), [DECISION] * 100
    with sender, receiver:
        return {
            "tls_message_s": measure_cpu_cost(lambda: transfer_message(SMALL_MESSAGE), 1000),
            "tls_byte_s": measure_cpu_cost(lambda: transfer_message(LARGE_MESSAGE), 200) / len(LARGE_MESSAGE),
            "check_in_codec_s": measure_cpu_cost(
                lambda: (decode_request(request), encode_message(decisions)), 100
            )
            / 100,
            "digest_byte_s": measure_cpu_cost(lambda: compute_digest(model), 10) / MODEL_BYTES,
            "accumulate_byte_s": measure_cpu_cost(lambda: np.add(totals, values, totals), 10) / MODEL_BYTES,
            "rounded_decode_s": measure_cpu_cost(
                lambda: decode_rounded(ROUNDED_MODEL, 2048, 256, 4).to_values(), 10
            ),
            "blob_write_s": measure_cpu_cost(lambda: write_blob(SMALL_MESSAGE), 20),
            "blob_byte_s": measure_cpu_cost(lambda: write_blob(model), 10) / MODEL_BYTES,
        }


def compute_bounds(workload: Workload, costs: dict[str, float]) -> dict[str, float]:
    """Return the totals of all replicas."""
    log_bytes = workload.update_bytes + workload.check_in_count * (
        REPORT_DTYPE.itemsize + DECISION_DTYPE.itemsize
    )
    peer_bytes = (REPLICA_COUNT - 1) * log_bytes
    received_bytes = (
        peer_bytes + workload.update_bytes + workload.check_in_count * len(encode_message(CHECK_IN))
    )
    sent_bytes = peer_bytes + workload.model_bytes + workload.check_in_count * len(encode_message(DECISION))
    cpu_s = (
        workload.request_count * costs["tls_message_s"]
        + (received_bytes + sent_bytes) / 2 * costs["tls_byte_s"]
        + workload.check_in_count * costs["check_in_codec_s"]
        + (workload.rounded_value_bytes or workload.update_bytes) * costs["accumulate_byte_s"]
        + workload.rounded_value_bytes / MODEL_BYTES * costs["rounded_decode_s"]
        + REPLICA_COUNT * log_bytes * (costs["digest_byte_s"] + costs["blob_byte_s"])
        + REPLICA_COUNT * workload.commit_count * costs["blob_write_s"]
    )
    return {
        "cpu_s": cpu_s,
        "request_count": round(workload.request_count),
        "received_bytes": round(received_bytes),
        "sent_bytes": round(sent_bytes),
        "disk_bytes": round(REPLICA_COUNT * log_bytes),
        "swap_count": round(workload.commit_count),
        "fsync_count": round(3 * REPLICA_COUNT * workload.commit_count),  # File, directory and etcd's log.
    }


async def measure_roofline(_: argparse.Namespace) -> dict:
    with tempfile.TemporaryDirectory() as directory:
        costs = measure_primitives(Path(directory))
    return {"costs": costs, **{name: compute_bounds(workload, costs) for name, workload in WORKLOADS.items()}}


if __name__ == "__main__":
    run_benchmark(argparse.ArgumentParser(description=__doc__), measure_roofline)
