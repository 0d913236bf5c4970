"""The operator's changes to the models (journal/several-models.md). No I/O.

Each kind of label has at most one serving model. Every change that gateways must hear of raises the
catalog's revision, and a model that begins to serve takes that revision as its promotion number.
"""

import math
from collections.abc import Mapping
from itertools import count
from typing import Any

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import DELETED_ROUND_ID, ModelEntry, ModelState, ModelUse, Retention
from joulefed.coordinator.log.records import Control, RoundEntry, View
from joulefed.coordinator.state.rounds import count_farms
from joulefed.errors import InputError
from joulefed.learning.job_context import change_hyperparameters
from joulefed.protocol.hyperparameters import Hyperparameters
from joulefed.protocol.models import MAX_MODEL_COUNT, ModelRole, Trial, get_model_index
from joulefed.protocol.operator import NewModel
from joulefed.protocol.packages import SignedPackage
from joulefed.protocol.settings import (
    PER_MODEL_SETTING_NAMES,
    ModelSettings,
    RoundSettings,
    check_cluster_policy,
)
from joulefed.storage.refs import BlobRef

MAX_CATALOG_BYTES = 384 * 2**10  # A quarter of etcd's limit on a request.
# Of the offloads that the gateways can run in a round. A trial's farms may be larger than the others.
MAX_PROMOTED_SUPPLY_FRACTION = 0.25


def get_model(control: Control, name: str) -> ModelEntry:
    for model in control.models.values():
        if model.name == name:
            return model
    names = ", ".join(model.name for model in control.active_models.values())
    raise InputError(f"no model has name={name!r}; the unretired ones are {names}")


def choose_first_version(control: Control) -> int:
    """After a restore, gateways may have seen versions of a model that the backup lacks."""
    return control.restored_round_id


def add_model(
    view: View, request: NewModel, blob: BlobRef, package_blob: BlobRef | None = None
) -> tuple[Control, RoundEntry]:
    """Return both values with the new model, whose first version is in `blob`."""
    control = view.control
    if any(model.name == request.name for model in control.models.values()):
        raise InputError(f"a model with name={request.name!r} exists, or did: a name is never reused")
    _check_tensors(request.specification)
    version = choose_first_version(control)
    model = ModelEntry(
        model_id=choose_model_id(view),
        name=request.name,
        specification=replace(request.specification, initial_weights=None),
        settings=_build_first_settings(control.settings, request),
        use=ModelUse(role=ModelRole.CANDIDATE, trial=request.trial),
        oldest_version=version,
        label_kind=request.label_kind,
        channel_names=request.channel_names,
        hyperparameter_defaults=request.hyperparameter_defaults,
        first_version=version,
        first_blob=blob,
        untrained_version=version,
        package=request.package,
        package_blob=package_blob,
    )
    if request.trial is None and control.find_serving_model(model.label_kind) is None:
        model = _start_serving(control, model)
    state = ModelState(
        model_id=model.model_id,
        version=version,
        blob=blob,
        settings=model.settings,
        parameter_count=model.specification.parameter_count,
    )
    return _revise_catalog(control, model), view.round.replace_models(state)


def set_trial(view: View, name: str, trial: Trial | None) -> Control:
    """Choose the farms of a candidate. A retired model becomes a candidate again."""
    model = get_model(view.control, name)
    if model.is_serving:
        raise InputError(f"model {name!r} serves the forecast, so every farm trains it: demote it first")
    _check_reactivation(view, model)
    return _revise_catalog(view.control, _change_use(model, role=ModelRole.CANDIDATE, trial=trial))


def promote_model(view: View, name: str) -> Control:
    """Make a model serve the forecast of its kind. The one that did so trains on as a candidate."""
    control = view.control
    model = get_model(control, name)
    if model.is_serving:
        return control
    _check_reactivation(view, model)
    serving = control.find_serving_model(model.label_kind)
    promoted = _start_serving(control, _raise_trial_quorum(view, model, serving))
    promoted = _change_use(promoted, predecessor_id=serving and serving.model_id)
    replaced = []
    if serving:
        replaced.append(_change_use(serving, role=ModelRole.CANDIDATE, trial=None, trial_quorum=None))
    return _revise_catalog(control, promoted, *replaced)


def demote_model(view: View, name: str) -> Control:
    """Undo the model's promotion."""
    control = view.control
    model = get_model(control, name)
    if not model.is_serving:
        raise InputError(f"model {name!r} does not serve a forecast: its role is {model.use.role}")
    predecessor = _find_predecessor(control, model)
    if predecessor is None:
        raise InputError(
            f"no unretired model served before {name!r}: promote another model, or retire this one"
        )
    demoted = _change_use(_restore_trial_quorum(model), role=ModelRole.CANDIDATE)
    return _revise_catalog(control, demoted, _start_serving(control, predecessor))


