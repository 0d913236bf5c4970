"""Attribution of the workers' event loop time to causes, from stack samples that py-spy takes."""

import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from joulefed.errors import InputError

SAMPLES_PER_S = 37  # Each sampler then takes about an eighth of a core from the generator.
# A sample belongs to the first cause with a pattern in any of its frames, "function (path:line)".
CAUSES = {
    "checkpoints": ("checkpoint",),
    "publishing": ("worker/leader.py", "log/publishing.py", "worker/sums.py"),
    "standby_replay": ("log/replay.py",),
    "version_fetches": ("gateway/fetches.py", "gateway/link_pacing.py"),
    "update_batches": ("learning/", "state/batches.py", "_apply_batches"),
    "planning": ("planner/",),
    "segments": ("coordinator/state/",),
    "metadata": ("etcd_store.py", "worker/views.py", "worker/transactions.py"),
    "blobs": ("storage/",),
    "http": ("aiohttp/",),
    "requests": ("coordinator/api/", "runtime/frames.py"),
    "worker_loops": ("coordinator/worker/", "coordinator/log/"),
}
NATIVE_CAUSE = "sockets_and_tls"  # The event loop itself, outside every Python callback.


class Profile:
    """Samples `process_ids` until `stop_sampling`. The files in `output_directory` are collapsed stacks."""

    def __init__(self, process_ids: Iterable[int], output_directory: Path) -> None:
        if shutil.which("py-spy") is None:
            raise InputError("--profile-dir requires py-spy on PATH: run pip install py-spy")
        output_directory.mkdir(parents=True)
        self._output_directory = output_directory
        command = f"py-spy record --nonblocking --full-filenames --format raw --rate {SAMPLES_PER_S}".split()
        self._samplers = [
            subprocess.Popen(
                [*command, "--pid", str(process_id), "--output", output_directory / f"{process_id}.txt"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for process_id in process_ids
        ]

    def stop_sampling(self) -> None:
        for sampler in self._samplers:
            sampler.send_signal(signal.SIGINT)

    def compute_fractions(self) -> dict[str, float]:
        """Return each cause's fraction of the samples in which an event loop was running."""
        for sampler in self._samplers:
            sampler.wait()
        counts: Counter[str] = Counter()
        for path in self._output_directory.iterdir():
            for line in path.read_text(errors="replace").splitlines():
                stack, _, count = line.rpartition(" ")
                if "coordinator/__main__.py" in stack:
                    counts[find_cause(stack)] += int(count)
        return {cause: count / counts.total() for cause, count in counts.items()} or {NATIVE_CAUSE: 1.0}


def find_cause(stack: str) -> str:
    matches = (cause for cause, patterns in CAUSES.items() if any(item in stack for item in patterns))
    return next(matches, NATIVE_CAUSE)
