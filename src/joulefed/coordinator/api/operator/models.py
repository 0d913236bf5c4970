"""The operator API's changes to the models. Each public docstring's first line is its OpenAPI summary."""

import asyncio
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.api.operator.control import Controls
from joulefed.coordinator.log.catalog import DELETED_ROUND_ID, Retention
from joulefed.coordinator.log.formats import Model
from joulefed.coordinator.log.history import find_model, find_record
from joulefed.coordinator.log.publishing import Publisher
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, Control, Stored, View, encode_stored
from joulefed.coordinator.log.versions import find_full_copy
from joulefed.coordinator.state import model_commands
from joulefed.coordinator.state.model_commands import get_model
from joulefed.coordinator.state.rounds import build_cluster_status, keep_schedule
from joulefed.coordinator.state.validation import record_rollback
from joulefed.errors import InputError, UnavailableError
from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import parse_values
from joulefed.learning.job_context import get_hyperparameter_defaults
from joulefed.protocol import operator
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import ClusterStatus
from joulefed.protocol.packages import SignedPackage
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.signatures import is_signed_by_authority
from joulefed.storage.refs import get_model_kind, get_package_kind


class ModelControls(Controls):
    async def update_settings(self, change: operator.SettingsChange) -> ClusterStatus:
        """Change round settings, from the next announced round on. Some are those of the model `name`."""
        model = get_model(self._tracker.view.control, change.name)
        defaults = model.hyperparameter_defaults
        if model.model_id == DEFAULT_MODEL_ID and change.changes.get("hyperparameters") is not None:
            defaults = get_hyperparameter_defaults(await asyncio.to_thread(load_trainer, model.specification))
        return await self._update_control(
            lambda control: model_commands.change_settings(control, change.name, change.changes, defaults)
        )

    async def add_model(self, request: operator.NewModel) -> ClusterStatus:
        """Add a model, which trains from the next announced round on."""
        self._require_first_partition("a new model")
        first_view = self._get_authorized_view()
        if self._is_applied(first_view):
            return build_cluster_status(first_view, self._tracker.clock.get_time())
        layout = request.specification.layout
        if not np.isfinite(parse_values(request.weights, layout.block_count, layout)).all():
            raise InputError("weights has a value that is not finite")
        if request.package is not None or request.wheel:
            self._check_signature(request.package, request.name, request.label_kind, request.specification)
            if not (request.package and request.package.describes_content(request.wheel)):
                raise InputError("wheel does not have the digest and size_bytes of package")
        # A dry run, so that a refused request stores no blob.
        model_commands.add_model(first_view, request, first_view.round.model)
        round_id = first_view.round.round_id
        version = model_commands.choose_first_version(first_view.control)
        model = Model(round_id=round_id, version=version, layout=layout, values=request.weights)
        model_id = model_commands.choose_model_id(first_view)
        blob = await self._worker.blobs.write_to_majority(
            get_model_kind(model_id), round_id, encode_stored(model)
        )
        package_blob = None
        if request.package is not None:
            kind = get_package_kind(model_id)
            package_blob = await self._worker.blobs.write_to_majority(kind, round_id, request.wheel)

        def add_stored_model(view: View) -> View:
            control, entry = model_commands.add_model(view, request, blob, package_blob)
            if view.select_epochs(0) != first_view.select_epochs(0) or max(control.models) != model_id:
                raise UnavailableError("the replicas or the models changed while the weights were stored")
            return replace(view, control=control, round=entry)

        return await self._update_catalog(add_stored_model)

    async def replace_signature(self, request: operator.NewSignature) -> ClusterStatus:
        """Give a model's package a newer signature. A retired model needs one before it trains again."""

        def replace_checked_signature(view: View) -> Control:
            model = get_model(view.control, request.name)
            self._check_signature(request.package, model.name, model.label_kind, model.specification)
            return model_commands.replace_signature(view.control, request.name, request.package)

        return await self._change_roles(replace_checked_signature)

    async def set_trial(self, choice: operator.TrialChoice) -> ClusterStatus:
        """Choose the farms that train a candidate. A retired model becomes a candidate again."""
        return await self._change_roles(
            lambda view: model_commands.set_trial(view, choice.name, choice.trial)
        )

    async def promote_model(self, choice: operator.NamedModel) -> ClusterStatus:
        """Make a model serve the forecast of its kind of label. The one that did so becomes a candidate."""
        return await self._change_roles(lambda view: model_commands.promote_model(view, choice.name))

    async def demote_model(self, choice: operator.NamedModel) -> ClusterStatus:
        """Undo a model's promotion."""
        return await self._change_roles(lambda view: model_commands.demote_model(view, choice.name))

    async def retire_model(self, choice: operator.NamedModel) -> ClusterStatus:
        """Stop training and serving a model. Its versions remain."""
        return await self._change_roles(lambda view: model_commands.retire_model(view, choice.name))

    async def roll_back_model(self, choice: operator.Rollback) -> ClusterStatus:
        """Republish the weights of `version` as the next version; 503 while a round is in progress."""
        self._require_first_partition("a rollback")
        view = self._get_authorized_view()
        state = view.round.models[get_model(view.control, choice.name).model_id]
        await find_model(self._worker.blobs.read_blob, view, choice.version, state.model_id)
        publisher = Publisher(self._tracker, self._worker.blobs)
        training = record_rollback(state.training, state.version + 1, choice.is_pinned)
        if state.version != choice.newest_version:
            await self._require_completed_rollback(view, state.model_id, choice)
        elif not view.round.has_ended or not await publisher.republish_version(
            view, state.model_id, choice.version, operator.RoundKind.ROLLBACK, training
        ):
            raise UnavailableError(f"round {self._tracker.view.round.round_id} is in progress")
        status = build_cluster_status(self._tracker.view, self._tracker.clock.get_time())
        return replace(status, rollback_version=choice.newest_version + 1)

    async def unpin_model(self, choice: operator.ModelChoice) -> ClusterStatus:
        """Let forecasts follow the best or the newest version again."""

        def build_values(view: View) -> Mapping[str, Stored]:
            state = view.round.models[get_model(view.control, choice.name).model_id]
            if state.training.pinned_version is None:
                return {}
            training = replace(state.training, pinned_version=None)
            return {ROUND_KEY: view.round.replace_models(replace(state, training=training))}

        return await self._update_values(build_values)

    async def prune_models(self, choice: operator.VersionChoice) -> ClusterStatus:
        """Delete the weights of every version before `version`. Round records are kept."""
        view = self._tracker.view
        read_blob = self._worker.blobs.read_blob
        model = get_model(view.control, choice.name)
        round_id = DELETED_ROUND_ID
        if not model.is_retired or choice.version != view.round.models[model.model_id].version + 1:
            ref = await find_model(read_blob, view, choice.version, model.model_id)
            round_id = (await find_full_copy(read_blob, ref)).round_id
        retention = Retention(round_id, choice.version)
        return await self._update_values(
            lambda view: {CONTROL_KEY: model_commands.prune_versions(view, model.model_id, retention)}
        )

    def _check_signature(
        self, package: SignedPackage | None, name: str, label_kind: str, specification: ModelSettings
    ) -> None:
        """Each gateway checks it again, since it cannot rely on a replica."""
        if package is None or not is_signed_by_authority(
            self._worker.config.tls.authority,
            package.build_statement(name, label_kind, specification),
            package.signature,
        ):
            raise InputError(f"the cluster's authority has not signed this package for model {name!r}")

    async def _change_roles(self, change: Callable[[View], Control]) -> ClusterStatus:
        return await self._update_catalog(lambda view: replace(view, control=change(view)))

    async def _update_catalog(self, change: Callable[[View], View]) -> ClusterStatus:
        def build_values(view: View) -> Mapping[str, Stored]:
            changed = change(view)
            entry = keep_schedule(view, changed.round, self._tracker.clock.get_time())
            return {CONTROL_KEY: changed.control} | ({} if entry == view.round else {ROUND_KEY: entry})

        return await self._update_values(build_values)

    async def _require_completed_rollback(self, view: View, model_id: int, choice: operator.Rollback) -> None:
        read_blob = self._worker.blobs.read_blob
        round_id = (await find_model(read_blob, view, choice.newest_version + 1, model_id)).round_id
        record = await find_record(read_blob, view.round.record, lambda summary: summary.round_id > round_id)
        outcome = record.summary.get_outcomes().get(model_id) if record else None
        if outcome is None or outcome.source_version != choice.version:
            raise InputError(
                f"newest_version={choice.newest_version} is outdated: version "
                f"{view.round.models[model_id].version} has been published; repeat the rollback"
            )
