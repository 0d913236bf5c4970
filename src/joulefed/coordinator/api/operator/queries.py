"""The operator API's read-only operations. Each docstring's first line is its OpenAPI summary."""

import asyncio
import time

import msgspec
from cryptography import x509
from msgspec.structs import replace

from joulefed.coordinator.api import metrics
from joulefed.coordinator.log import history
from joulefed.coordinator.log.formats import RoundRecord
from joulefed.coordinator.log.records import GatewaySerials, View, encode_stored
from joulefed.coordinator.log.replay import read_segment_run
from joulefed.coordinator.log.round_ledgers import read_round_ledger
from joulefed.coordinator.state import inspection
from joulefed.coordinator.state.batteries import list_batteries
from joulefed.coordinator.state.model_commands import get_model
from joulefed.coordinator.state.outcomes import add_scores, list_scores
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.quality import collect_figures
from joulefed.coordinator.state.rounds import build_cluster_status
from joulefed.coordinator.state.validation import compare_models
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol import endpoints, operator, sums
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.endpoints import Endpoint, ParametersT, ResultT
from joulefed.protocol.quality import GatewayFigures, Quality
from joulefed.protocol.training import RECENT_VERSION_COUNT
from joulefed.runtime.threads import run_computation
from joulefed.storage.blobs import BlobNotFoundError
from joulefed.storage.refs import FILE_NAME_PATTERN, BlobKind, BlobRef

OWNER_TIMEOUT_S = 3.0
MAX_SKIPPED_ROUND_COUNT = 3
FARMS_PER_STEP = 200  # About 2 ms of the event loop.


