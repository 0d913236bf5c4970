"""Revocations, renewals and quarantines, in the authority's record and on the cluster.

The record on the workstation is the one that lasts. A restored backup may predate any of the three, so the
restored cluster serves only its status until `revoke_serials` has sent all of them again.
"""

import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from joulefed.audit.auditor import MissingBlobError, RemoteLog
from joulefed.client.calls import RevocationsPendingError, UnknownEndpointError
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, forbid_downgrade
from joulefed.coordinator.api.renewals import RenewalPage
from joulefed.coordinator.log.high_water import (
    HighWaterMark,
    raise_high_water_mark,
    read_high_water_mark,
    write_high_water_mark,
)
from joulefed.coordinator.log.history import read_restored_key_ids, read_restored_serials
from joulefed.coordinator.log.records import Control, decode_stored
from joulefed.coordinator.log.restoration import MIN_SKIPPED_COUNT, advance_number
from joulefed.deployment.bundles import SPECIFICATION_FILE_NAME, Deployment
from joulefed.deployment.certificates import Authority
from joulefed.deployment.revocation_pages import (
    MAX_UNPAGED_COUNT,
    list_expired_serials,
    select_gateway_serials,
    select_unused_serials,
    send_paging,
)
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol import endpoints
from joulefed.protocol.identity import Role, build_restore_statement
from joulefed.protocol.operator import (
    MAX_RENEWALS_PER_PAGE,
    MAX_REPLACED_SERIALS,
    Parameters,
    Renewal,
    Renewals,
    Revocation,
)
from joulefed.runtime.filenames import encode_file_name
from joulefed.runtime.fsync import replace_file, sync_path
from joulefed.runtime.output_files import write_output_file

SERIALS_PER_REQUEST = 1000


def find_authority(config_path: Path) -> Authority | None:
    """Return the authority of the cluster directory that contains `config_path`, if one does."""
    directories = (parent / "authority" for parent in config_path.resolve().parents)
    return next((Authority(path) for path in directories if (path / "revoked").is_dir()), None)


def find_gateway_serials(authority: Authority, farm_id: str, gateway_id: str) -> list[str]:
    """Return the serial number of every certificate that the gateway has had."""
    serials = [
        identity.serial
        for identity in authority.list_certificates()
        if (identity.role, identity.farm_id, identity.name) == (Role.GATEWAY, farm_id, gateway_id)
    ]
    if not serials:
        raise InputError(f"gateway {gateway_id!r} of farm {farm_id!r} was never enrolled")
    return serials


async def revoke_serials(
    authority: Authority, config: ClientConfig, serials: Sequence[str], gateway: tuple[str, str] | None = None
) -> list[str]:
    """Revoke `serials`, and send every earlier revocation again, since a restore can lose one. Return all.

    That ends the wait of a restored cluster, which therefore first gets the quarantines and renewals again.
    `gateway` is the farm and id of a gateway whose certificate in use is also revoked.
    """
    roles = {identity.serial: identity.role for identity in authority.list_certificates()}
    own_serial = authority.read_issued_serial(config.tls.certificate)
    serials = [serial.lower().replace(":", "").lstrip("0") for serial in serials]
    for serial in serials:
        if serial not in roles:
            raise InputError(f"serial={serial!r} is not in `joulefed certificate list`")
        if serial == own_serial:
            raise InputError(f"serial={serial} is this command's own certificate: pass another in --config")
        if roles[serial] is Role.REPLICA:
            raise InputError(f"serial={serial} is a replica's: `joulefed replica remove` revokes it")
    _record_revocations(authority, serials, [])
    with suppress(OSError, ValueError):  # A full disk or a damaged record must not delay a revocation.
        QuarantineRecord(authority).update_mark()

    async def update_cluster(client: OperatorClient) -> None:
        status = await client.get_status(include_replicas=False)
        if not status.awaits_revocations:
            await _send_revocations(authority, client)
        elif roles[own_serial] is Role.OPERATOR:
            client.authority_signature = authority.sign_statement(
                build_restore_statement(own_serial, status.round_id)
            )
            await _complete_restore(authority, client)
        else:
            raise RevocationsPendingError
        await _revoke_unrecorded_certificates(authority, client, gateway)
        await send_replica_expiries(authority, client)

    try:
        async with OperatorClient(config) as client:
            try:
                await update_cluster(client)
            except RevocationsPendingError:  # A restore may have followed the status request.
                await update_cluster(client)
    except UnavailableError as error:
        raise UnavailableError(f"{error}. The revocation is pending: repeat the command") from error
    _require_stored_marks(authority)
    return sorted(authority.list_revoked_serials())


