"""`joulefed model list`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import describe_farms, describe_trainer
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_notes, print_table
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import describe_missing_partitions
from joulefed.errors import UnavailableError
from joulefed.protocol.models import ModelRole
from joulefed.protocol.operator import ModelComparison, ModelStatus

HEADER = "name,role,label kind,farms,version,best,quorum,priority,parameters,trainer"


def run_command(config: ConfigOption, as_json: JsonOption = False) -> None:
    """List the models, and compare each candidate with the serving model of its kind of label."""
    models = call_cluster(config, lambda client: client.get_status(include_replicas=False)).list_models()
    comparisons = []
    if any(model.role is ModelRole.CANDIDATE for model in models):
        try:
            comparisons = call_cluster(config, OperatorClient.compare_models)
            print_notes(
                describe_missing_partitions(call_cluster(config, OperatorClient.list_lost_partitions))
            )
        except UnavailableError as error:
            print_notes([f"the comparisons are unavailable: {error}"])
    if as_json:
        print_json({"models": models, "comparisons": comparisons})
        return
    print_table(HEADER.split(","), map(_format_row, models))
    for comparison in comparisons:
        print(_describe_comparison(comparison))


def _format_row(model: ModelStatus) -> list[object]:
    is_resting = model.training.is_resting and model.role is not ModelRole.RETIRED
    return [
        model.name,
        model.role + ", resting" * is_resting,
        model.label_kind,
        describe_farms(model),
        model.version,
        model.training.best_version,
        model.settings.quorum,
        model.settings.priority,
        model.specification.parameter_count,
        describe_trainer(model),
    ]


def _describe_comparison(item: ModelComparison) -> str:
    error = "" if item.standard_error is None else f" +- {item.standard_error:.2g}"
    return (
        f"Version {item.version} of {item.name!r} has a loss of {item.loss:.4g} on {item.label_count} "
        f"held-out labels of {item.farm_count} farm(s): {item.loss_change:+.2g}{error} against "
        f"{item.serving_name!r}. Lower is better."
    )
