"""The commands' access to the key that signs trainers."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from joulefed.cli.connection import call_cluster, load_client_config
from joulefed.cli.model_options import fetch_model_status
from joulefed.errors import InputError
from joulefed.protocol.models import ModelRole
from joulefed.protocol.operator import ClusterStatus, ModelStatus

if TYPE_CHECKING:
    from joulefed.deployment.certificates import Authority

SignerOption = Annotated[
    Path | None,
    typer.Option(
        "--cluster",
        metavar="DIR",
        help="The directory of `cluster init`, whose key signs the trainer. Default: the one with --config.",
    ),
]


def load_signer(config_path: Path, cluster_directory: Path | None) -> "Authority":
    from joulefed.deployment.access import find_authority  # Slow to import, and most commands do not sign.
    from joulefed.deployment.bundles import Deployment

    authority = Deployment(cluster_directory).authority if cluster_directory else find_authority(config_path)
    if authority is None:
        raise InputError(
            f"signing a trainer needs the directory of `cluster init`, and {config_path} is not in it: "
            "pass --cluster"
        )
    authority.read_issued_serial(load_client_config(config_path).tls.certificate)
    return authority


def sign_again(
    config_path: Path, cluster_directory: Path | None, model: ModelStatus, file: Path | None = None
) -> ClusterStatus:
    from joulefed.deployment.trainer_packages import read_package, renew_signature

    authority = load_signer(config_path, cluster_directory)
    authority_path = load_client_config(config_path).tls.authority
    package = renew_signature(authority, authority_path, model, read_package(file) if file else None)
    return call_cluster(config_path, lambda client: client.replace_signature(model.name, package))


def sign_if_retired(config_path: Path, cluster_directory: Path | None, name: str) -> None:
    """Gateways refuse the signature with which a model was retired."""
    model = fetch_model_status(config_path, name)
    if model.role is ModelRole.RETIRED and model.package is not None:
        sign_again(config_path, cluster_directory, model)
