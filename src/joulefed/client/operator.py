"""The Python client of the operator API."""

import asyncio
import secrets
import time
from collections.abc import Iterable, Mapping
from contextlib import closing, nullcontext, suppress
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from joulefed.client.attempts import Attempts
from joulefed.client.calls import OutdatedCommandError, OutdatedMembershipError, call_endpoint
from joulefed.client.replicas import (
    describe_lost_groups,
    describe_missing_partitions,
    inspect_replicas,
    list_critical_zones,
    list_lagging_replicas,
)
from joulefed.config import ClientConfig
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol import endpoints, operator
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.endpoints import Endpoint, ParametersT, ResultT
from joulefed.protocol.membership import Membership, MemberState, ReplicaAddress
from joulefed.protocol.models import DEFAULT_MODEL_NAME, Trial
from joulefed.protocol.operator import ClusterStatus, Parameters
from joulefed.protocol.packages import SignedPackage
from joulefed.protocol.settings import ModelLayout
from joulefed.runtime.closing import AsyncClosable
from joulefed.runtime.http import create_session
from joulefed.tls import create_client_context

if TYPE_CHECKING:
    from joulefed.learning.blocks import Values

FIRST_ATTEMPT_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.1
CONCURRENT_PAGE_COUNT = 3


class _ModelReply(msgspec.Struct):
    version: int
    layout: ModelLayout
    values: bytes


def check_parameters(parameters: Parameters) -> None:
    """Refuse invalid values before encoding alters them: JSON turns infinity into null, the default."""
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(parameters), type=type(parameters))
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from error
    except (UnicodeEncodeError, OverflowError) as error:
        raise InputError(f"{parameters!r}: {error}") from error


def select_sensor(sensor_id: str, found: operator.SensorList) -> operator.SensorExplanation:
    """`found` must have a sensor, or a missing partition."""
    if not found.sensors:
        (cause,) = describe_missing_partitions(found.missing_partitions)
        raise UnavailableError(f"sensor {sensor_id!r} was not found, but {cause}")
    matches = [match for match in found.sensors if match.sensor_id == sensor_id] or found.sensors
    for cause in describe_missing_partitions(found.missing_partitions):
        note = f"Another farm may have a sensor with this id: {cause}."
        matches = [replace(match, notes=(*match.notes, note)) for match in matches]
    if len(matches) > 1:
        farm_ids = [match.farm_id for match in matches[:5]]
        raise InputError(f"sensor {sensor_id!r} exists on {len(matches)} farms, such as {farm_ids}; name one")
    return matches[0]


def _describe_new_replica(address: ReplicaAddress, zone: str | None) -> operator.NewReplica:
    return operator.NewReplica(address.name, address.host, address.port, zone)


