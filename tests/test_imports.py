"""Imports point one way, and the pure modules do no I/O."""

import ast
import functools
from pathlib import Path

import pytest

import joulefed

ROOT = Path(joulefed.__file__).parent
# A package may import from the layers below its own.
LAYERS = [
    {"__main__"},
    {"cli"},
    {"simulation"},
    {"deployment", "dashboard", "conformance"},
    {"supervisor"},
    {"gateway", "sensor", "audit", "archive"},
    {"coordinator"},
    {"client"},
    {"storage", "csv_files", "modelfile"},
    {"tls", "isolation", "membership_cache"},
    {"planner", "learning", "config"},
    {"runtime"},
    {"protocol", "errors", "clock", "__init__"},
]
# The same rule within a package. A dotted name places one module apart from its subpackage.
SUBPACKAGE_LAYERS = {
    "coordinator": (
        "api worker api.metrics log worker.views worker.transactions worker.cluster_clock "
        "log.control_pages state log.formats log.records log.catalog"
    ),
    "gateway": "forecast mqtt coap jobs backhaul store backhaul.round_tracker round",
    "simulation": "processes virtual reporting world",
    "supervisor": "speed members start_gate etcd start_gate.gate members.steps",
}
PURE_PATTERNS = [
    "planner/**/*.py",
    "learning/**/*.py",
    "coordinator/state/*.py",
    "gateway/round/*.py",
    "supervisor/start_gate/gate.py",
    "supervisor/members/steps.py",
    "supervisor/members/moves.py",
    "supervisor/speed/rules.py",
]
# All that a pure module may reach outside joulefed.
PURE_LIBRARIES = {
    *("abc", "array", "bisect", "collections", "contextlib", "copy", "dataclasses", "enum", "functools"),
    *(
        "hashlib",
        "heapq",
        "hmac",
        "itertools",
        "math",
        "operator",
        "re",
        "statistics",
        "struct",
        "typing",
        "unicodedata",
        "weakref",
    ),
    *("blake3", "msgspec", "numpy", "zlib", "zstandard"),
}


def find_module(name):
    """Return the file of the joulefed module or package `name`, or None."""
    path = ROOT.parent.joinpath(*name.split("."))
    return next((file for file in (path.with_suffix(".py"), path / "__init__.py") if file.exists()), None)


@functools.cache
def list_imports(path):
    names = set()
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            names.update(alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            members = (f"{node.module}.{alias.name}" for alias in node.names)
            names.update(member if find_module(member) else node.module for member in members)
    return names


def test_imports_point_to_lower_layers():
    depths = {name: depth for depth, layer in enumerate(LAYERS) for name in layer}
    violations = []
    for path in ROOT.rglob("*.py"):
        source = path.relative_to(ROOT).with_suffix("").parts[0]
        targets = {module.split(".")[1] for module in list_imports(path) if module.startswith("joulefed.")}
        violations += [(str(path), name) for name in targets - {source} if depths[name] <= depths[source]]
    assert violations == []


@pytest.mark.parametrize("package", SUBPACKAGE_LAYERS)
def test_imports_point_to_lower_subpackages(package):
    layers = SUBPACKAGE_LAYERS[package].split()

    def get_depth(parts):
        return layers.index(module if (module := ".".join(parts)) in layers else parts[0])

    violations = []
    for path in (ROOT / package).glob("*/**/*.py"):
        depth = get_depth(path.relative_to(ROOT / package).with_suffix("").parts)
        for name in list_imports(path):
            parts = name.split(".")
            if parts[:2] == ["joulefed", package] and len(parts) > 3 and get_depth(parts[2:]) < depth:
                violations.append((str(path.relative_to(ROOT)), name))
    assert violations == []


@pytest.mark.parametrize("pattern", PURE_PATTERNS)
def test_pure_modules_reach_no_io_through_any_import(pattern):
    reached, violations = list(ROOT.glob(pattern)), []
    assert reached
    for path in reached:
        for name in [*list_imports(path), ".".join(path.parent.relative_to(ROOT.parent).parts)]:
            if (module := find_module(name)) and module not in reached:
                reached.append(module)
            elif module is None and name.partition(".")[0] not in PURE_LIBRARIES:
                violations.append((str(path.relative_to(ROOT)), name))
    assert violations == []
