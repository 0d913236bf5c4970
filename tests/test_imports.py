"""Imports point one way, and the pure modules do no I/O."""

import ast
from pathlib import Path

import joulefed

ROOT = Path(joulefed.__file__).parent
# A package may import from the layers below its own.
LAYERS = [
    {"__main__"},
    {"cli"},
    {"simulation"},
    {"deployment", "dashboard"},
    {"supervisor"},
    {"gateway", "sensor", "audit"},
    {"coordinator"},
    {"client"},
    {"storage", "csv_files", "modelfile"},
    {"tls"},
    {"planner", "learning", "config"},
    {"runtime"},
    {"protocol", "errors", "clock", "__init__"},
]
IO_MODULES = {"asyncio", "time", "os", "pathlib", "socket", "sqlite3", "aiohttp", "joulefed.clock"}
STATE_MACHINES = ["batches", "check_ins", "declarations", "partition", "rounds", "segments", "takeover"]


def list_imports(path):
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module == "joulefed":
            yield from (f"joulefed.{alias.name}" for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield node.module


def is_io_module(name):
    return name in IO_MODULES or name.startswith("joulefed.runtime")


def test_imports_point_to_lower_layers():
    depths = {name: depth for depth, layer in enumerate(LAYERS) for name in layer}
    violations = []
    for path in ROOT.rglob("*.py"):
        source = path.relative_to(ROOT).with_suffix("").parts[0]
        targets = {module.split(".")[1] for module in list_imports(path) if module.startswith("joulefed.")}
        violations += [(str(path), name) for name in targets - {source} if depths[name] <= depths[source]]
    assert violations == []


def test_pure_modules_import_no_io():
    paths = [
        *ROOT.glob("planner/**/*.py"),
        *ROOT.glob("learning/*.py"),
        ROOT / "supervisor/start_gate/gate.py",
    ]
    paths += [ROOT / f"coordinator/state/{name}.py" for name in STATE_MACHINES]
    imports = [(path.name, name) for path in paths for name in list_imports(path)]
    assert [(source, name) for source, name in imports if is_io_module(name)] == []
