"""HTTP handling of the operator API, driven by the endpoint table."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from joulefed.client.calls import RevocationsPendingError
from joulefed.coordinator.api.access import require_unrevoked
from joulefed.coordinator.api.gateway.fetches import require_version
from joulefed.coordinator.api.metrics import render_metadata_age
from joulefed.coordinator.api.operator.control import Controls
from joulefed.coordinator.api.operator.models import ModelControls
from joulefed.coordinator.api.operator.queries import Queries
from joulefed.coordinator.api.preconditions import check_generation, read_generation, require_connection
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol import endpoints
from joulefed.protocol.endpoints import MIN_VERSION_HEADER, Endpoint
from joulefed.protocol.fields import Counter
from joulefed.protocol.identity import Identity, Role, build_restore_statement
from joulefed.protocol.operator import Command, GatewayGenerations
from joulefed.protocol.packages import MAX_PACKAGE_BYTES
from joulefed.protocol.settings import MAX_PARAMETER_COUNT
from joulefed.runtime.http import ChunkedBody
from joulefed.runtime.signatures import is_signed_by_authority
from joulefed.storage.pilot_marker import record_confirmation

Operation = Callable[[Any, Any], Awaitable[Any]]

MODEL_OPERATIONS: dict[Endpoint[Any, Any], Operation] = {
    endpoints.SETTINGS: ModelControls.update_settings,
    endpoints.ADD_MODEL: ModelControls.add_model,
    endpoints.SIGN: ModelControls.replace_signature,
    endpoints.TRIAL: ModelControls.set_trial,
    endpoints.PROMOTE: ModelControls.promote_model,
    endpoints.DEMOTE: ModelControls.demote_model,
    endpoints.RETIRE: ModelControls.retire_model,
    endpoints.ROLLBACK: ModelControls.roll_back_model,
    endpoints.UNPIN: ModelControls.unpin_model,
    endpoints.PRUNE: ModelControls.prune_models,
}
PUBLIC_OPERATIONS: dict[Endpoint[Any, Any], Operation] = {
    endpoints.HEALTH: Queries.get_health,
    endpoints.METRICS: Queries.get_metrics,
    endpoints.STATUS: Queries.get_status,
    endpoints.ROUNDS: Queries.list_rounds,
    endpoints.MODEL: Queries.get_model,
    endpoints.MODEL_COMPARISONS: Queries.compare_models,
    endpoints.FLEET: Queries.get_fleet,
    endpoints.GATEWAY_GENERATIONS: Queries.get_gateway_generations,
    endpoints.SENSORS: Queries.explain_sensors,
    endpoints.BATTERIES: Queries.list_batteries,
    endpoints.METADATA: Queries.get_metadata,
    endpoints.ARCHIVED_ROUND: Queries.find_round,
    endpoints.ROUND_LEDGER: Queries.get_round_ledger,
    endpoints.BLOB: Queries.get_blob,
    endpoints.PAUSE: Controls.pause_rounds,
    endpoints.RESUME: Controls.resume_rounds,
    endpoints.HOLD: Controls.hold_round,
    **MODEL_OPERATIONS,
    endpoints.REVOKE: Controls.revoke_certificates,
    endpoints.PAGE_CONTROL: Controls.page_control,
    endpoints.RENEW: Controls.add_renewals,
    endpoints.GROW: Controls.grow_partitions,
    endpoints.OPEN_PORTS: Controls.open_new_ports,
    endpoints.QUARANTINE: Controls.quarantine_farm,
    endpoints.RELEASE: Controls.release_farm,
}
PEER_OPERATIONS: dict[Endpoint[Any, Any], Operation] = {
    endpoints.PARTITION_FLEET: Queries.get_partition_fleet,
    endpoints.PARTITION_SENSORS: Queries.explain_partition_sensors,
    endpoints.PARTITION_BATTERIES: Queries.list_partition_batteries,
    endpoints.PARTITION_LEDGER: Queries.get_partition_ledger,
    endpoints.PARTITION_FIGURES: Queries.get_partition_figures,
    endpoints.PARTITION_SHARES: Queries.get_partition_shares,
    endpoints.PARTITION_SUMS: Queries.get_partition_sums,
    endpoints.PARTITION_CORRECTION: Queries.get_partition_correction,
}
OPERATIONS = PUBLIC_OPERATIONS | PEER_OPERATIONS
MONITORING_READ_TIMEOUT_S = 2.5
MAX_NEW_MODEL_BYTES = 6 * MAX_PARAMETER_COUNT + 2 * MAX_PACKAGE_BYTES  # In Base64, with the other fields.
# What a restored cluster serves to a certificate that it cannot judge yet.
_RESTORE_ENDPOINTS = {endpoints.HEALTH, endpoints.STATUS, *PEER_OPERATIONS}


def _read_command(request: web.Request) -> Command | None:
    names = {"command_id": endpoints.COMMAND_ID_HEADER, "expected_count": endpoints.COMMAND_COUNT_HEADER}
    fields = {field: request.headers[name] for field, name in names.items() if name in request.headers}
    return msgspec.convert(fields, Command, strict=False) if fields else None


def _build_metrics_response(body: bytes) -> web.Response:
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


class OperatorApi:
    def __init__(self, worker: Worker, gateway_generations: GatewayGenerations | None = None) -> None:
        self._tracker = worker.tracker
        self._worker = worker
        self._queries = Queries(worker, gateway_generations)

    async def handle_request(
        self, endpoint: Endpoint[Any, Any], request: web.Request, sender: Identity
    ) -> web.Response:
        try:
            min_version = msgspec.convert(request.headers.get(MIN_VERSION_HEADER, 0), Counter, strict=False)
            generation, command = read_generation(request), _read_command(request)
            if endpoint.method == "GET":
                parameters = msgspec.convert(dict(request.query), endpoint.parameters_type, strict=False)
            else:
                if endpoint is endpoints.ADD_MODEL:
                    request = request.clone(client_max_size=MAX_NEW_MODEL_BYTES)
                parameters = msgspec.json.decode(await request.read() or b"{}", type=endpoint.parameters_type)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise InputError(str(error)[:300]) from error
        if endpoint is endpoints.BLOB:
            await self._tracker.refresh_view()  # An audit reads thousands of blobs, so this writes nothing.
        elif endpoint in (endpoints.HEALTH, endpoints.METRICS):
            try:
                await asyncio.wait_for(self._tracker.read_view(), MONITORING_READ_TIMEOUT_S)
            except (UnavailableError, TimeoutError) as error:
                if endpoint is endpoints.HEALTH:
                    raise UnavailableError(str(error) or "the metadata store does not answer") from error
                return _build_metrics_response(
                    render_metadata_age(time.monotonic() - self._tracker.current_at_s)
                )
        elif endpoint not in PEER_OPERATIONS:
            # A new process sends no min_version, and etcd's reads, unlike its swaps, can be stale after a
            # pause (journal/library-assumptions.md).
            await self._tracker.swap_values({}, {})
            self._tracker.request_heartbeats()
            require_version(self._tracker.view, min_version)
        require_unrevoked(sender, self._tracker.view.control.revoked_serials)
        if outdated_reply := check_generation(generation, self._worker.cluster_membership):
            return outdated_reply
        if sender.role is Role.OPERATOR and generation >= 0:
            record_confirmation(self._worker.config)
        if self._tracker.view.control.awaits_revocations and endpoint not in _RESTORE_ENDPOINTS:
            self._require_authority(request, sender)
        is_query = endpoint.method == "GET" or endpoint in PEER_OPERATIONS
        controls_type = ModelControls if endpoint in MODEL_OPERATIONS else Controls
        service = (
            self._queries
            if is_query
            else controls_type(self._worker, sender, command, lambda: require_connection(request))
        )
        result = await OPERATIONS[endpoint](service, parameters)
        if endpoint is endpoints.METRICS:
            return _build_metrics_response(result)
        if isinstance(result, bytes):
            return web.Response(body=ChunkedBody(result), content_type="application/octet-stream")
        return web.json_response(body=msgspec.json.encode(result))

    def _require_authority(self, request: web.Request, sender: Identity) -> None:
        statement = build_restore_statement(sender.serial, self._tracker.view.control.restored_round_id)
        signature = request.headers.get(endpoints.SIGNATURE_HEADER, "")
        if not is_signed_by_authority(self._worker.config.tls.authority, statement, signature):
            raise RevocationsPendingError
