"""A fleet of scripted gateways on farms of uneven size."""

import asyncio
import random
from collections.abc import Callable

import msgspec

from joulefed.clock import Clock
from joulefed.deployment.local import LocalCluster
from joulefed.gateway.round.core import RoundCore
from joulefed.protocol.messages import Batch, Decisions
from tests.faults.history import Exchange, History
from tests.faults.workload.batches import BatchFactory
from tests.faults.workload.client import ProbingClient, ProductClient, Recorder
from tests.faults.workload.erratic_gateway import ErraticGateway
from tests.faults.workload.gateway import FleetContext, WorkloadGateway
from tests.faults.workload.sensor import CellSensor, ScriptedSensor

_FARM_SIZE_SIGMA = 0.7
_CELL_COUNT = 3  # Per gateway, on top of `sensor_count`.
_READ_INTERVAL_S = 0.15


class FleetShape(msgspec.Struct, frozen=True):
    sensor_count: int = 400
    farm_count: int = 7  # Every fourth farm has two gateways.
    capacity: int = 20
    old_gateway_interval: int = 4  # One in so many numbers no reports, and so takes no offers.
    is_erratic: bool = True  # False: gateways send only valid requests, and use the product's client.
    dense_fraction: float = 0.0  # Of the batches: every member has updated the whole model.
    # Gateways that take offers declare their sensors and slices, and their round core times their batches.
    declares_sensors: bool = False


