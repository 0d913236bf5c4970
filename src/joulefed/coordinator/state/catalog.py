"""The models of a cluster, as gateways and the planner see them. No I/O."""

from joulefed.coordinator.log.catalog import ModelEntry
from joulefed.coordinator.log.formats import GatewayEntry
from joulefed.coordinator.log.records import Control
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.messages import Catalog, CatalogEntry
from joulefed.protocol.models import ModelRole, get_model_bit


def is_farm_selected(model: ModelEntry, farm_id: str) -> bool:
    trial = model.use.trial
    return trial is None or trial.includes_farm(farm_id)


def compute_model_bits(control: Control, gateway: GatewayEntry) -> int:
    """Return the mask of the models whose jobs `gateway` may serve."""
    return sum(
        get_model_bit(model.model_id)
        for model in control.active_models.values()
        if gateway.can_train_model(model.model_id) and is_farm_selected(model, gateway.farm_id)
    )


def build_catalog(control: Control, farm_id: str) -> Catalog:
    """Return the catalog for one farm. It does not reveal which other farms take part in a trial."""
    entries = (
        CatalogEntry(
            model_id=model.model_id,
            name=model.name,
            trainer=model.specification.trainer,
            layout=model.specification.layout,
            tensors=get_model_table(model.specification).tensors,
            label_kind=model.label_kind,
            channel_names=model.channel_names,
            is_selected=is_farm_selected(model, farm_id),
            promotion_number=model.use.promotion_number if model.use.role is ModelRole.SERVING else None,
        )
        for model in control.active_models.values()
    )
    return Catalog(control.catalog_revision, tuple(entries))