def retire_model(view: View, name: str) -> Control:
    """Stop training and serving a model. If it serves, its predecessor does so again."""
    control = view.control
    model = get_model(control, name)
    if model.is_retired:
        return control
    if len(control.active_models) == 1:
        raise InputError(f"model {name!r} is the only unretired one: `joulefed pause` stops its training")
    predecessor = _find_predecessor(control, model) if model.is_serving else None
    successors = [_start_serving(control, predecessor)] if predecessor else []
    serial = model.package.serial if model.package else None
    retired = _change_use(_restore_trial_quorum(model), role=ModelRole.RETIRED, retired_serial=serial)
    return _revise_catalog(control, retired, *successors)


def replace_signature(control: Control, name: str, package: SignedPackage) -> Control:
    """The caller has verified the signature of `package`."""
    model = get_model(control, name)
    previous = model.package
    if previous is None or (previous.digest, previous.size_bytes) != (package.digest, package.size_bytes):
        raise InputError(f"model {name!r} has no package with digest={package.digest}: add another model")
    if package.serial < previous.serial:
        raise InputError(f"serial={package.serial} is below that of the last signature, {previous.serial}")
    return _revise_catalog(control, replace(model, package=package))


def prune_versions(view: View, model_id: int, retention: Retention) -> Control:
    """Return `control` without the model's versions before `retention`."""
    model = view.control.models[model_id]
    is_deletion = retention.round_id == DELETED_ROUND_ID
    if is_deletion and (not model.is_retired or _is_in_open_round(view, model)):
        raise InputError(f"model {model.name!r} is still in use, so its newest version must remain")
    kept_version = min(view.round.models[model.model_id].training.kept_versions, default=math.inf)
    if kept_version < retention.oldest_version and not is_deletion:
        raise InputError(
            f"version={retention.oldest_version} is after version {kept_version}, which forecasts use"
        )
    control = view.control
    if is_deletion:  # Most of a specification's size.
        specification = replace(model.specification, tensor_shapes=None, tensor_kinds=None)
        control = control.replace_models(replace(model, specification=specification))
    current = control.get_retention(model.model_id)
    return control.replace_retention(model_id, Retention._make(map(max, current, retention)))


def change_settings(
    control: Control, name: str, changes: Mapping[str, Any], defaults: Hyperparameters | None
) -> Control:
    """Apply `changes` to one model, and the shared ones to all. `defaults` are those of its trainer."""
    shared_changes = {key: value for key, value in changes.items() if key not in PER_MODEL_SETTING_NAMES}
    chosen_id = get_model(control, name).model_id
    models = (
        replace(
            model,
            settings=_apply_changes(
                model.settings, changes if model_id == chosen_id else shared_changes, defaults
            ),
        )
        for model_id, model in control.models.items()
    )
    return control.replace_models(*models)


def renumber_catalog(control: Control, restored_round_id: int) -> Control:
    """Return `control` with numbers above any that a gateway has seen before a restore."""
    serving = (model for model in control.models.values() if model.is_serving)
    models = (_change_use(model, promotion_number=restored_round_id) for model in serving)
    return replace(control.replace_models(*models), catalog_revision=restored_round_id)


def _apply_changes(
    settings: RoundSettings, changes: Mapping[str, Any], defaults: Hyperparameters | None
) -> RoundSettings:
    fields = msgspec.to_builtins(settings) | dict(changes)
    fields["hyperparameters"] = settings.hyperparameters
    if changes.get("hyperparameters") is not None:
        fields["hyperparameters"] = change_hyperparameters(
            defaults, settings.hyperparameters, changes["hyperparameters"]
        )
    try:
        changed = msgspec.convert(fields, RoundSettings, strict=False)
        check_cluster_policy(changed)
    except (msgspec.ValidationError, ValueError) as error:
        raise InputError(str(error)) from error
    return changed


def _build_first_settings(shared: RoundSettings, request: NewModel) -> RoundSettings:
    if other_names := sorted(request.settings.keys() - PER_MODEL_SETTING_NAMES):
        names = ", ".join(sorted(PER_MODEL_SETTING_NAMES))
        raise InputError(f"{other_names[0]!r} is not a setting of one model; those are {names}")
    if "quorum" not in request.settings:
        raise InputError("settings lacks the model's quorum")
    defaults = RoundSettings(quorum=1)
    settings = replace(shared, **{name: getattr(defaults, name) for name in PER_MODEL_SETTING_NAMES})
    return _apply_changes(settings, request.settings, request.hyperparameter_defaults)


