"""The supervisor's loop that applies `rules.py`, and its endpoints.

It states the result in the key `slow/<name>`. Every process then ranks this replica last: as an owner, as a
holder of large blobs and as etcd's witness. The replica itself gives up etcd's leadership.
"""

import asyncio
import itertools
import math
import random
import statistics
import time
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import NoReturn

import msgspec
import structlog
from aiohttp import web

from joulefed.config import ReplicaAddress
from joulefed.coordinator.log.records import ROUND_KEY, RoundEntry, decode_stored
from joulefed.coordinator.state.takeover import FETCH_PERIOD_S
from joulefed.errors import UnavailableError
from joulefed.protocol.identity import Role
from joulefed.protocol.speed import Resource, SlowReplica
from joulefed.runtime.http import create_session, send_http_request
from joulefed.runtime.retries import RETRY_INTERVAL_S, retry_until_available
from joulefed.runtime.tasks import BackgroundTasks, gather_or_cancel, wait_for_first
from joulefed.runtime.timeouts import wait_for_event, wait_for_tick
from joulefed.storage.slow_replicas import encode_slow_state, parse_slow_states
from joulefed.supervisor.etcd.admin import TRANSFER_TIMEOUT_S, EtcdAdmin
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.speed import rules
from joulefed.supervisor.speed.cpu_meter import CpuMeter
from joulefed.supervisor.speed.latency_meters import DiskMeter, EtcdMeter
from joulefed.supervisor.speed.link_meter import ECHO_PATH, MAX_ECHO_BYTES, LinkMeter
from joulefed.supervisor.speed.meters import Meter, OwnProcesses
from joulefed.supervisor.start_gate.api import GateApi, read_body
from joulefed.supervisor.start_gate.driver import GateDriver
from joulefed.supervisor.start_gate.gate import Phase
from joulefed.tls import create_client_context

TEST_PATH = "/v1/speed/test"
STATE_PATH = "/v1/speed/state"
CALL_TIMEOUT_S = 6.0
WRITE_INTERVAL_S = 0.3
LAG_SAMPLE_INTERVAL_S = 0.02
MAX_LAG_FRACTION = 0.4
START_DELAY_S = 10.0  # The tests would take time from starting workers.
MAX_REPLY_LAG_S = 0.3
PROBE_INTERVAL_S = 0.5
FREQUENT_RESOURCES = (Resource.CPU, Resource.LINK)  # The other probes cost more, and run half as often.
CONFIRMATION_COUNT = 3  # Further probes after a delay, of which most must show it too.
CONFIRMATION_INTERVAL_S = 0.06
IDLE_POLL_INTERVAL_S = 1.0
LEADERSHIP_INTERVAL_S = 2.0
logger = structlog.get_logger()


class _TestRequest(msgspec.Struct, frozen=True):
    resource: Resource


class _StateRequest(msgspec.Struct, frozen=True):
    state: SlowReplica | None


