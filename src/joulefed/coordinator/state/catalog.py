"""The models of a cluster, as gateways, the planner and the operator see them. No I/O."""

from joulefed.coordinator.log.catalog import ModelEntry
from joulefed.coordinator.log.formats import GatewayEntry
from joulefed.coordinator.log.records import Control, View
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.messages import Catalog, CatalogEntry, ModelDeclaration
from joulefed.protocol.models import get_model_bit
from joulefed.protocol.operator import GatewayModel, ModelStatus


def is_farm_selected(model: ModelEntry, farm_id: str) -> bool:
    return model.trial is None or model.trial.includes_farm(farm_id)


def compute_model_bits(control: Control, gateway: GatewayEntry) -> int:
    """Return the mask of the models whose jobs `gateway` may serve."""
    return sum(
        get_model_bit(model.model_id)
        for model in control.active_models.values()
        if gateway.can_train_model(model.model_id) and is_farm_selected(model, gateway.farm_id)
    )


def build_catalog(view: View, farm_id: str) -> Catalog:
    """Return the catalog for one farm. It does not reveal which other farms take part in a trial."""
    control = view.control
    gateway_count = sum(head.gateway_count for head in view.heads)
    min_cohort_size = control.settings.min_cohort_size
    entries = (
        CatalogEntry(
            model_id=model.model_id,
            name=model.name,
            trainer=model.specification.trainer,
            layout=model.specification.layout,
            tensors=get_model_table(model.specification).tensors,
            label_kind=model.label_kind,
            channel_names=model.channel_names,
            is_small_trial=model.trial is not None and model.trial.is_small(gateway_count, min_cohort_size),
            is_selected=is_farm_selected(model, farm_id),
            promotion_number=model.use.promotion_number if model.is_serving else None,
            package=model.package,
            untrained_version=model.untrained_version,
        )
        for model in control.active_models.values()
    )
    return Catalog(control.catalog_revision, tuple(entries), control.restored_round_id)


def list_gateway_models(control: Control, gateway: GatewayEntry) -> tuple[GatewayModel, ...]:
    models = []
    for model_id, model in control.active_models.items():
        if is_farm_selected(model, gateway.farm_id):
            declaration = gateway.find_model(model_id) or ModelDeclaration(model_id)
            can_train = gateway.can_train_model(model_id)
            models.append(GatewayModel(model.name, can_train, declaration.fault, declaration.label_policy))
    return tuple(models)


def list_model_statuses(view: View) -> tuple[ModelStatus, ...]:
    statuses = []
    for model_id, model in view.control.models.items():
        state = view.round.models[model_id]
        status = ModelStatus(
            model_id=model_id,
            name=model.name,
            role=model.use.role,
            label_kind=model.label_kind,
            trial=model.trial,
            version=state.version,
            oldest_version=model.oldest_version,
            quorum=state.quorum,
            update_count=view.sum_counts(model_id).update_count,
            training=state.training,
            settings=model.settings,
            specification=model.specification,
            channel_names=model.channel_names,
            package=model.package,
            untrained_version=model.untrained_version,
        )
        statuses.append(status)
    return tuple(statuses)