def _check_tensors(specification: ModelSettings) -> None:
    shapes = specification.tensor_shapes
    if (shapes is None) != (specification.tensor_kinds is None):
        raise InputError("tensor_shapes and tensor_kinds must both be set, or neither")
    if shapes is None:
        return
    padding_count = specification.parameter_count - sum(map(math.prod, shapes.values()))
    if not 0 <= padding_count < specification.block_size:
        raise InputError(f"tensor_shapes do not fill parameter_count={specification.parameter_count}")


def _list_used_indexes(view: View) -> dict[int, ModelEntry]:
    """A retired model keeps its index while the round that trains it is in progress."""
    return {
        get_model_index(model.model_id): model
        for model in view.control.models.values()
        if not model.is_retired or _is_in_open_round(view, model)
    }


def _is_in_open_round(view: View, model: ModelEntry) -> bool:
    return not view.round.has_ended and model.model_id in view.round.due_models


def choose_model_id(view: View) -> int:
    used_indexes = _list_used_indexes(view)
    if len(used_indexes) == MAX_MODEL_COUNT:
        raise InputError(
            f"the cluster has {MAX_MODEL_COUNT} models, its limit: retire one, and let its round end"
        )
    candidates = count(max(view.control.models) + 1)
    return next(model_id for model_id in candidates if get_model_index(model_id) not in used_indexes)


def _check_reactivation(view: View, model: ModelEntry) -> None:
    if model.is_deleted:
        raise InputError(f"every version of model {model.name!r} has been pruned")
    if model.package is not None and model.package.serial == model.use.retired_serial:
        raise InputError(f"the retirement of model {model.name!r} has ended its signature: sign it again")
    holder = _list_used_indexes(view).get(get_model_index(model.model_id), model)
    if holder.model_id != model.model_id:
        raise InputError(
            f"model {holder.name!r} has taken the index of {model.name!r}: export {model.name!r}, "
            "and add it under another name"
        )


def _find_predecessor(control: Control, model: ModelEntry) -> ModelEntry | None:
    """Return the last unretired model that served before `model`."""
    visited_ids = {None, model.model_id}  # A model that served twice makes a cycle.
    while (predecessor_id := model.use.predecessor_id) not in visited_ids:
        assert predecessor_id is not None
        visited_ids.add(predecessor_id)
        model = control.models[predecessor_id]
        if not model.is_retired:
            return model
    return None


def _raise_trial_quorum(view: View, model: ModelEntry, serving: ModelEntry | None) -> ModelEntry:
    """Scale the quorum from the trial's farms to all, up to that of `serving` and a part of the slots."""
    if model.trial is None:
        return model
    farm_count = count_farms(view)
    trial_quorum = model.settings.quorum
    quorum = min(
        trial_quorum * farm_count / max(model.trial.estimate_farm_count(farm_count), 1),
        MAX_PROMOTED_SUPPLY_FRACTION * sum(head.forecast.supply_count for head in view.heads),
        serving.settings.quorum if serving else math.inf,
    )
    if int(quorum) <= trial_quorum:
        return model
    raised = replace(model, settings=replace(model.settings, quorum=int(quorum)))
    return _change_use(raised, trial_quorum=trial_quorum)


def _restore_trial_quorum(model: ModelEntry) -> ModelEntry:
    if model.use.trial_quorum is None:
        return model
    quorum = min(model.use.trial_quorum, model.settings.quorum)
    min_quorum = model.settings.min_quorum and min(model.settings.min_quorum, quorum)
    restored = replace(model, settings=replace(model.settings, quorum=quorum, min_quorum=min_quorum))
    return _change_use(restored, trial_quorum=None)


def _change_use(model: ModelEntry, **changes: object) -> ModelEntry:
    return replace(model, use=replace(model.use, **changes))


def _start_serving(control: Control, model: ModelEntry) -> ModelEntry:
    return _change_use(model, role=ModelRole.SERVING, promotion_number=control.catalog_revision + 1)


def _revise_catalog(control: Control, *models: ModelEntry) -> Control:
    revised = control.replace_models(*models)
    if revised == control:
        return control
    size_bytes = len(msgspec.msgpack.encode(revised.added_models))
    is_addition = len(revised.models) > len(control.models)
    if is_addition and size_bytes > MAX_CATALOG_BYTES:
        raise InputError(
            f"the models' specifications would take {size_bytes} bytes; the limit is {MAX_CATALOG_BYTES}: "
            "prune every version of a retired model"
        )
    return replace(revised, catalog_revision=control.catalog_revision + 1)