class ScriptedFleet:
    def __init__(
        self,
        cluster: LocalCluster,
        history: History,
        shape: FleetShape,
        seed: int,
        core_type: type[RoundCore],
    ) -> None:
        generator = random.Random(seed)
        batches = BatchFactory(history.layout, seed, history.settings.precision_bits, shape.dense_fraction)
        self.context = FleetContext(
            history.layout, Clock(history.time_scale), generator, batches, shape.capacity, history, core_type
        )
        self.context.declares_sensors = shape.declares_sensors
        self.context.has_dense_slices = shape.dense_fraction == 1
        self._cluster = cluster
        self._history = history
        self._shape = shape
        self._clients: dict[str, ProbingClient | ProductClient] = {}
        self._waiters: dict[asyncio.Future, Callable[[Exchange], bool]] = {}
        shares = [generator.lognormvariate(0, _FARM_SIZE_SIGMA) for _ in range(shape.farm_count)]
        self.sensors: list[ScriptedSensor] = []
        self.farm_ids = [f"farm-{index}" for index in range(shape.farm_count)]
        for index, share in enumerate(shares):
            gateway_ids = [f"gateway-{index}{suffix}" for suffix in ("a" if index % 4 else "ab")]
            sensor_count = round(shape.sensor_count * share / sum(shares) / len(gateway_ids))
            for gateway_id in gateway_ids:
                sensor_ids = [f"sensor-{number}@{gateway_id}" for number in range(sensor_count)]
                sensors = [
                    ScriptedSensor(sensor_id, gateway_ids, generator, history) for sensor_id in sensor_ids
                ]
                sensors += [
                    CellSensor(f"cell-{number}@{gateway_id}", gateway_ids, generator, history)
                    for number in range(_CELL_COUNT if shape.is_erratic else 0)
                ]
                self.sensors += sensors
                self._add_gateway(self.farm_ids[index], gateway_id, sensors)

    async def start(self) -> None:
        gateways = list(self.context.gateways.values())
        await asyncio.gather(*(gateway.register(self._shape.capacity) for gateway in gateways))
        for gateway in gateways:
            self.context.start_task(gateway.watch_rounds(gateway.watch_timeout_s))
        if self._shape.is_erratic:
            self.context.start_task(self._read_versions())

    async def stop(self) -> None:
        while self.context.tasks:
            for task in self.context.tasks:
                task.cancel()
            await asyncio.wait(self.context.tasks, timeout=1.0)

    async def close(self) -> None:
        await self.stop()
        await asyncio.gather(*(client.close() for client in self._clients.values()))

    def state_generation(self, generation: int) -> None:
        """Make the clients that store no member list act as if they had stored `generation`."""
        for client in self._clients.values():
            if isinstance(client, ProbingClient):
                client.state_generation(generation)

    async def resend_batches(self) -> None:
        """Send every batch again, which resolves unknown outcomes and shows whether others have changed."""
        uploads = {
            (item.gateway_id, id(item.request)): item for item in self._history.select_exchanges(Batch)
        }
        limits = {gateway_id: asyncio.Semaphore(16) for gateway_id in self._clients}

        async def resend_batch(exchange: Exchange) -> None:
            async with limits[exchange.gateway_id]:
                await self._clients[exchange.gateway_id].send_request(exchange.request)

        await asyncio.gather(*map(resend_batch, uploads.values()))

    async def wait_for_exchange(self, matches: Callable[[Exchange], bool]) -> Exchange:
        """Return the next answered exchange that `matches`."""
        future = asyncio.get_running_loop().create_future()
        self._waiters[future] = matches
        try:
            return await future
        finally:
            del self._waiters[future]

    async def wait_for_decisions(self) -> None:
        """Wait until every gateway of the initial farms has received new decisions."""
        gateway_ids = {name for name in self.context.gateways if name.startswith("gateway-")}

        def is_last_gateway(exchange: Exchange) -> bool:
            if isinstance(exchange.reply, Decisions):
                gateway_ids.discard(exchange.gateway_id)
            return not gateway_ids

        await self.wait_for_exchange(is_last_gateway)

    def reconnect_probing_clients(self) -> None:
        """Unlike the product's client, they never replace a silent stream by themselves."""
        for client in self._clients.values():
            if isinstance(client, ProbingClient):
                client.close_streams()

    def add_client(
        self, farm_id: str, gateway_id: str, is_probing: bool = True
    ) -> ProbingClient | ProductClient:
        config = self._cluster.issue_gateway_config(farm_id, gateway_id)
        recorder = Recorder(self._history, farm_id, gateway_id, self._notify_waiters)
        if is_probing:
            self._clients[gateway_id] = ProbingClient(
                config, recorder, self.context.generator, self._cluster.replica_configs
            )
        else:
            self._clients[gateway_id] = ProductClient(config, recorder)
        return self._clients[gateway_id]

    def _add_gateway(self, farm_id: str, gateway_id: str, sensors: list[ScriptedSensor]) -> None:
        """Of erratic gateways, every third uses the product's client, and every third fetches copies."""
        variant = len(self.context.gateways) % 3 if self._shape.is_erratic else 2
        takes_offers = (len(self.context.gateways) + 2) % self._shape.old_gateway_interval != 0
        gateway_type = ErraticGateway if self._shape.is_erratic else WorkloadGateway
        client = self.add_client(farm_id, gateway_id, is_probing=variant != 2)
        self.context.gateways[gateway_id] = gateway_type(
            self.context, farm_id, gateway_id, client, sensors, takes_offers
        )
        self.context.gateways[gateway_id].fetches_steps = variant != 0

    def _notify_waiters(self, exchange: Exchange) -> None:
        for future, matches in self._waiters.items():
            if not future.done() and matches(exchange):
                future.set_result(exchange)

    async def _read_versions(self) -> None:
        """Fetch from each replica like a gateway with a new disk, which `min_version` does not protect."""
        readers = [
            (gateway, self._clients[gateway_id])
            for gateway_id, gateway in self.context.gateways.items()
            if isinstance(self._clients[gateway_id], ProbingClient)
        ]
        while True:
            for replica in self._cluster.replica_configs:
                gateway, client = self.context.generator.choice(readers)
                self.context.start_task(client.send_attempt(replica, gateway.create_fetch(min_version=0)))
            await asyncio.sleep(_READ_INTERVAL_S)
