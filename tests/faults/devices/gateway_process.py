"""The process of one real gateway daemon."""

import asyncio
import contextlib
import sys
from pathlib import Path

from joulefed.config import save_config
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol.codec import compute_partition
from tests.faults.devices import recording_gateway
from tests.faults.devices.recording_gateway import NonceUsed, ReplyReceived, RequestSent, parse_event
from tests.faults.history import Exchange, History
from tests.faults.injection.control import REPOSITORY_DIRECTORY, map_control
from tests.faults.injection.disk import Disk

_MAX_EVENT_BYTES = 2**24


class GatewayProcess:
    def __init__(self, directory: Path, config: GatewayConfig, history: History) -> None:
        self.config = config
        self.disk = Disk(config.data_directory, directory, map_control(directory))
        self.lock = asyncio.Lock()  # While a fault holds it, the daemon is not restarted.
        self.process: asyncio.subprocess.Process | None = None
        self._directory = directory
        self._history = history
        save_config(directory / "gateway.toml", config)

    async def keep_running(self) -> None:
        """Run the daemon, and restart it whenever it exits."""
        while True:
            async with self.lock:
                await self._start_process()
            try:
                await self._record_events(self.process.stdout)
            finally:
                await self.kill()

    async def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        await self.process.wait()

    async def _start_process(self) -> None:
        arguments = ["gateway", "run", "--config", self._directory / "gateway.toml"]
        with (self._directory / "gateway.log").open("ab") as log:
            self.process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", recording_gateway.__name__, *arguments),
                cwd=REPOSITORY_DIRECTORY,
                stdout=asyncio.subprocess.PIPE,
                stderr=log,
                limit=_MAX_EVENT_BYTES,
            )

    async def _record_events(self, stream: asyncio.StreamReader) -> None:
        config = self.config
        partition = compute_partition(config.farm_id, config.partition_count)
        replicas = {replica.get_worker_url(partition): replica.name for replica in config.replicas}
        exchanges = {}
        while (line := await stream.readline()).endswith(b"\n"):
            match parse_event(line):
                case RequestSent(number, time_s, url, request):
                    exchanges[number] = Exchange(
                        config.farm_id, config.gateway_id, replicas[url], request, time_s
                    )
                    self._history.exchanges.append(exchanges[number])
                case ReplyReceived(number, time_s, reply):
                    exchanges[number].reply, exchanges[number].received_at_s = reply, time_s
                case NonceUsed(digest):
                    self._history.nonce_digests.append(digest)
