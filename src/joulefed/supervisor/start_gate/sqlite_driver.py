"""The start gate's I/O for a single replica, which has no peer to compare its disk with."""

from joulefed.config import ReplicaConfig
from joulefed.errors import InputError
from joulefed.storage.factory import SQLITE_FILE_NAME
from joulefed.storage.metadata import EPOCH_KEY, increment_epoch
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.supervisor.start_gate.driver import GateDriver
from joulefed.supervisor.start_gate.gate import Disk, Event, GateState, Phase, RaftPosition, Signal
from joulefed.supervisor.workers import WorkerGroup


class SqliteGateDriver(GateDriver):
    def __init__(self, config: ReplicaConfig, workers: WorkerGroup) -> None:
        self._path = config.data_directory / SQLITE_FILE_NAME
        if not self._path.exists():
            raise InputError(
                f"data_directory={config.data_directory} holds no cluster: "
                "run `joulefed cluster bootstrap` for a new one, or `joulefed cluster restore`"
            )
        super().__init__(config, workers, SqliteStore(self._path))

    async def run_phase(self, state: GateState) -> Event:
        match state.phase:
            case Phase.INSPECTING | Phase.UNREADABLE | Phase.REMOVED:
                # SQLite opens a truncated file as a new database, which would publish version 0 again.
                if EPOCH_KEY not in await self.store.read_snapshot():
                    raise InputError(
                        f"{self._path} is empty: run `joulefed cluster restore` on an empty directory"
                    )
                return Disk(RaftPosition(0, 0, frozenset(), term=0, index=0))
            case Phase.WAITING:
                return Signal.START_GRANTED
            case Phase.STARTING | Phase.JOINING:
                await increment_epoch(self.store)
                await self.read_metadata()
                return Signal.CAUGHT_UP
            case Phase.SERVING:
                return await self._supervise_workers()

    async def close(self) -> None:
        await self.client.close()
        await self.store.close()
