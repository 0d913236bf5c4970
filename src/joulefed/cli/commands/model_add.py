"""`joulefed model add`."""

from typing import Annotated, cast

import typer

from joulefed.cli import model_options
from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_notes, print_outcome
from joulefed.cli.signing import SignerOption, load_signer
from joulefed.config import convert_fields
from joulefed.deployment.new_model import attach_package, build_new_model
from joulefed.deployment.trainer_packages import load_packaged_trainer, parse_trainer_file
from joulefed.errors import InputError
from joulefed.isolation.trainer import MissingModuleError
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.settings import ModelSettings

UPLOAD_TIMEOUT_S = 180.0  # The largest model and package take that long at 1.5 Mbit/s.
TRAINER_HELP = (
    "FILE[:[MODULE:]FACTORY], a .py or .whl file that is signed here and delivered to the gateways; "
    "or MODULE:FACTORY, importable here and on the gateways."
)


def run_command(
    name: Annotated[str, typer.Argument(help="Lowercase letters, digits, - and _. It is never reused.")],
    config: ConfigOption,
    trainer: Annotated[str, typer.Option(help=TRAINER_HELP)],
    quorum: Annotated[
        int, typer.Option(min=1, max=2**31 - 1, help="The updates that each of its versions needs.")
    ],
    assignments: Annotated[
        list[str] | None,
        typer.Argument(metavar="[KEY=VALUE]...", help="Its other settings, such as priority=1."),
    ] = None,
    label_kind: Annotated[
        str, typer.Option(help="The kind of the observations that it trains on.")
    ] = DEFAULT_LABEL_KIND,
    farm_ids: model_options.FarmsOption = None,
    fraction: model_options.FractionOption = None,
    parameter_count: model_options.ParameterCountOption = None,
    block_size: model_options.BlockSizeOption = None,
    initial_weights: model_options.InitialWeightsOption = None,
    tensor_kinds: model_options.TensorKindsOption = None,
    cluster: SignerOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add a model to the running cluster. It trains from the next announced round on."""
    model_options.check_identifier("the name", name)
    model_options.check_identifier("--label-kind", label_kind)
    round_settings = model_options.parse_assignments(assignments)
    if "quorum" in round_settings:
        raise InputError("state the quorum only with --quorum")
    package = parse_trainer_file(trainer)
    authority = load_signer(config, cluster) if package else None
    fields = model_options.build_model_fields(
        package.trainer if package else trainer, parameter_count, block_size, initial_weights, tensor_kinds
    )
    settings = convert_fields(fields, ModelSettings)
    request = build_new_model(
        name,
        settings,
        round_settings | {"quorum": quorum},
        label_kind,
        model_options.parse_trial(farm_ids, fraction),
        _try_package(package.data, settings) if package else None,
    )
    if package and authority:
        request = attach_package(request, package.data, authority)
    call_cluster(config, lambda client: client.get_status(include_replicas=False))  # Fails sooner.
    status = call_cluster(config, lambda client: client.add_model(request), UPLOAD_TIMEOUT_S)
    model_options.warn_of_unknown_farms(config, farm_ids)
    message = model_options.describe_role(status, name)
    if request.package:
        message += f" Gateways fetch {settings.trainer}, whose digest is {request.package.digest}."
    print_outcome(status.get_model(name), as_json, message)


def _try_package(wheel: bytes, settings: ModelSettings) -> Trainer:
    try:
        trainer = load_packaged_trainer(wheel, settings)
        failure = trainer.run_trial_job()
    except MissingModuleError as error:
        raise InputError(f"{error}: install it here and on the gateways, or put it into a wheel") from error
    except TrainerError as error:
        raise InputError(str(error)) from error
    if failure:
        print_notes([f"{failure}. Its data was synthetic, so real jobs may succeed"])
    return cast(Trainer, trainer)
