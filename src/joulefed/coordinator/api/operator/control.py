"""The operator API's changes. Each public docstring's first line is its OpenAPI summary."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from joulefed.client.calls import OutdatedCommandError, RevocationsPendingError
from joulefed.coordinator.api.access import AccessDeniedError, require_unrevoked
from joulefed.coordinator.api.operator.queries import OWNER_TIMEOUT_S
from joulefed.coordinator.api.renewals import RenewalPage
from joulefed.coordinator.log.control_pages import move_to_pages, remove_paged_entries
from joulefed.coordinator.log.records import (
    COMMANDS_KEY,
    CONTROL_KEY,
    ROUND_KEY,
    CommandLog,
    Control,
    Stored,
    View,
    encode_stored,
    get_head_key,
)
from joulefed.coordinator.log.restoration import renumber_restored_round
from joulefed.coordinator.state.exclusions import end_quarantine, start_exclusions
from joulefed.coordinator.state.growth import build_grown_values, choose_grown_count
from joulefed.coordinator.state.rounds import build_cluster_status, compute_wake_delay
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.errors import InputError, UnavailableError, translate_errors
from joulefed.protocol import endpoints, operator
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.identity import Identity
from joulefed.protocol.operator import ClusterStatus
from joulefed.runtime.listeners import start_tcp_server
from joulefed.runtime.signatures import is_signed_by_authority
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.storage.refs import BlobKind

PORT_PROBE_S = 20.0
MAX_CONTROL_BYTES = 700_000  # Their exclusions double this, and etcd refuses a request of 1.5 MiB.


class _ClosingProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


class Controls:
    """The commands of one sender. Every commit compares `control`, so a change is final once it returns."""

    def __init__(
        self,
        worker: Worker,
        sender: Identity,
        command: operator.Command | None = None,
        require_connection: Callable[[], None] = lambda: None,
    ) -> None:
        """Without a `command`, only `require_connection` can tell that the sender has given up."""
        self._command = command
        self._require_connection = require_connection
        self._sender = sender
        self._worker = worker
        self._tracker = worker.tracker

    async def pause_rounds(self, _: operator.Parameters) -> ClusterStatus:
        """Announce no further round. One that is announced or open runs to its end."""
        return await self._update_control(lambda control: replace(control, is_paused=True))

    async def resume_rounds(self, resumption: operator.Resumption) -> ClusterStatus:
        """Open rounds again, from the sensors' next wake time or after `open_after_s`."""

        def build_values(view: View) -> Mapping[str, Stored]:
            if view.control.awaits_revocations:
                raise RevocationsPendingError
            now_s = self._tracker.clock.get_time()
            delay_s = resumption.open_after_s
            if not delay_s and not view.control.is_paused and view.round.next_open_at_s <= now_s:
                return {}  # A write would only make the leader's opening swap fail.
            values: dict[str, Stored] = {CONTROL_KEY: replace(view.control, is_paused=False)}
            if delay_s is None and view.control.is_paused:
                delay_s = compute_wake_delay(view, now_s)
            if delay_s is not None:
                values[ROUND_KEY] = replace(view.round, next_open_at_s=now_s + delay_s)
            return values

        return await self._update_values(build_values)

    async def hold_round(self, _: operator.Parameters) -> ClusterStatus:
        """Announce no round for 10 s after the one in progress closes, or else from now."""
        now_s = self._tracker.clock.get_time()
        return await self._update_values(
            lambda view: {CONTROL_KEY: replace(view.control, hold=(view.round.round_id, now_s))}
        )

    async def revoke_certificates(self, revocation: operator.Revocation) -> ClusterStatus:
        """Refuse the certificates with these hexadecimal serial numbers, and end their connections."""
        serials = {f"{int(serial, 16):x}" for serial in revocation.serials}
        view, renumbered = self._tracker.view, {}
        if (
            view.control.awaits_revocations
            and revocation.is_complete
            and view.round.round_id < revocation.min_round_id
        ):
            self._require_first_partition("min_round_id")
            renumbered = await renumber_restored_round(view, self._worker.blobs, revocation.min_round_id)

        def build_values(current: View) -> Mapping[str, Stored]:
            if renumbered and current.select_fence() != view.select_fence():
                raise UnavailableError("the restored cluster has changed meanwhile")
            control = renumbered.get(CONTROL_KEY, current.control)
            assert isinstance(control, Control)
            control = replace(
                control,
                revoked_serials=control.revoked_serials | serials,
                replica_expiries_unix_s=control.replica_expiries_unix_s.union(
                    revocation.replica_expiries_unix_s
                ),
                unknown_key_farm_ids=control.unknown_key_farm_ids.union(revocation.unknown_key_farm_ids),
                awaits_revocations=control.awaits_revocations and not revocation.is_complete,
            )
            if (
                control != current.control
                and len(encode_stored(remove_paged_entries(control))) > MAX_CONTROL_BYTES
            ):
                raise InputError(
                    f"the revocations would exceed {MAX_CONTROL_BYTES} bytes of metadata: first run "
                    "`joulefed certificate revoke --cluster DIR`, which moves those of gateways to a blob"
                )
            return renumbered | {CONTROL_KEY: control}

        return await self._add_exclusion(build_values)

    async def page_control(self, paging: operator.ControlPaging) -> operator.Parameters:
        """Move revoked gateways from the metadata store to a blob, and forget expired ones."""
        self._require_first_partition("a page")
        authority_path = self._worker.config.tls.authority
        if not is_signed_by_authority(authority_path, paging.build_statement(), paging.signature):
            raise InputError("signature is not the authority's signature of the serial numbers")
        while True:
            view = self._get_authorized_view()
            control = await move_to_pages(
                start_exclusions(view),
                await self._tracker.control_reader.read_pages(view.control.pages),
                self._worker.blobs,
                view.round.round_id,
                frozenset(paging.gateway_serials),
                frozenset(paging.expired_serials),
            )
            if await self._tracker.swap_values(view.select_fence(), {CONTROL_KEY: control}):
                return operator.Parameters()

    async def add_renewals(self, page: operator.Renewals) -> ClusterStatus:
        """Send each certificate to every gateway that connects with one of those it replaces."""
        data = encode_stored(RenewalPage(renewals=page.renewals))
        ref = await self._worker.blobs.write_to_majority(
            BlobKind.RENEWALS, self._tracker.view.round.round_id, data
        )

        def add_page(control: Control) -> Control:
            refs = () if page.is_first_page else control.renewals
            return replace(control, renewals=tuple({item.digest: item for item in (*refs, ref)}.values()))

        return await self._update_control(add_page)

    async def grow_partitions(self, growth: operator.Growth) -> ClusterStatus:
        """Split the partitions into at least `partition_count`; 503 while a round is in progress."""
        while True:
            view, membership = self._get_authorized_view(), self._worker.cluster_membership
            if (count := choose_grown_count(membership, growth.partition_count)) == len(view.heads):
                return build_cluster_status(view, self._tracker.clock.get_time())
            if member := membership.changing_member:
                raise InputError(f"{member.name} is {member.state}: wait until that change has ended")
            if membership.moves:
                raise InputError(f"{membership.moves[0].description}: wait until that move has ended")
            if not view.round.has_ended:
                raise UnavailableError(f"round {view.round.round_id} is in progress")
            values = build_grown_values(view, membership.build_split(count))
            expected = view.select_revisions(
                *view.select_fence(), MEMBERS_KEY, *map(get_head_key, range(len(view.heads)))
            )
            await self._tracker.swap_values(expected, values)

    async def open_new_ports(self, growth: operator.Growth) -> operator.Parameters:
        """Accept connections for a few seconds on the ports that this replica needs for `partition_count`."""
        config, loop = self._worker.config, asyncio.get_running_loop()
        for port in map(
            config.address.get_worker_port, range(config.partition_count, growth.partition_count)
        ):
            if earlier := self._worker.port_probes.get(port):
                earlier.close()
            with translate_errors(OSError, f"{config.name} cannot listen on port {port}"):
                server = await start_tcp_server(_ClosingProtocol, config.bind_host, port)
            self._worker.port_probes[port] = server
            loop.call_later(PORT_PROBE_S, server.close)
        return operator.Parameters()

    async def quarantine_farm(self, choice: operator.FarmChoice) -> ClusterStatus:
        """Assign no further job to the farm's sensors. Jobs that the open round has assigned still count."""
        await self._require_known_farm(choice)
        return await self._add_exclusion(
            lambda view: {
                CONTROL_KEY: replace(
                    view.control, quarantined_farm_ids=view.control.quarantined_farm_ids | {choice.farm_id}
                )
            }
        )

    async def release_farm(self, choice: operator.FarmChoice) -> ClusterStatus:
        """End the farm's quarantine."""
        await self._require_known_farm(choice)
        return await self._update_values(lambda view: {CONTROL_KEY: end_quarantine(view, choice.farm_id)})

    def _require_first_partition(self, subject: str) -> None:
        if self._worker.index != 0:  # Backups and pruning expect every model and record in partition 0.
            raise InputError(
                f"{subject} needs the worker of partition 0, not of partition {self._worker.index}"
            )

    async def _add_exclusion(self, build_values: Callable[[View], Mapping[str, Stored]]) -> ClusterStatus:
        status = await self._update_values(build_values)
        with suppress(AccessDeniedError):  # The sender may have revoked its own certificate.
            await self._swap_values(lambda view: {CONTROL_KEY: start_exclusions(view)})
        return status

    async def _require_known_farm(self, choice: operator.FarmChoice) -> None:
        """Refuse a misspelled id, which would leave the intended farm unchanged."""
        farm_id, view = choice.farm_id, self._tracker.view
        if choice.force or farm_id in view.control.quarantined_farm_ids or self._is_applied(view):
            return
        partition = compute_partition(farm_id, len(self._tracker.view.heads))
        fleet = await self._worker.call_owner(
            partition, endpoints.PARTITION_FLEET, operator.Parameters(), OWNER_TIMEOUT_S
        )
        if all(farm.farm_id != farm_id for farm in fleet.farms):
            raise InputError(
                f"no gateway with farm_id={farm_id!r} has connected since the cluster's creation or restore; "
                "`farm quarantine --force` accepts such a farm"
            )

    async def _update_control(self, change: Callable[[Control], Control]) -> ClusterStatus:
        return await self._update_values(lambda view: {CONTROL_KEY: change(view.control)})

    async def _update_values(self, build_values: Callable[[View], Mapping[str, Stored]]) -> ClusterStatus:
        """Apply the command at most once, and never after a command that was sent later."""

        def build_logged_values(view: View) -> Mapping[str, Stored]:
            if self._is_applied(view):
                return {}
            self._require_current_attempt(view)
            values, log = build_values(view), view.commands
            ids = (*log.recent_ids, self._command.command_id) if self._command else log.recent_ids
            control = values.get(CONTROL_KEY)
            count = max(log.count, control.restored_round_id if isinstance(control, Control) else 0) + 1
            return {
                **values,
                COMMANDS_KEY: CommandLog(count=count, recent_ids=ids[-operator.MAX_RECENT_COMMAND_COUNT :]),
            }

        return await self._swap_values(build_logged_values)

    async def _swap_values(self, build_values: Callable[[View], Mapping[str, Stored]]) -> ClusterStatus:
        while True:
            view = self._get_authorized_view()
            # Rewriting an unchanged `control` would only make the commits in flight fail.
            values = {key: value for key, value in build_values(view).items() if value != view.control}
            expected = view.select_revisions(*view.select_fence(), COMMANDS_KEY)
            if swapped := await self._tracker.swap_values(expected, values):
                return build_cluster_status(swapped, self._tracker.clock.get_time())

    def _is_applied(self, view: View) -> bool:
        return self._command is not None and self._command.command_id in view.commands.recent_ids

    def _require_current_attempt(self, view: View) -> None:
        if self._command is None:
            self._require_connection()
        elif (count := self._command.expected_count) != view.commands.count:
            raise OutdatedCommandError(f"command_count={count} is outdated: it is {view.commands.count}")

    def _get_authorized_view(self) -> View:
        view = self._tracker.view
        require_unrevoked(self._sender, view.control.revoked_serials)
        return view