def _require_stored_marks(authority: Authority) -> None:
    """Repeat the writes whose errors were ignored until the cluster had the revocations."""
    try:
        read_high_water_mark(authority.directory)
    except InputError:  # A restore reports a damaged mark.
        return
    try:
        _record_high_water_mark(authority, HighWaterMark(0, frozenset(authority.list_revoked_serials())))
        with suppress(OSError, UnicodeError):  # A damaged record. A failed write raises InputError.
            QuarantineRecord(authority).update_mark()
    except InputError as error:
        raise InputError(
            f"{error}. The cluster has the revocations, but a restore could miss them: repeat the command"
        ) from error


async def resend_revocations(config_path: Path, config: ClientConfig) -> None:
    """Complete a restore. Raise RevocationsPendingError unless `config_path` is in the cluster directory."""
    if (authority := find_authority(config_path)) is None:
        raise RevocationsPendingError
    await revoke_serials(authority, config, [])


async def _revoke_unrecorded_certificates(
    authority: Authority, client: OperatorClient, gateway: tuple[str, str] | None
) -> None:
    """Another copy of the cluster directory may have renewed a key, or enrolled `gateway` again."""
    serials = [
        item.certificate_serial
        for farm in ((await client.get_fleet(gateway[0])).farms if gateway else ())
        for item in farm.gateways
        if (farm.farm_id, item.gateway_id) == gateway and item.certificate_serial
    ]
    if gateway and not serials:  # It may not have connected since a restore.
        log = RemoteLog(client)
        farms = await read_restored_serials(log.read_blob, (await log.read_view()).control)
        serials = [serial for name, serial in farms.get(gateway[0], {}).items() if name == gateway[1]]
    _record_revocations(
        authority, serials, _adopt_renewals(authority, await _fetch_renewals(client)).values()
    )
    if authority.list_pending_serials():
        await _send_revocations(authority, client)


def _record_revocations(authority: Authority, serials: Sequence[str], groups: Iterable[set[str]]) -> None:
    """Record `serials` and all others of their keys, since a renewal is no secret. Each group has one key."""
    revoked = authority.list_revoked_serials().union(serials)
    recorded_groups = [
        {item.serial for item in group} for group in authority.group_by_key() if len(group) > 1
    ]
    for group in (*recorded_groups, *groups, *recorded_groups):
        if not group.isdisjoint(revoked):
            revoked |= group
    authority.record_pending_revocations(revoked)
    with suppress(InputError):  # A damaged mark must not delay a revocation. A restore reports it.
        _record_high_water_mark(authority, HighWaterMark(0, frozenset(revoked)))


async def _fetch_renewals(client: OperatorClient) -> list[Renewal]:
    log = RemoteLog(client)
    refs = (await log.read_view()).control.renewals
    return [item for ref in refs for item in decode_stored(await log.read_blob(ref), RenewalPage).renewals]


def _adopt_renewals(authority: Authority, renewals: Sequence[Renewal]) -> dict[str, set[str]]:
    """Record `renewals` as issued, and return by serial number all those of the same key."""
    issued_serials = {item.serial for item in authority.list_certificates()} if renewals else set()
    groups: dict[str, set[str]] = {}
    for item in renewals:
        if (
            item.serial in issued_serials
            or item.serial in groups
            or authority.adopt_certificate(item.certificate)
        ):
            groups.setdefault(item.serial, {item.serial}).update(item.replaced_serials)
    return groups


async def _complete_restore(authority: Authority, client: OperatorClient) -> None:
    view = await RemoteLog(client).read_view()
    member_names = {member.name for member in view.membership.all_members} if view.membership else set()
    for identity in authority.list_certificates():
        # After `restore --alone`, that includes a replica of which the survivor has never heard.
        if identity.role is Role.REPLICA and member_names and identity.name not in member_names:
            authority.record_revocation(identity.serial)
    if view.membership and (authority.directory.parent / SPECIFICATION_FILE_NAME).exists():
        Deployment(authority.directory.parent).record_membership(view.membership)
    await QuarantineRecord(authority).resend_farms(client, view.control.backup_command_count)
    with suppress(UnknownEndpointError):  # Release 0.2.0 delivers no renewals.
        await send_renewals(authority, client)
    if view.commands.count:  # Earlier releases count no commands, and refuse this request.
        await _send_unknown_key_farms(authority, client, view.control)
    round_id = await choose_final_round_id(authority, client, view.round.round_id, view.commands.count)
    _record_high_water_mark(authority, HighWaterMark(round_id, frozenset(authority.list_revoked_serials())))
    if view.commands.count:  # A bundle here may replace a lost machine's.
        for path in authority.directory.parent.glob("replicas/*/replica.toml"):
            with suppress(InputError):  # A damaged bundle must not prevent a restore.
                forbid_downgrade(path)
    serials = "\n".join(item.serial for item in authority.list_certificates())
    with suppress(OSError):
        replace_file(_get_restore_record_path(authority, round_id), serials.encode())
    await _send_revocations(authority, client, True, round_id if round_id > view.round.round_id else 0)


