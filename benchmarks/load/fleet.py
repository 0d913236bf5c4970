"""The gateways of a scenario's farms, dealt to the generator processes."""

import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig
from joulefed.simulation.world.devices import draw_devices, draw_farm_sizes
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import EventKind, Scenario
from load.command_line import report_progress
from load.farms import GeneratedFarm
from load.gateway import GeneratedGateway
from load.testbed import Testbed
from load.updates import TrainedUpdates, UpdateSource


class FarmGateway(GeneratedGateway):
    """`siblings` is one list per farm, to which each of its gateways appends itself in the order of slots."""

    update_source_type: type[UpdateSource] = TrainedUpdates

    def __init__(
        self,
        config: ClientConfig,
        farm: GeneratedFarm,
        siblings: list["FarmGateway"],
        transport: GatewayTransport | None = None,
    ) -> None:
        self.farm = farm
        self.slot = len(siblings)
        self.siblings = siblings
        siblings.append(self)
        layout = farm.scenario.model.layout
        updates = self.update_source_type(
            farm.sensor_ids, farm.slices, layout, farm.gateway_indexes[self.slot]
        )
        super().__init__(config, farm.farm_id, farm.gateway_profiles[self.slot], layout, updates, transport)
        self.saved_batches = siblings[0].saved_batches  # The limit on a farm's weight covers them all.


class GatewayKind(NamedTuple):
    """A class that each generator process composes, because a composed class cannot be pickled."""

    bases: tuple[type[FarmGateway], ...]
    attributes: dict[str, object]

    def create_type(self) -> type[FarmGateway]:
        return type("ComposedGateway", self.bases, self.attributes)


async def connect_fleet(testbed: Testbed, scenario: Scenario, kind: type[FarmGateway] | GatewayKind) -> dict:
    """Create one gateway of `kind` per gateway of `scenario`. Return the figures of their connection."""
    started_at_s = time.monotonic()
    report_progress(f"connecting {scenario.farm_count * scenario.fleet.gateways_per_farm} gateways")
    # By descending size, so that dealing the farms out balances the generator processes.
    farms = np.argsort(-draw_farm_sizes(scenario), kind="stable").tolist()
    factory = partial(_create_gateways, scenario, kind, testbed.issue_gateway_config)
    await testbed.generators.create_actors(factory, farms)
    report_progress(f"created after {time.monotonic() - started_at_s:.0f} s")
    earlier_takeovers, _ = testbed.count_log_events()
    delays_s, sizes_bytes = np.transpose(await testbed.generators.call_actors(FarmGateway.measure_connection))
    takeovers, _ = testbed.count_log_events()
    figures = {f"held_p{rank}_s": float(np.percentile(delays_s, rank)) for rank in (50, 90, 99, 100)}
    figures["fetched_bytes"] = int(sizes_bytes.sum())
    figures["takeover_count"] = (takeovers - earlier_takeovers).total()
    if testbed.link_mbps:
        total_bps = 1e6 * testbed.link_mbps * len(testbed.client_config.replicas)
        figures["min_sending_s"] = 8 * figures["fetched_bytes"] / total_bps
    report_progress(f"connected: {' '.join(f'{key}={value:.4g}' for key, value in figures.items())}")
    return figures


def _create_gateways(
    scenario: Scenario,
    kind: type[FarmGateway] | GatewayKind,
    issue_config: Callable[[str, str], ClientConfig],
    farm_indexes: list[int],
) -> list[FarmGateway]:
    # As in the simulator, no request arrives during an outage of the coordinator. Its replicas keep running.
    events = tuple(
        replace(event, kind=EventKind.BACKHAUL_SCALE, value=0.0)
        if event.kind is EventKind.COORDINATOR_OUTAGE
        else event
        for event in scenario.event
    )
    sensor_farms = np.repeat(np.arange(scenario.farm_count), draw_farm_sizes(scenario))
    fleet_indexes = np.flatnonzero(np.isin(sensor_farms, farm_indexes))
    world = World(replace(scenario, event=events), draw_devices(scenario, fleet_indexes))
    profiles = world.build_sensor_profiles()
    gateway_type = kind.create_type() if isinstance(kind, GatewayKind) else kind
    gateways = []
    for index in farm_indexes:
        rows = np.arange(*world.sensors.farm.searchsorted([index, index + 1]))
        farm = GeneratedFarm(world, index, rows, profiles[rows])
        siblings: list[FarmGateway] = []
        for gateway_id in farm.gateway_ids:
            gateways.append(gateway_type(issue_config(farm.farm_id, gateway_id), farm, siblings))
    return gateways