class SpeedMonitor:
    def __init__(self, driver: GateDriver, member: EtcdMember | None) -> None:
        self._driver = driver
        self._member = member
        self._tasks = BackgroundTasks()
        self._name = driver.config.name
        context = create_client_context(driver.config.tls)
        self._admin = EtcdAdmin(driver.config, context)
        # On a bad link the echoes hang, and would take the open connections that the small requests need.
        self._echo_session = create_session(context)
        processes = OwnProcesses()
        self._meters: dict[Resource, Meter] = {
            Resource.CPU: CpuMeter(processes),
            Resource.LINK: LinkMeter(self._echo_session, self._list_echo_peers, self._get_link_bps),
            Resource.DISK: DiskMeter(processes, driver.config.data_directory),
        }
        if member is not None:
            self._meters[Resource.ETCD] = EtcdMeter(self._admin.own_store)
        self._starting_until_s = time.monotonic() + START_DELAY_S
        self._cooldowns = {resource: rules.Cooldown() for resource in Resource}
        self._peer_speeds: dict[str, float] = {}  # Of the last comparison.

    def get_routes(self, api: GateApi) -> list[web.RouteDef]:
        return [
            web.post(ECHO_PATH, partial(self._handle_echo, api)),
            web.post(TEST_PATH, partial(self._handle_test, api)),
            web.post(STATE_PATH, partial(self._handle_state, api)),
        ]

    async def run_checks(self) -> NoReturn:
        try:
            while True:
                state = await wait_for_first(self._wait_for_stored_state(), self._wait_until_slow())
                logger.warning(
                    "replica_slow", resource=state.resource.value, relative_speed=state.relative_speed
                )
                has_stepped_down = asyncio.Event()
                await wait_for_first(
                    self._avoid_etcd_leadership(has_stepped_down), self._stay_slow(state, has_stepped_down)
                )
                logger.info("replica_recovered")
                self._peer_speeds = {}
        finally:
            await self.close()

    async def close(self) -> None:
        await self._admin.close()
        await self._echo_session.close()

    async def _wait_for_stored_state(self) -> SlowReplica:
        """The key outlives a restart, and a write that has timed out can still take effect."""
        while True:
            await wait_for_tick(IDLE_POLL_INTERVAL_S)
            if state := parse_slow_states(self._driver.snapshot).get(self._name):
                return state

    async def _wait_until_slow(self) -> SlowReplica:
        """Probe from each announcement until the version is fetched, and while the round is unknown."""
        active_until_s = -math.inf
        schedule = itertools.cycle([tuple(self._meters), FREQUENT_RESOURCES])
        while True:
            now_s = time.monotonic()
            if self._driver.state.phase is not Phase.SERVING:
                self._starting_until_s = now_s + START_DELAY_S
            elif self._driver.is_round_active or not self._driver.is_store_available:
                active_until_s = now_s + FETCH_PERIOD_S
            # With fewer than two peers, no majority can be faster.
            if not self._starting_until_s < now_s < active_until_s or len(self._list_peers()) < 2:
                await wait_for_tick(IDLE_POLL_INTERVAL_S)
                continue
            if await self._probe_resources(next(schedule)):
                for resource in await self._confirm_delays():
                    if state := await self._test_resource(resource):
                        return state
            await _sleep_with_jitter(PROBE_INTERVAL_S)

    async def _probe_resources(self, resources: Iterable[Resource]) -> list[Resource]:
        """Return those that show a delay, and may be tested."""
        due = [resource for resource in resources if self._cooldowns[resource].until_s <= time.monotonic()]
        are_delayed = await asyncio.gather(*(self._meters[resource].probe_delay() for resource in due))
        return list(itertools.compress(due, are_delayed))

    async def _confirm_delays(self) -> list[Resource]:
        counts: Counter[Resource] = Counter()
        for _ in range(CONFIRMATION_COUNT):
            await _sleep_with_jitter(CONFIRMATION_INTERVAL_S)
            counts.update(await self._probe_resources(self._meters))
            delayed = [resource for resource in Resource if 2 * counts[resource] > CONFIRMATION_COUNT]
            if delayed:
                break
        if delayed and counts[Resource.CPU] and Resource.CPU not in delayed:
            delayed.insert(0, Resource.CPU)  # It would explain the others.
        return delayed

    async def _test_resource(self, resource: Resource) -> SlowReplica | None:
        """No peer's speed exceeds 1, so a test of this replica alone settles most cases."""
        own_speed = await self._measure_own_speed(resource, rules.SLOW_FRACTION)
        logger.info("speed_tested", resource=resource.value, speed=round(own_speed, 2))
        if own_speed >= rules.SLOW_FRACTION:
            self._cooldowns[resource].record_passed_test(time.monotonic(), was_comparison=False)
            return None
        own_speeds = [own_speed]
        is_slow = None
        while is_slow is None:
            own_speeds.append(await self._compare_speeds(resource))
            majority_speed = rules.find_majority_speed(
                self._peer_speeds.values(), len(self._list_peers()) + 1
            )
            is_slow = rules.is_slow(own_speeds, majority_speed)
        if not is_slow:
            self._cooldowns[resource].record_passed_test(time.monotonic(), was_comparison=True)
            return None
        return SlowReplica(self._name, resource, round(statistics.mean(own_speeds) / majority_speed, 2))

    async def _measure_own_speed(self, resource: Resource, target_speed: float = 1.0) -> float:
        speed = await self._measure_speed(resource, self._list_echo_peers(), target_speed)
        return 1.0 if speed is None else speed

    async def _measure_speed(
        self, resource: Resource, peers: Sequence[ReplicaAddress], target_speed: float = 1.0
    ) -> float | None:
        """Return None if this process was short of CPU, which makes every other resource seem slow."""
        started_at_s = time.monotonic()
        test = asyncio.create_task(self._meters[resource].measure_speed(peers, target_speed))
        lag_s = 0.0
        try:
            while not test.done():
                due_s = time.monotonic() + LAG_SAMPLE_INTERVAL_S
                await asyncio.wait([test], timeout=LAG_SAMPLE_INTERVAL_S)
                lag_s += max(time.monotonic() - due_s, 0.0)
        finally:
            test.cancel()
        is_valid = resource is Resource.CPU or lag_s < MAX_LAG_FRACTION * (time.monotonic() - started_at_s)
        return test.result() if is_valid else None

    async def _compare_speeds(self, resource: Resource) -> float:
        """Run the test on all replicas at once. Return this one's speed, and set `_peer_speeds`.

        Its own test repeats until they have answered. Otherwise a fault of all that heals meanwhile would
        look like its own.
        """
        peers = self._list_peers()
        requests = asyncio.create_task(self._request_tests(resource, peers))
        own_speed = 0.0
        try:
            while True:
                own_speed = max(own_speed, await self._measure_own_speed(resource))
                await asyncio.wait([requests], timeout=MAX_REPLY_LAG_S)
                if requests.done():
                    break
        finally:
            requests.cancel()
        self._peer_speeds = requests.result()
        speeds = {
            name: round(speed, 2) for name, speed in {self._name: own_speed, **self._peer_speeds}.items()
        }
        logger.info("speeds_compared", resource=resource.value, speeds=speeds)
        return own_speed

    async def _request_tests(self, resource: Resource, peers: Sequence[ReplicaAddress]) -> dict[str, float]:
        """Return the speeds by name, once all have answered, or enough to be a majority of the replicas."""
        body = msgspec.json.encode(_TestRequest(resource))
        speeds: dict[str, float] = {}
        has_majority = asyncio.Event()

        async def request_test(peer: ReplicaAddress) -> None:
            content = await self._call_peer(peer, TEST_PATH, body)
            if content is not None:
                speeds[peer.name] = msgspec.json.decode(content, type=float)
            if 2 * len(speeds) > len(peers) + 1:
                has_majority.set()

        await wait_for_first(gather_or_cancel(*map(request_test, peers)), has_majority.wait())
        return speeds

    async def _stay_slow(self, state: SlowReplica, has_stepped_down: asyncio.Event) -> None:
        """Return once the replica has recovered. The round's summary names it, so that round ends first."""
        await wait_for_event(
            has_stepped_down, TRANSFER_TIMEOUT_S
        )  # A transfer would drop the takeovers' swaps.
        await self._write_state(state)
        round_id = self._get_active_round_id()
        while round_id is not None and self._get_active_round_id() == round_id:
            await wait_for_tick(IDLE_POLL_INTERVAL_S)
        interval_s = rules.MIN_RETEST_INTERVAL_S
        passed_count = 0
        while passed_count < rules.RECOVERY_TEST_COUNT:
            await asyncio.sleep(interval_s)
            if await self._passes_test(state.resource):
                passed_count += 1
                interval_s = rules.MIN_RETEST_INTERVAL_S
            else:
                passed_count = 0
                interval_s = min(2 * interval_s, rules.MAX_RETEST_INTERVAL_S)
        await self._write_state(None)
        await retry_until_available(self._driver.read_metadata)

    async def _passes_test(self, resource: Resource) -> bool:
        own_speed = await self._measure_own_speed(resource, rules.RECOVERED_FRACTION)
        if own_speed >= rules.RECOVERED_FRACTION:
            return True
        return rules.has_recovered(await self._compare_speeds(resource), self._peer_speeds.values())

    async def _write_state(self, state: SlowReplica | None) -> None:
        """A peer writes the key, so that only one short message on an open connection needs this link."""
        body = msgspec.json.encode(_StateRequest(state))

        async def request_write(peer: ReplicaAddress) -> None:
            while await self._call_peer(peer, STATE_PATH, body) is None:
                await asyncio.sleep(RETRY_INTERVAL_S)

        if peers := self._list_peers():
            await wait_for_first(*map(request_write, peers))
        else:
            await self._store_state(self._name, state)

    async def _store_state(self, name: str, state: SlowReplica | None) -> None:
        """Writes overlap, because one that an election drops ends only at its timeout."""
        values = encode_slow_state(name, state)
        is_stored = asyncio.Event()

        async def write_values() -> None:
            await self._driver.store.compare_and_swap({}, values)
            is_stored.set()

        while not is_stored.is_set():
            self._tasks.start_task(write_values())
            await wait_for_event(is_stored, WRITE_INTERVAL_S)

    async def _avoid_etcd_leadership(self, has_stepped_down: asyncio.Event) -> NoReturn:
        """A transfer may never get through a saturated link. The others' election does not need that link."""
        may_force_election = bool(self._peer_speeds)  # They have just answered, and are a majority.
        others = [item for item in self._driver.membership.addresses if item.name != self._name]
        successors = deque(sorted(others, key=lambda item: -self._peer_speeds.get(item.name, 0.0)))
        while True:
            with suppress(UnavailableError):
                if self._member and successors and not await self._admin.give_up_leadership(successors[0]):
                    successors.rotate(-1)
                    if may_force_election:
                        self._member.force_election()
            may_force_election = False
            has_stepped_down.set()
            await asyncio.sleep(LEADERSHIP_INTERVAL_S)

    async def _call_peer(self, peer: ReplicaAddress, path: str, body: bytes) -> bytes | None:
        """Return the content of a successful reply."""
        with suppress(UnavailableError):
            session = self._driver.client.session
            status, content = await send_http_request(
                session, peer.supervisor_url + path, CALL_TIMEOUT_S, body
            )
            if status == 200:
                return content
        return None

    def _list_peers(self) -> list[ReplicaAddress]:
        """Return the other replicas that can own this one's partitions."""
        partitions = self._driver.membership.list_partitions(self._name)
        group = self._driver.membership.select_partition(max(partitions, default=0))
        return [
            item for item in group.addresses if item.name in group.owner_names and item.name != self._name
        ]

    def _list_echo_peers(self) -> list[ReplicaAddress]:
        """A slow peer would lower this replica's result, and needs its link for other traffic."""
        peers = self._list_peers()
        states = parse_slow_states(self._driver.snapshot)
        return [peer for peer in peers if not states.get(peer.name)] or peers

    def _get_round(self) -> RoundEntry | None:
        entry = self._driver.snapshot.get(ROUND_KEY)
        return None if entry is None else decode_stored(entry.value, RoundEntry)

    def _get_active_round_id(self) -> int | None:
        entry = self._get_round()
        return None if entry is None or entry.has_ended else entry.round_id

    def _get_link_bps(self) -> float:
        entry = self._get_round()
        return (self._driver.config.round if entry is None else entry.settings).link_bps

    async def _handle_echo(self, api: GateApi, request: web.Request) -> web.Response:
        api.authorize_request(request, Role.REPLICA)
        return web.Response(body=await request.clone(client_max_size=MAX_ECHO_BYTES + 1).read())

    async def _handle_test(self, api: GateApi, request: web.Request) -> web.Response:
        """The caller's link may be the slow one, so the test does not use it."""
        caller = api.authorize_request(request, Role.REPLICA).name
        resource = (await read_body(request, _TestRequest)).resource
        if self._driver.state.phase is not Phase.SERVING or resource not in self._meters:
            raise web.HTTPServiceUnavailable(text=f"{self._name} cannot test resource={resource}")
        peers = [peer for peer in self._list_peers() if peer.name != caller]
        speed = await self._measure_speed(resource, peers)
        return web.json_response(
            0.0 if speed is None else speed
        )  # Without a result, it makes no replica slow.

    async def _handle_state(self, api: GateApi, request: web.Request) -> web.Response:
        caller = api.authorize_request(request, Role.REPLICA).name
        state = (await read_body(request, _StateRequest)).state
        if state is not None and state.name != caller:
            raise web.HTTPForbidden(text=f"{caller} cannot state the speed of {state.name}")
        try:
            await asyncio.wait_for(self._store_state(caller, state), CALL_TIMEOUT_S)
        except TimeoutError:
            raise web.HTTPServiceUnavailable(text=f"{self._name} cannot write to etcd") from None
        self._tasks.start_task(self._driver.read_metadata())
        return web.Response()


async def _sleep_with_jitter(mean_s: float) -> None:
    """A fixed interval could fall into step with the period of a quota."""
    await asyncio.sleep(mean_s * random.uniform(0.5, 1.5))
