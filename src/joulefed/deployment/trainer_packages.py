"""Packaging, trying and signing a trainer on the workstation."""

import ast
import atexit
import re
import shutil
import tempfile
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.audit.auditor import RemoteLog
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.state.model_commands import get_model
from joulefed.deployment.certificates import Authority
from joulefed.errors import InputError, translate_errors
from joulefed.isolation.sandbox import Sandbox
from joulefed.isolation.trainer import IsolatedTrainer, SandboxError, TrainerCode
from joulefed.isolation.wheels import Wheel, build_wheel
from joulefed.protocol.operator import ModelStatus
from joulefed.protocol.packages import MAX_PACKAGE_BYTES, SignedPackage, compute_package_digest
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.signatures import is_signed_by_authority

_FILE_OPTION = re.compile(r"(?P<path>.+?\.(?:py|whl))(?::(?P<name>[^/]+))?")


class TrainerPackage(NamedTuple):
    data: bytes  # A wheel.
    trainer: str  # MODULE:FACTORY


def read_package(path: Path) -> bytes:
    """Return the wheel at `path`, or one that has only the module at `path`."""
    with translate_errors(OSError, path), path.open("rb") as file:
        data = file.read(MAX_PACKAGE_BYTES + 1)
    if path.suffix != ".py":
        return data
    if not path.stem.isidentifier():
        raise InputError(f"{path.name!r} is not the name of a module: use only letters, digits and _")
    return build_wheel(path.stem, data)


def parse_trainer_file(option: str) -> TrainerPackage | None:
    """Return the package of FILE[:[MODULE:]FACTORY], or None if `option` names no .py or .whl file."""
    match = _FILE_OPTION.fullmatch(option)
    if match is None:
        return None
    data = read_package(Path(match["path"]))
    wheel = Wheel(data)
    sources = wheel.sources
    name = match["name"] or ""
    if name and ":" not in name and len(sources) == 1:
        name = f"{next(iter(sources))}:{name}"
    if ":" in name:
        wheel.check_trainer_name(name)
        return TrainerPackage(data, name)
    candidates = _list_factories(sources, name)
    if len(candidates) != 1:
        found = ", ".join(candidates) or (f"no {name!r}" if name else "no class with train_slice")
        raise InputError(f"{match['path']} has {found}: pass --trainer {match['path']}:[MODULE:]FACTORY")
    return TrainerPackage(data, candidates[0])


def _list_factories(sources: Mapping[str, bytes], name: str) -> list[str]:
    """Return each definition of `name`, or without one, each class that defines or inherits `train_slice`."""
    definitions = []
    for module_name, source in sources.items():
        with translate_errors((SyntaxError, ValueError), f"module {module_name}"):
            statements = ast.parse(source, f"{module_name}.py").body
        definitions += [
            (module_name, node) for node in statements if isinstance(node, ast.ClassDef | ast.FunctionDef)
        ]
    classes = [node for _, node in definitions if isinstance(node, ast.ClassDef)]
    names = {name} if name else _find_trainer_classes(classes)
    return [f"{module_name}:{node.name}" for module_name, node in definitions if node.name in names]


def _find_trainer_classes(classes: Sequence[ast.ClassDef]) -> set[str]:
    names = {
        node.name
        for node in classes
        if any(isinstance(item, ast.FunctionDef) and item.name == "train_slice" for item in node.body)
    }
    while True:
        subclass_names = {
            node.name
            for node in classes
            if any(ast.unparse(base).rpartition(".")[2] in names for base in node.bases)
        }
        if subclass_names <= names:
            return names
        names |= subclass_names


def load_packaged_trainer(data: bytes, settings: ModelSettings) -> IsolatedTrainer:
    """Load the trainer as a gateway would, for the rest of this process.

    It is the operator's own code, so a workstation that has no sandbox runs it without.
    """
    wheel = Wheel(data)
    cause = wheel.find_unmet_requirement()
    if cause:
        raise InputError(f"the package cannot be tried here: {cause}")
    directory = Path(tempfile.mkdtemp(prefix="joulefed-package-"))
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    wheel.unpack_files(directory)
    with suppress(SandboxError):
        return IsolatedTrainer(settings, TrainerCode(directory, Sandbox())).load_attributes()
    return IsolatedTrainer(settings, TrainerCode(directory)).load_attributes()


def sign_package(
    authority: Authority, data: bytes, model_name: str, label_kind: str, settings: ModelSettings
) -> SignedPackage:
    package = SignedPackage(digest=compute_package_digest(data), size_bytes=len(data), serial=0, signature="")
    return _add_signature(authority, package, model_name, label_kind, settings)


def renew_signature(
    authority: Authority, authority_path: Path, model: ModelStatus, data: bytes | None = None
) -> SignedPackage:
    """Sign the package that the cluster names, if `data` is that package or its last signature is valid."""
    package = _require_signed_package(authority_path, model) if data is None else _get_package(model)
    if data is not None and not package.describes_content(data):
        raise InputError(
            f"the file is not the package of model {model.name!r}, which has the digest {package.digest}: "
            "add changed code as another model"
        )
    return _add_signature(authority, package, model.name, model.label_kind, model.specification)


async def fetch_package(client: OperatorClient, model: ModelStatus) -> bytes:
    """Return the model's verified wheel."""
    package = _require_signed_package(client.authority_path, model)
    log = RemoteLog(client)
    entry = get_model((await log.read_view()).control, model.name)
    if entry.package_blob is None or entry.is_deleted:
        raise InputError(f"the package of model {model.name!r} has been pruned")
    data = await log.read_blob(entry.package_blob)
    if not package.describes_content(data):
        raise InputError(f"the cluster's package of model {model.name!r} does not have the signed digest")
    return data


def _get_package(model: ModelStatus) -> SignedPackage:
    if model.package is None:
        raise InputError(f"model {model.name!r} has no package: its trainer is installed on the gateways")
    return model.package


def _require_signed_package(authority_path: Path, model: ModelStatus) -> SignedPackage:
    package = _get_package(model)
    statement = package.build_statement(model.name, model.label_kind, model.specification)
    if not is_signed_by_authority(authority_path, statement, package.signature):
        raise InputError(
            f"the package of model {model.name!r} is not signed by this authority: "
            f"run `joulefed model sign {model.name} FILE` with the file that it was added with"
        )
    return package


def _add_signature(
    authority: Authority, package: SignedPackage, model_name: str, label_kind: str, settings: ModelSettings
) -> SignedPackage:
    """The clock raises the serial above those that a restored cluster has forgotten."""
    package = replace(package, serial=max(package.serial + 1, int(time.time())))
    signature = authority.sign_statement(package.build_statement(model_name, label_kind, settings))
    return replace(package, signature=signature)
