"""HTTP handling of the operator API, driven by the endpoint table."""

from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from joulefed.coordinator.api.access import require_unrevoked
from joulefed.coordinator.api.gateway.fetches import require_version
from joulefed.coordinator.api.operator.control import Controls
from joulefed.coordinator.api.operator.queries import Queries
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol import endpoints
from joulefed.protocol.endpoints import GENERATION_HEADER, MIN_VERSION_HEADER, Endpoint
from joulefed.protocol.fields import Counter
from joulefed.protocol.identity import Identity

Operation = Callable[[Any, Any], Awaitable[Any]]

PUBLIC_OPERATIONS: dict[Endpoint[Any, Any], Operation] = {
    endpoints.HEALTH: Queries.get_health,
    endpoints.METRICS: Queries.get_metrics,
    endpoints.STATUS: Queries.get_status,
    endpoints.ROUNDS: Queries.list_rounds,
    endpoints.MODEL: Queries.get_model,
    endpoints.FLEET: Queries.get_fleet,
    endpoints.SENSORS: Queries.explain_sensors,
    endpoints.BATTERIES: Queries.list_batteries,
    endpoints.METADATA: Queries.get_metadata,
    endpoints.ARCHIVED_ROUND: Queries.find_round,
    endpoints.ROUND_LEDGER: Queries.get_round_ledger,
    endpoints.BLOB: Queries.get_blob,
    endpoints.PAUSE: Controls.pause_rounds,
    endpoints.RESUME: Controls.resume_rounds,
    endpoints.HOLD: Controls.hold_round,
    endpoints.SETTINGS: Controls.update_settings,
    endpoints.ROLLBACK: Controls.roll_back_model,
    endpoints.PRUNE: Controls.prune_models,
    endpoints.REVOKE: Controls.revoke_certificates,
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
    endpoints.PARTITION_SUMS: Queries.get_partition_sums,
    endpoints.PARTITION_CORRECTION: Queries.get_partition_correction,
}
OPERATIONS = PUBLIC_OPERATIONS | PEER_OPERATIONS
# These describe one worker, and need no majority. All others start with a linearizable read.
_LOCAL_ENDPOINTS = {endpoints.HEALTH, endpoints.METRICS, *PEER_OPERATIONS}


class OperatorApi:
    def __init__(self, worker: Worker) -> None:
        self._tracker = worker.tracker
        self._worker = worker
        self._queries = Queries(worker)

    async def handle_request(
        self, endpoint: Endpoint[Any, Any], request: web.Request, sender: Identity
    ) -> web.Response:
        try:
            min_version = msgspec.convert(request.headers.get(MIN_VERSION_HEADER, 0), Counter, strict=False)
            generation = msgspec.convert(request.headers.get(GENERATION_HEADER, -1), int, strict=False)
            if endpoint.method == "GET":
                parameters = msgspec.convert(dict(request.query), endpoint.parameters_type, strict=False)
            else:
                parameters = msgspec.json.decode(await request.read() or b"{}", type=endpoint.parameters_type)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise InputError(str(error)[:300]) from error
        if endpoint is endpoints.BLOB:
            await self._tracker.refresh_view()  # An audit reads thousands of blobs, so this writes nothing.
        elif endpoint not in _LOCAL_ENDPOINTS:
            # A new process sends no min_version, and etcd's reads, unlike its swaps, can be stale after a
            # pause (journal/library-assumptions.md).
            await self._tracker.swap_values({}, {})
            self._tracker.request_heartbeats()
            require_version(self._tracker.view, min_version)
        require_unrevoked(sender, self._tracker.view.control.revoked_serials)
        membership = self._worker.membership
        if generation > membership.generation:
            raise UnavailableError(
                f"the replica's member list is older than the client's generation={generation}"
            )
        if 0 <= generation < membership.generation:
            return web.json_response(body=msgspec.json.encode(membership), status=409)
        is_query = endpoint.method == "GET" or endpoint in PEER_OPERATIONS
        service = self._queries if is_query else Controls(self._worker, sender)
        result = await OPERATIONS[endpoint](service, parameters)
        if endpoint is endpoints.METRICS:
            return web.Response(body=result, headers={"Content-Type": CONTENT_TYPE_LATEST})
        if isinstance(result, bytes):
            return web.Response(body=result, content_type="application/octet-stream")
        return web.json_response(body=msgspec.json.encode(result))