def _get_restore_record_path(authority: Authority, restored_round_id: int) -> Path:
    return authority.directory / f"issued-before-restore-{restored_round_id}"


def read_serials_before_restore(authority: Authority, restored_round_id: int) -> set[str]:
    """Return the serial numbers that were issued before the restore; all of them if it left no record."""
    try:
        return set(_get_restore_record_path(authority, restored_round_id).read_text().split())
    except (OSError, UnicodeError):
        return {item.serial for item in authority.list_certificates()}


async def _send_unknown_key_farms(authority: Authority, client: OperatorClient, control: Control) -> None:
    key_ids = await read_restored_key_ids(RemoteLog(client).read_blob, control)
    enrolled_ids = {item.farm_id for item in authority.list_certificates()}
    farm_ids = sorted(enrolled_ids - {"", *key_ids, *control.unknown_key_farm_ids})
    for start in range(0, len(farm_ids), SERIALS_PER_REQUEST):
        page = Revocation([], unknown_key_farm_ids=tuple(farm_ids[start : start + SERIALS_PER_REQUEST]))
        await client.call_endpoint(endpoints.REVOKE, page)
        if len(farm_ids) > MAX_UNPAGED_COUNT:
            await send_paging(authority, client)


async def choose_final_round_id(
    authority: Authority, client: OperatorClient, round_id: int, command_count: int
) -> int:
    """The replica that chose `round_id` may have a slow clock, or a bundle that missed an earlier restore."""
    mark = read_high_water_mark(authority.directory)
    if command_count:
        sent_unix_s = time.time()
        lag_s = sent_unix_s - (await client.call_endpoint(endpoints.HEALTH, Parameters())).unix_time_s
        return max(advance_number(round_id, int(lag_s)), mark.round_id + MIN_SKIPPED_COUNT)
    # Release 0.3.0 has restored this cluster, and cannot renumber a round.
    if round_id < mark.round_id:
        raise InputError(
            f"the restored version {round_id} is below version {mark.round_id} of an earlier "
            "restore: upgrade the replicas, and restore again"
        )
    return round_id


async def _send_revocations(
    authority: Authority, client: OperatorClient, completes_restore: bool = False, min_round_id: int = 0
) -> None:
    async def send_serials(serials: list[str], is_last: bool) -> None:
        await client.call_endpoint(
            endpoints.REVOKE, Revocation(serials, completes_restore and is_last, min_round_id)
        )
        authority.confirm_revocations(serials)

    revoked = authority.list_revoked_serials()
    if len(revoked) <= MAX_UNPAGED_COUNT:
        await send_serials(sorted(revoked), True)
        return
    control = (await RemoteLog(client).read_view()).control
    expired = await list_expired_serials(authority, client)
    omitted = control.revoked_serials if completes_restore else control.revoked_serials | expired
    unsent = sorted(revoked - omitted | authority.list_pending_serials())
    gateway_serials = select_gateway_serials(authority, revoked) - control.paged.serials
    unpaged = gateway_serials & control.revoked_serials
    for start in range(0, max(len(unsent), 1), SERIALS_PER_REQUEST):
        if len(unpaged) >= SERIALS_PER_REQUEST:
            await send_paging(authority, client, unpaged)
            unpaged = frozenset()
        end = start + SERIALS_PER_REQUEST
        await send_serials(unsent[start:end], end >= len(unsent))
        unpaged |= gateway_serials.intersection(unsent[start:end])
    if len(unpaged) > MAX_UNPAGED_COUNT:
        with suppress(UnavailableError):  # They are revoked, and the next revocation tries again.
            forgotten = await select_unused_serials(
                client, control, expired & (control.paged.serials | unpaged)
            )
            await send_paging(authority, client, unpaged, forgotten)


def _record_high_water_mark(authority: Authority, mark: HighWaterMark) -> None:
    """Raise the authority's mark, and that of each bundle that may replace a lost machine's."""
    mark |= read_high_water_mark(authority.directory)
    if len(mark.revoked_serials) > MAX_UNPAGED_COUNT:
        mark |= HighWaterMark(gateway_serials=select_gateway_serials(authority, mark.revoked_serials))
    bundles = (path.parent for path in authority.directory.parent.glob("replicas/*/replica.toml"))
    for directory in (authority.directory, *bundles):
        raise_high_water_mark(directory, mark)