class OperatorClient(AsyncClosable):
    """Each call tries the replicas in turn for `timeout_s`, then raises `UnavailableError`."""

    def __init__(self, config: ClientConfig, timeout_s: float = 10.0) -> None:
        self.authority_path = config.tls.authority
        self._cache = MembershipCache(config)
        self._timeout_s = timeout_s
        self._preferred_name = ""  # Of the replica that answered last.
        self._session = create_session(create_client_context(config.tls))
        self._min_version = 0
        self._command_count: int | None = None  # In the last status.
        self._failed_attempt_count = 0
        self.authority_signature = ""  # For `endpoints.SIGNATURE_HEADER`.

    @property
    def membership(self) -> Membership:
        """The newest member list that this client has seen."""
        return self._cache.membership

    async def close(self) -> None:
        await self._session.close()

    async def call_endpoint(
        self, endpoint: Endpoint[ParametersT, ResultT], parameters: ParametersT
    ) -> ResultT:
        check_parameters(parameters)
        if endpoint.method == "POST" and endpoint.result_type is ClusterStatus:
            return await self._send_command(endpoint, parameters)
        return await self._try_replicas(endpoint, parameters, {})

    async def _send_command(
        self, endpoint: Endpoint[ParametersT, ResultT], parameters: ParametersT
    ) -> ResultT:
        """An attempt that has timed out may still run, so each states the command's id and the count."""
        headers = {endpoints.COMMAND_ID_HEADER: secrets.token_hex(8)}
        if (count := self._command_count) is None:
            count = (await self.get_status(include_replicas=False)).command_count
        while True:
            headers[endpoints.COMMAND_COUNT_HEADER] = str(count)
            failed_count, max_count = self._failed_attempt_count, count + operator.MAX_RECENT_COMMAND_COUNT
            try:
                return await self._try_replicas(endpoint, parameters, headers)
            except OutdatedCommandError as error:
                may_be_applied = self._failed_attempt_count > failed_count
                count = (await self.get_status(include_replicas=False)).command_count
                if may_be_applied and count > max_count:
                    raise UnavailableError(f"an earlier attempt may have taken effect: {error}") from error

    async def _try_replicas(
        self, endpoint: Endpoint[ParametersT, ResultT], parameters: ParametersT, headers: dict[str, str]
    ) -> ResultT:
        if self.authority_signature:
            headers = headers | {endpoints.SIGNATURE_HEADER: self.authority_signature}
        attempts: Attempts[ResultT] = Attempts()
        try:
            with closing(attempts):
                self._preferred_name, result = await self._run_attempts(
                    attempts, endpoint, parameters, headers
                )
        except OutdatedMembershipError as error:
            self._cache.adopt_membership(error.membership)
        else:
            if isinstance(result, Membership):
                self._cache.adopt_membership(result)
            if isinstance(result, ClusterStatus):
                self._min_version = max(self._min_version, result.model_version)
                self._command_count = result.command_count
            return result
        return await self._try_replicas(endpoint, parameters, headers)

    async def _run_attempts(
        self,
        attempts: Attempts[ResultT],
        endpoint: Endpoint[ParametersT, ResultT],
        parameters: ParametersT,
        headers: dict[str, str],
    ) -> tuple[str, ResultT]:
        """Return a replica's name and result. A slow attempt goes on, because the next may be frozen."""
        deadline_s = time.monotonic() + self._timeout_s
        timeout_s = FIRST_ATTEMPT_TIMEOUT_S
        partition = parameters.partition if isinstance(parameters, operator.BlobQuery) else 0
        while True:
            addresses = self.membership.select_partition(partition).addresses
            for replica in sorted(addresses, key=lambda item: item.name != self._preferred_name):
                url, started_at_s = replica.get_worker_url(partition), time.monotonic()
                if started_at_s >= deadline_s and replica.name in attempts.causes:
                    continue
                if endpoint.result_type is Membership:
                    url = replica.supervisor_url
                max_timeout_s = max(deadline_s - started_at_s, FIRST_ATTEMPT_TIMEOUT_S)
                call = partial(
                    call_endpoint,
                    self._session,
                    url,
                    endpoint,
                    parameters,
                    max_timeout_s,
                    self._min_version,
                    self.membership.generation,
                    headers,
                    max(self._timeout_s, FIRST_ATTEMPT_TIMEOUT_S),
                )
                attempts.start_attempt(replica.name, call)
                if reply := await attempts.wait_for_reply(timeout_s if timeout_s < max_timeout_s else None):
                    return reply
                self._failed_attempt_count += 1
                timeout_s = max(timeout_s, min(2 * (time.monotonic() - started_at_s), self._timeout_s))
            if time.monotonic() >= deadline_s:
                if reply := await attempts.wait_for_remaining():
                    return reply
                await self._require_current_voters()
                raise UnavailableError(f"no replica answered: {'; '.join(attempts.causes.values())}")
            if self.membership.select_names(MemberState.REGISTERED):
                await self.get_replicas()  # They may have joined since, and then have a newer list.
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _require_current_voters(self) -> None:
        """Raise OutdatedMembershipError if any member has a newer list, as one that was restored alone."""
        known = self.membership
        if known.groups and (await self.get_membership()).generation > known.generation:
            raise OutdatedMembershipError(self.membership)

    async def get_status(self, include_replicas: bool = True) -> ClusterStatus:
        status = await self.call_endpoint(endpoints.STATUS, Parameters())
        return self._add_replicas(status, await self.get_replicas()) if include_replicas else status

    async def get_replicas(self) -> list[operator.ReplicaStatus]:
        """Ask each replica for its own state. This works without a quorum."""
        return await inspect_replicas(self._session, self._cache)

    async def get_membership(self) -> Membership:
        """Return the newest member list that any replica has. This works without a quorum."""
        await self.get_replicas()
        return self.membership

    async def add_replica(self, address: ReplicaAddress, zone: str | None = None) -> Membership:
        """Register a replica. It joins by itself once it runs."""
        return await self.call_endpoint(endpoints.ADD_REPLICA, _describe_new_replica(address, zone))

    async def add_group(
        self, addresses: Iterable[ReplicaAddress], zones: Mapping[str, str] | None = None
    ) -> Membership:
        """Register a group. Partitions move to it by themselves once its replicas run."""
        replicas = tuple(_describe_new_replica(item, (zones or {}).get(item.name)) for item in addresses)
        return await self.call_endpoint(endpoints.ADD_GROUP, operator.NewGroup(replicas))

    async def drain_group(
        self, name: str, certificates: Iterable[tuple[str, str]] = (), lost_name: str | None = None
    ) -> Membership:
        """Begin to empty a group, in place of any other move. `certificates` has its names and serials."""
        drain = operator.GroupDrain(name, tuple(certificates), lost_name)
        return await self.call_endpoint(endpoints.DRAIN_GROUP, drain)

    async def replace_replica(
        self,
        name: str,
        address: ReplicaAddress,
        certificates: Iterable[tuple[str, str]] = (),
        zone: str | None = None,
    ) -> Membership:
        """Begin to give the place of `name` to `address`, which is a new replica or a spare."""
        successor = _describe_new_replica(address, zone)
        replacement = operator.ReplicaReplacement(name, successor, tuple(certificates))
        return await self.call_endpoint(endpoints.REPLACE_REPLICA, replacement)

    async def list_lagging_replicas(self) -> list[str]:
        """Return the reachable replicas whose supervisor or etcd member may still serve a removed one."""
        return await list_lagging_replicas(self._session, self.membership)

    async def remove_replica(self, name: str, serials: Iterable[str] = ()) -> Membership:
        """Begin a removal, which the replicas finish. Unlike the command, this checks no gateway."""
        return await self.call_endpoint(
            endpoints.REMOVE_REPLICA, operator.ReplicaRemoval(name, tuple(serials))
        )

    async def open_new_ports(self, address: ReplicaAddress, partition_count: int) -> None:
        """Make one replica listen briefly on the ports that `grow_partitions` would add."""
        url, growth = address.get_worker_url(0), operator.Growth(partition_count)
        await call_endpoint(self._session, url, endpoints.OPEN_PORTS, growth, 2 * FIRST_ATTEMPT_TIMEOUT_S)

    async def grow_partitions(self, partition_count: int) -> Membership:
        """Raise the partition count to at least `partition_count`, once no round is in progress."""
        await self._wait_for_gap()
        await self.call_endpoint(endpoints.GROW, operator.Growth(partition_count))
        await self.get_status(include_replicas=False)  # Its reply has the new member list.
        return self.membership

    async def wait_until_ready(self, timeout_s: float = 60.0) -> ClusterStatus:
        """Wait until every replica is ready and every partition has an owner."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            replicas = await self.get_replicas()
            owned = {partition for replica in replicas for partition in replica.partitions}
            if (
                all(replica.is_ready for replica in replicas)
                and len(owned) == self.membership.partition_count
            ):
                return self._add_replicas(await self.get_status(include_replicas=False), replicas)
            if time.monotonic() >= deadline_s:
                states = "; ".join(
                    f"{replica.name}: {replica.state} {replica.detail}" for replica in replicas
                )
                raise UnavailableError(f"the cluster is not ready after {timeout_s:g} s: {states}")
            await asyncio.sleep(2 * POLL_INTERVAL_S)

    async def list_rounds(
        self, limit: int = 20, before_round_id: int | None = None, name: str | None = None
    ) -> list[operator.RoundSummary]:
        """Return up to `limit` ended rounds, newest first. With `name`, they are that model's."""
        rounds: list[operator.RoundSummary] = []
        while len(rounds) < limit:
            query = operator.RoundsQuery(
                min(limit - len(rounds), operator.MAX_ROUNDS_PER_PAGE), before_round_id, name
            )
            page = (await self.call_endpoint(endpoints.ROUNDS, query)).rounds
            rounds += page
            if len(page) < query.limit:
                break
            before_round_id = page[-1].round_id
        return rounds

    async def fetch_model(
        self, version: int | None = None, name: str = DEFAULT_MODEL_NAME
    ) -> tuple[int, "Values"]:
        """Return a version's number and its read-only weights of shape (block_count, block_size)."""
        import numpy as np  # Here, because the import would add 0.1 s to every command.

        content = await self.call_endpoint(endpoints.MODEL, operator.ModelQuery(version, name=name))
        model = msgspec.msgpack.decode(content, type=_ModelReply)
        if name == DEFAULT_MODEL_NAME:
            self._min_version = max(self._min_version, model.version)
        return model.version, np.frombuffer(model.values, "<f4").reshape(model.layout.block_count, -1)

    async def get_fleet(self, farm_id: str | None = None) -> operator.Fleet:
        """With `farm_id`, the result may omit the other partitions, so that a lost group cannot fail it."""
        return await self._fetch_fleet(farm_id, ())

    async def get_available_fleet(self) -> operator.Fleet:
        """Like `get_fleet`, but leave out the groups that have lost their majority."""
        lost_partitions = await self.list_lost_partitions()
        return await (self._fetch_fleet(None, lost_partitions) if lost_partitions else self.get_fleet())

    async def _fetch_fleet(self, farm_id: str | None, lost_partitions: tuple[int, ...]) -> operator.Fleet:
        """Ask for one partition at a time, so that no reply occupies a worker for long."""
        slots = asyncio.Semaphore(CONCURRENT_PAGE_COUNT)

        async def fetch_page(partition: int) -> operator.Fleet:
            is_lost = partition in lost_partitions
            async with nullcontext() if is_lost else slots:  # A lost owner may take its whole timeout.
                return await self.call_endpoint(endpoints.FLEET, operator.FleetQuery(partition, is_lost))

        status = await self.get_status(include_replicas=False)
        if not status.models:  # Replicas before release 0.5.0 refuse `partition`.
            return await self.call_endpoint(endpoints.FLEET, operator.FleetQuery())
        while True:
            count = len(status.owners)
            partitions = range(count) if farm_id is None else [compute_partition(farm_id, count)]
            pages = await asyncio.gather(*map(fetch_page, partitions))
            status = await self.get_status(include_replicas=False)
            if len(status.owners) == count:  # Otherwise a split has taken farms from the later pages.
                return operator.Fleet.merge_pages(pages, count)

    async def list_lost_partitions(self) -> tuple[int, ...]:
        """Return the partitions of the groups that have no majority of ready replicas."""
        names = describe_lost_groups(await self.get_replicas()) if self.membership.groups else {}
        groups = (group for group in self.membership.groups if group.name in names)
        return tuple(sorted(partition for group in groups for partition in group.partitions))

    async def fetch_gateway_generations(self) -> dict[tuple[str, str], int]:
        """Return, by farm and gateway, the newest stored member generation that a reachable worker knows."""
        calls = (
            call_endpoint(
                self._session,
                address.get_worker_url(partition),
                endpoints.GATEWAY_GENERATIONS,
                Parameters(),
                FIRST_ATTEMPT_TIMEOUT_S,
            )
            for partition in range(self.membership.partition_count)
            for address in self.membership.select_partition(partition).addresses
        )
        return dict(
            sorted(
                ((farm_id, gateway_id), generation)
                for reply in await asyncio.gather(*calls, return_exceptions=True)
                if isinstance(reply, operator.GatewayGenerations)
                for farm_id, generations in reply.farms.items()
                for gateway_id, generation in generations.items()
            )
        )

    async def list_sensors(self, farm_id: str, limit: int = 1000) -> list[operator.SensorExplanation]:
        query = operator.SensorQuery(farm_id=farm_id, limit=limit)
        return (await self.call_endpoint(endpoints.SENSORS, query)).sensors

    async def list_batteries(self, farm_id: str | None = None, limit: int = 100) -> operator.BatteryList:
        """Return the `limit` batteries that will run out first; without `farm_id`, not a lost group's."""
        is_partial = farm_id is None and bool(await self.list_lost_partitions())
        query = operator.BatteryQuery(farm_id, limit, is_partial)
        return await self.call_endpoint(endpoints.BATTERIES, query)

    async def find_sensors(self, query: operator.SensorQuery) -> operator.SensorList:
        """Without `query.farm_id`, leave out the groups that have lost their majority."""
        is_partial = query.farm_id is None and bool(await self.list_lost_partitions())
        return await self.call_endpoint(endpoints.SENSORS, replace(query, is_partial=is_partial))

    async def explain_sensor(self, sensor_id: str, farm_id: str | None = None) -> operator.SensorExplanation:
        found = await self.find_sensors(operator.SensorQuery(sensor_id, farm_id))
        if not found.sensors and not found.missing_partitions:
            farm = "" if farm_id is None else f" of farm {farm_id!r}"
            raise InputError(
                f"the cluster has no record of sensor {sensor_id!r}{farm}: it has never checked in, "
                "or not since a restore, or not for 30 days"
            )
        return select_sensor(sensor_id, found)

    async def pause(self) -> ClusterStatus:
        """Announce no further round, and return when none is announced or open."""
        await self.call_endpoint(endpoints.PAUSE, Parameters())
        return await self.wait_for_round_end()

    async def resume(self, open_after_s: float | None = None) -> ClusterStatus:
        """Open rounds again: after `open_after_s`, or by default when the sensors next wake."""
        return await self.call_endpoint(endpoints.RESUME, operator.Resumption(open_after_s))

    async def update_settings(
        self, changes: Mapping[str, Any], name: str = DEFAULT_MODEL_NAME
    ) -> ClusterStatus:
        return await self.call_endpoint(endpoints.SETTINGS, operator.SettingsChange(dict(changes), name=name))

    async def add_model(self, model: operator.NewModel) -> ClusterStatus:
        """`joulefed.deployment.new_model.build_new_model` makes `model` from a trainer."""
        return await self.call_endpoint(endpoints.ADD_MODEL, model)

    async def replace_signature(self, name: str, package: SignedPackage) -> ClusterStatus:
        return await self.call_endpoint(endpoints.SIGN, operator.NewSignature(name, package))

    async def set_trial(self, name: str, trial: Trial | None = None) -> ClusterStatus:
        return await self.call_endpoint(endpoints.TRIAL, operator.TrialChoice(name, trial))

    async def promote_model(self, name: str) -> ClusterStatus:
        return await self.call_endpoint(endpoints.PROMOTE, operator.NamedModel(name))

    async def demote_model(self, name: str) -> ClusterStatus:
        return await self.call_endpoint(endpoints.DEMOTE, operator.NamedModel(name))

    async def retire_model(self, name: str) -> ClusterStatus:
        return await self.call_endpoint(endpoints.RETIRE, operator.NamedModel(name))

    async def compare_models(self) -> list[operator.ModelComparison]:
        """Leave out the farms of the groups that have lost their majority."""
        query = operator.ComparisonQuery(is_partial=bool(await self.list_lost_partitions()))
        return (await self.call_endpoint(endpoints.MODEL_COMPARISONS, query)).comparisons

    async def roll_back_model(
        self, version: int, is_pinned: bool = False, name: str = DEFAULT_MODEL_NAME
    ) -> ClusterStatus:
        """Republish `version` as the next version, once no round is in progress."""
        await self.fetch_model(version, name)  # Refuses an unknown version before the wait.
        newest_version = (await self._wait_for_gap()).get_model(name).version
        status = await self.call_endpoint(
            endpoints.ROLLBACK, operator.Rollback(version, newest_version, is_pinned, name=name)
        )
        return replace(status, rollback_version=newest_version + 1)  # Replicas of 0.3.0 omit it.

    async def unpin_model(self, name: str = DEFAULT_MODEL_NAME) -> ClusterStatus:
        return await self.call_endpoint(endpoints.UNPIN, operator.ModelChoice(name=name))

    async def prune_models(self, before_version: int, name: str = DEFAULT_MODEL_NAME) -> ClusterStatus:
        return await self.call_endpoint(endpoints.PRUNE, operator.VersionChoice(before_version, name=name))

    async def revoke_certificates(self, serials: Iterable[str], is_complete: bool = False) -> ClusterStatus:
        """`is_complete` states that the cluster now has every revocation, which a restored one waits for."""
        return await self.call_endpoint(endpoints.REVOKE, operator.Revocation(list(serials), is_complete))

    async def quarantine_farm(self, farm_id: str, force: bool = False) -> ClusterStatus:
        return await self.call_endpoint(endpoints.QUARANTINE, operator.FarmChoice(farm_id, force))

    async def release_farm(self, farm_id: str) -> ClusterStatus:
        return await self.call_endpoint(endpoints.RELEASE, operator.FarmChoice(farm_id))

    def _add_replicas(self, status: ClusterStatus, replicas: list[operator.ReplicaStatus]) -> ClusterStatus:
        count = self.membership.count_tolerated_failures(
            [replica.name for replica in replicas if replica.is_ready]
        )
        return replace(
            status,
            replicas=tuple(replicas),
            tolerated_failure_count=max(count, 0),
            critical_zones=list_critical_zones(replicas, self.membership),
            moves=self.membership.moves,
            planned_voters=tuple(sorted(self.membership.planned_voters)),
        )

    async def _wait_for_gap(self) -> ClusterStatus:
        with suppress(JoulefedError):  # Most rounds leave a gap without a hold.
            await self.call_endpoint(endpoints.HOLD, Parameters())
        return await self.wait_for_round_end()

    async def wait_for_round_end(self) -> ClusterStatus:
        while not (status := await self.get_status(include_replicas=False)).phase.has_ended:
            await asyncio.sleep(POLL_INTERVAL_S)
        return status