class Queries:
    """The server refreshes the view before it calls any operation but `get_health` and `get_metrics`."""

    def __init__(
        self, worker: Worker, gateway_generations: operator.GatewayGenerations | None = None
    ) -> None:
        self._gateway_generations = gateway_generations or operator.GatewayGenerations({})
        self._restored_farms: dict[tuple[BlobRef | None, int], GatewaySerials] = {}
        self._worker = worker
        self._tracker = worker.tracker
        self._read_blob = worker.blobs.read_blob
        certificate = x509.load_pem_x509_certificate(worker.config.tls.certificate.read_bytes())
        self._certificate_expiry_unix_s = certificate.not_valid_after_utc.timestamp()

    async def get_health(self, _: operator.Parameters) -> operator.Health:
        """Report whether this worker has caught up and reaches the metadata store; 503 if not."""
        worker = self._worker
        view = await self._tracker.read_view(time.monotonic() - worker.config.failover_timeout_s)
        return operator.Health(
            True, worker.config.name, worker.index, worker.owner is not None, time.time(), view.control.model
        )

    async def get_metrics(self, _: operator.Parameters) -> bytes:
        """Return this worker's metrics in the Prometheus text format."""
        worker, view, now_s = self._worker, self._tracker.view, self._tracker.clock.get_time()
        owner = worker.owner
        view_age_s = time.monotonic() - self._tracker.current_at_s
        farms = await self._summarize_farms(owner.partition) if owner else None
        missing_count = 0
        if farms is not None:
            missing_count = inspection.count_missing_farms(farms, view, await self._read_restored_farms(view))
        directory = worker.config.data_directory
        samples = metrics.sample_worker(
            directory, self._certificate_expiry_unix_s, view_age_s, farms, missing_count
        )
        if worker.index == 0:
            samples += metrics.sample_replica(await worker.is_replica_failing())
            record = await history.read_record(self._read_blob, view.round.record)
            status = build_cluster_status(view, now_s)
            samples += metrics.sample_cluster(status, record.summary)
            samples += metrics.sample_models(
                status.list_active_models(), record.summary.get_outcomes().values()
            )
            if view.control.model.is_validated or view.round.training.kept_versions:
                samples += metrics.sample_training(view.round.training)
            samples += metrics.sample_quality(
                await self._find_quality(record), view.control.quarantined_farm_ids
            )
        return worker.metrics.render_metrics(samples)

    async def _summarize_farms(self, partition: Partition) -> list[operator.FarmStatus]:
        """Yield to the gateways' requests after each step. The partition may change meanwhile."""
        farm_ids = list(partition.registry.farms)
        farms = []
        for start in range(0, len(farm_ids), FARMS_PER_STEP):
            step_ids = farm_ids[start : start + FARMS_PER_STEP]
            now_s = self._tracker.clock.get_time()
            farms += inspection.describe_farms(partition, step_ids, self._tracker.view, now_s)
            await asyncio.sleep(0)
        return inspection.add_refused_gateways(
            farms, partition, self._tracker.view, self._tracker.clock.get_time()
        )

    async def _read_restored_farms(self, view: View) -> GatewaySerials:
        """Return this partition's gateways in the restored backup. Its record has the whole fleet's."""
        key = (view.control.restore_record, len(view.heads))
        if key not in self._restored_farms:
            serials = await history.read_restored_serials(self._read_blob, view.control)
            farms = {}
            for index, (farm_id, gateways) in enumerate(serials.items()):
                if compute_partition(farm_id, len(view.heads)) == self._worker.index:
                    farms[farm_id] = gateways
                if index % FARMS_PER_STEP == 0:
                    await asyncio.sleep(0)
            self._restored_farms = {key: farms}
        return self._restored_farms[key]

    async def _find_quality(self, newest: RoundRecord) -> Quality:
        """Look past the rounds that have none, such as a rollback, so that an alert does not resolve."""
        async for record in history.iterate_records(self._read_blob, newest):
            if record.summary.quality or newest.index - record.index >= MAX_SKIPPED_ROUND_COUNT:
                break
        return record.summary.quality or Quality()

    async def get_gateway_generations(self, _: operator.Parameters) -> operator.GatewayGenerations:
        """Return the generation of the member list that each gateway last stated to this worker."""
        return self._gateway_generations

    async def get_status(self, _: operator.Parameters) -> operator.ClusterStatus:
        """Return the newest round, version and settings."""
        return build_cluster_status(self._tracker.view, self._tracker.clock.get_time())

    async def list_rounds(self, query: operator.RoundsQuery) -> operator.RoundHistory:
        """List ended rounds, newest first."""
        before = query.before_round_id
        view = self._tracker.view
        entry = view.round
        # A version's score is in the records of the next few rounds.
        newest = await history.find_record(
            self._read_blob,
            entry.record,
            lambda summary: before is not None and summary.round_id >= before + RECENT_VERSION_COUNT,
        )
        chosen_id = None if query.name is None else get_model(view.control, query.name).model_id
        scores = list_scores(entry.models)
        summaries = []
        if newest is not None:
            async for record in history.iterate_records(self._read_blob, newest):
                scores |= list_scores(record.models)
                summary = add_scores(record.summary, scores)
                if chosen_id is not None and chosen_id not in record.models:
                    break
                selected = summary if chosen_id is None else summary.select_model(chosen_id)
                if selected is not None and (before is None or summary.round_id < before):
                    summaries.append(selected)
                if len(summaries) == query.limit:
                    break
        return operator.RoundHistory(summaries)

    async def get_model(self, query: operator.ModelQuery) -> bytes:
        """Return a version as a MessagePack map with `version`, `layout` and float32 `values`."""
        view = self._tracker.view
        model_id = get_model(view.control, query.name).model_id
        version = view.round.models[model_id].version if query.version is None else query.version
        model = await history.read_model(
            self._read_blob, await history.find_model(self._read_blob, view, version, model_id)
        )
        return encode_stored(replace(model, step=None, step_count=0))

    async def compare_models(self, query: operator.ComparisonQuery) -> operator.ModelComparisons:
        """Compare each candidate with the serving model of its kind, on the same held-out labels."""
        control = self._tracker.view.control
        parts, _ = await self._ask_owners(
            endpoints.PARTITION_FIGURES, operator.Parameters(), is_partial=query.is_partial
        )
        figures = [msgspec.msgpack.decode(part, type=GatewayFigures) for part in parts]
        comparisons = []
        for model_id, model in control.active_models.items():
            serving = control.find_serving_model(model.label_kind)
            farms = [farm for item in figures for farm in item.comparisons.get(model_id, ())]
            if serving is not None and farms:
                comparisons.append(compare_models(farms, model.name, serving.name))
        return operator.ModelComparisons(comparisons)

    async def _ask_owners(
        self,
        endpoint: Endpoint[ParametersT, ResultT],
        parameters: ParametersT,
        partition: int | None = None,
        is_partial: bool = False,
    ) -> tuple[list[ResultT], tuple[int, ...]]:
        """Return the answers of all owners, or of `partition`'s, and the partitions that gave none.

        Only with `is_partial`, and only in a group, may a partition give none.
        """

        async def ask_owner(index: int) -> ResultT | None:
            try:
                return await self._worker.call_owner(index, endpoint, parameters, OWNER_TIMEOUT_S)
            except UnavailableError:
                if is_partial and self._worker.cluster_membership.find_group(index):
                    return None
                raise

        partitions = range(len(self._tracker.view.heads)) if partition is None else [partition]
        answers = dict(zip(partitions, await asyncio.gather(*map(ask_owner, partitions)), strict=True))
        missing = tuple(index for index, answer in answers.items() if answer is None)
        return [answer for answer in answers.values() if answer is not None], missing

    def _find_partition(self, farm_id: str | None) -> int | None:
        return None if farm_id is None else compute_partition(farm_id, len(self._tracker.view.heads))

    async def get_fleet(self, query: operator.FleetQuery) -> operator.Fleet:
        """Return each farm's activity and gateway load, and a histogram of the sensors' budgets."""
        count = len(self._tracker.view.heads)
        if query.partition is not None and query.partition >= count:
            raise InputError(f"partition={query.partition} is not below partition_count={count}")
        parts, missing = await self._ask_owners(
            endpoints.PARTITION_FLEET, operator.Parameters(), query.partition, query.is_partial
        )
        round_id = self._tracker.view.control.restored_round_id
        header = operator.Fleet(
            [], [], is_restored=round_id > 0, restored_round_id=round_id, missing_partitions=missing
        )
        return operator.Fleet.merge_pages([header, *parts], count)

    async def explain_sensors(self, query: operator.SensorQuery) -> operator.SensorList:
        """Return the budget, the costs and the last decision of a sensor, or of a farm's sensors."""
        parts, missing = await self._ask_owners(
            endpoints.PARTITION_SENSORS, query, self._find_partition(query.farm_id), query.is_partial
        )
        sensors = [sensor for part in parts for sensor in part.sensors]
        return operator.SensorList(sensors[: query.limit], missing)

    async def list_batteries(self, query: operator.BatteryQuery) -> operator.BatteryList:
        """List the sensors whose batteries will run out first."""
        parts, missing = await self._ask_owners(
            endpoints.PARTITION_BATTERIES,
            replace(query, is_partial=False),
            self._find_partition(query.farm_id),
            query.is_partial,
        )
        batteries = sorted(
            (battery for part in parts for battery in part.batteries),
            key=lambda item: (
                item.days_left is None,
                item.days_left or 0.0,
                item.is_silent,
                item.charge_percent,
            ),
        )
        return operator.BatteryList(
            batteries[: query.limit], sum(part.sensor_count for part in parts), missing
        )

    async def get_metadata(self, _: operator.Parameters) -> bytes:
        """Return every metadata value as MessagePack, for audits and backups."""
        return encode_stored(self._tracker.view)

    async def find_round(self, query: operator.RoundQuery) -> operator.ArchivedRound:
        """Return an ended round's summary and settings."""
        view = self._tracker.view
        round_id = await self._find_last_training_round(view) if query.round_id is None else query.round_id
        record = await history.find_record(
            self._read_blob, view.round.record, lambda item: item.round_id > round_id
        )
        if record is None or record.summary.round_id != round_id:
            raise InputError(f"no round with round_id={round_id} has ended")
        revocations = {
            serial: item.start.round_id for item in view.control.exclusions for serial in item.serials
        }
        return operator.ArchivedRound(
            record.summary, record.settings, view.control.model, len(view.heads), revocations
        )

    async def _find_last_training_round(self, view: View) -> int:
        """Return the id of the newest ended round that a partition has opened."""
        opened_round_id = max(head.position.round_id for head in view.heads)
        newest = await history.read_record(self._read_blob, view.round.record)
        async for record in history.iterate_records(self._read_blob, newest):
            if (summary := record.summary).kind is operator.RoundKind.RESTORE:
                raise InputError("no training round has ended since the restore")
            if summary.kind is operator.RoundKind.TRAINING and summary.round_id <= opened_round_id:
                return summary.round_id
        raise InputError("no training round has ended")

    async def get_round_ledger(self, query: operator.LedgerQuery) -> bytes:
        """Return a partition's devices and ledger at the end of a round, as a checkpoint or segments."""
        if query.partition >= (count := len(self._tracker.view.heads)):
            raise InputError(f"partition={query.partition} is not below partition_count={count}")
        return await self._worker.call_owner(
            query.partition, endpoints.PARTITION_LEDGER, query, OWNER_TIMEOUT_S
        )

    async def get_blob(self, query: operator.BlobQuery) -> bytes:
        """Return a stored blob, for audits and backups."""
        is_name_valid = FILE_NAME_PATTERN.fullmatch(f"{query.kind}.{query.digest}")
        if not is_name_valid or query.partition >= len(self._tracker.view.heads):
            raise InputError(f"no blob has kind={query.kind!r} and partition={query.partition}")
        ref = BlobRef(query.partition, BlobKind(query.kind), query.round_id, query.digest)
        if query.has_predecessors and ref.kind is not BlobKind.SEGMENT:
            raise InputError(f"has_predecessors requires kind='segment', not {query.kind!r}")
        try:
            if query.has_predecessors:
                return msgspec.msgpack.encode(await read_segment_run(self._read_blob, ref))
            return await self._read_blob(ref)
        except BlobNotFoundError as error:
            raise InputError(str(error)) from error

    async def get_partition_fleet(self, _: operator.Parameters) -> operator.Fleet:
        partition = self._worker.get_owned_partition()
        energy_counts = inspection.count_sensors_by_budget(partition, self._tracker.clock.get_time())
        return operator.Fleet(await self._summarize_farms(partition), energy_counts)

    async def get_partition_figures(self, _: operator.Parameters) -> bytes:
        control, now_s = self._tracker.view.control, self._tracker.clock.get_time()
        return encode_stored(collect_figures(self._worker.get_owned_partition(), control, now_s))

    async def explain_partition_sensors(self, query: operator.SensorQuery) -> operator.SensorList:
        settings, now_s = self._tracker.view.round.settings, self._tracker.clock.get_time()
        models = self._tracker.view.control.models
        due_ids = self._tracker.view.round.due_models if len(models) > 1 else ()
        names = {model_id: models[model_id].name for model_id in due_ids}
        return inspection.explain_sensors(self._worker.get_owned_partition(), query, settings, now_s, names)

    async def get_partition_ledger(self, query: operator.LedgerQuery) -> bytes:
        partition = self._worker.get_owned_partition()
        floors = self._tracker.view.heads[partition.index].get_floors()
        try:
            ledger = await read_round_ledger(self._read_blob, partition, query, floors.decisions)
        except BlobNotFoundError as error:
            raise InputError(str(error)) from error
        return b"" if ledger is None else encode_stored(ledger)

    async def list_partition_batteries(self, query: operator.BatteryQuery) -> operator.BatteryList:
        return list_batteries(self._worker.get_owned_partition(), query, self._tracker.clock.get_time())

    async def get_partition_shares(self, query: sums.SharesQuery) -> bytes:
        return msgspec.msgpack.encode(await self._worker.sums.report_shares(self._worker.index, query))

    async def get_partition_sums(self, query: sums.SumsQuery) -> bytes:
        total = await self._worker.sums.merge_sums(query)
        return await run_computation(total.to_bytes)

    async def get_partition_correction(self, query: sums.CorrectionQuery) -> bytes:
        correction = await self._worker.sums.compute_correction(self._worker.index, query)
        return await run_computation(correction.to_bytes)