async def send_replica_expiries(authority: Authority, client: OperatorClient) -> None:
    """Tell the supervisors when to close etcd's connections, whose certificates they cannot see."""
    certificates = authority.list_certificates()
    expiries = sorted({item.expiry_unix_s for item in certificates if item.role is Role.REPLICA})
    page = Revocation([], replica_expiries_unix_s=tuple(expiries[-SERIALS_PER_REQUEST:]))
    try:
        await client.call_endpoint(endpoints.REVOKE, page)
    except RevocationsPendingError:
        raise
    except InputError:  # Replicas of release 0.3.0 refuse the field. The upgrade's steps send it again.
        pass


async def renew_keys_in_use(
    authority: Authority, client: OperatorClient, threshold: datetime, validity_days: float
) -> tuple[int, ...]:
    """Extend the certificates with which gateways connect, whose keys need not be those of their bundles.

    Return the partitions of lost groups, whose gateways are unknown.
    """
    fleet = await client.get_available_fleet()
    serials = {gateway.certificate_serial for farm in fleet.farms for gateway in farm.gateways}
    for certificates in authority.group_unrevoked_by_key(Role.GATEWAY):
        newest = certificates[-1]
        is_in_use = any(item.serial in serials for item in certificates)
        if is_in_use and newest.expiry_unix_s <= threshold.timestamp():
            authority.extend_certificate(authority.load_certificate(newest.serial), validity_days)
    return fleet.missing_partitions


async def send_renewals(authority: Authority, client: OperatorClient) -> None:
    """Replace the cluster's renewals with the longest-lived certificate of each key that has several."""
    stored_renewals = []
    with suppress(MissingBlobError):  # These renewals replace it.
        stored_renewals = await _fetch_renewals(client)
    known_serials = _adopt_renewals(authority, stored_renewals)
    renewals = []
    for certificates in authority.group_unrevoked_by_key(Role.GATEWAY):
        serials = [item.serial for item in certificates]
        replaced = sorted(
            set(serials).union(*(known_serials.get(item, ()) for item in serials)) - {serials[-1]}
        )
        for start in range(0, len(replaced), MAX_REPLACED_SERIALS):
            data = authority.load_certificate(serials[-1]).public_bytes(Encoding.DER)
            renewals.append(Renewal(serials[-1], data, replaced[start : start + MAX_REPLACED_SERIALS]))
    if renewals == stored_renewals:  # Every worker would read them again.
        return
    for start in range(0, len(renewals), MAX_RENEWALS_PER_PAGE):
        page = Renewals(renewals[start : start + MAX_RENEWALS_PER_PAGE], is_first_page=start == 0)
        await client.call_endpoint(endpoints.RENEW, page)


class QuarantineRecord:
    """Two files per farm: its id, which release 0.3.0 also reads, and the quarantine's `command_count`.

    The high-water mark has a copy, because only that file moves to a new authority.
    """

    def __init__(self, authority: Authority) -> None:
        self._directory = authority.directory / "quarantined"
        self._count_directory = authority.directory / "quarantine-counts"

    def add_farm(self, farm_id: str, command_count: int) -> None:
        for directory, content in ((self._count_directory, str(command_count)), (self._directory, farm_id)):
            directory.mkdir(exist_ok=True)
            write_output_file(directory / encode_file_name(farm_id), content.encode())
            for path in (directory / encode_file_name(farm_id), directory, directory.parent):
                sync_path(path)
        self.update_mark()

    def remove_farm(self, farm_id: str) -> None:
        for directory in (self._directory, self._count_directory):
            with suppress(FileNotFoundError):
                (directory / encode_file_name(farm_id)).unlink()
                sync_path(directory)
        self.update_mark(released_farm_id=farm_id)

    async def resend_farms(self, client: OperatorClient, backup_command_count: int) -> None:
        """Resend the quarantines from after the backup. It holds each earlier one, or else its release."""
        mark = read_high_water_mark(self._directory.parent)
        for farm_id, command_count in self._read_command_counts(mark).items():
            if max(command_count, 1) > backup_command_count:  # Release 0.3.0 counted no commands.
                await client.quarantine_farm(farm_id, force=True)

    def update_mark(self, released_farm_id: str | None = None) -> None:
        """Copy every quarantine to the high-water mark, also those that release 0.3.0 has recorded."""
        try:
            mark = read_high_water_mark(self._directory.parent)
        except InputError:  # A restore reports a damaged mark.
            return
        items = self._read_command_counts(mark).items()
        quarantines = frozenset(item for item in items if item[0] != released_farm_id)
        if quarantines != mark.quarantines:
            write_high_water_mark(self._directory.parent, replace(mark, quarantines=quarantines))

    def _read_command_counts(self, mark: HighWaterMark) -> dict[str, int]:
        command_counts = dict(mark.quarantines)
        for path in self._directory.glob("[!.]*"):
            command_counts.setdefault(farm_id := path.read_bytes().decode(), 0)
            with suppress(FileNotFoundError, ValueError):
                command_counts[farm_id] = int((self._count_directory / path.name).read_bytes())
        return command_counts
