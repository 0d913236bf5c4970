"""Reading scenario files, and overriding their keys."""

from pathlib import Path
from typing import Any

import msgspec

from joulefed.config import load_config
from joulefed.errors import InputError
from joulefed.protocol.settings import ModelSettings, Settings
from joulefed.simulation.world.scenario import Scenario

BUILT_IN_DIRECTORY = Path(__file__).with_name("scenarios")
_UncheckedScenario = msgspec.defstruct(
    "Scenario", [(name, Any, msgspec.UNSET) for name in Scenario.__struct_fields__], bases=(Settings,)
)


def _convert_integral_floats(value: Any) -> Any:
    """Return `value` with floats such as 1e6 as integers, which are valid for counts too."""
    if isinstance(value, dict):
        return {key: _convert_integral_floats(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(_convert_integral_floats, value))
    return int(value) if isinstance(value, float) and value.is_integer() and abs(value) < 2**53 else value


def _pad_model(values: dict[str, Any]) -> None:
    """Round `model.parameter_count` up to whole blocks. A slice of the whole model stays dense."""
    model, sensor = values.get("model"), values.get("sensor")
    if not isinstance(model, dict):
        return
    count, size = (model.get(key, getattr(ModelSettings(), key)) for key in ("parameter_count", "block_size"))
    if type(count) is type(size) is int and min(count, size) > 0:
        model["parameter_count"] = count + -count % size
        if isinstance(sensor, dict) and sensor.get("slice_bytes") == 4 * count:
            sensor["slice_bytes"] = 4 * model["parameter_count"]


def list_built_in_scenarios() -> list[str]:
    return sorted(path.stem for path in BUILT_IN_DIRECTORY.glob("*.toml"))


def load_scenario(source: str | Path, *, seed: int | None = None, round_count: int | None = None) -> Scenario:
    """Read the built-in scenario named `source`, or else the file. The keywords override its keys."""
    names = list_built_in_scenarios()
    path = BUILT_IN_DIRECTORY / f"{source}.toml" if source in names else Path(source)
    try:
        values = _convert_integral_floats(msgspec.to_builtins(load_config(path, _UncheckedScenario)))
        _pad_model(values)
        scenario = msgspec.convert(values, Scenario)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: {_format_error(error)}") from error
    except InputError as error:
        if isinstance(error.__cause__, FileNotFoundError):
            raise InputError(f"{source}: no such file or built-in scenario ({', '.join(names)})") from error
        raise InputError(_format_error(error)) from error
    return override_scenario(scenario, seed=seed, round_count=round_count)


def override_scenario(
    scenario: Scenario,
    *,
    seed: int | None = None,
    round_count: int | None = None,
    quorum: int | None = None,
    farm_sizes: list[int] | None = None,
) -> Scenario:
    """Return `scenario` with each given key replaced, validated as a file would be."""
    values = msgspec.to_builtins(scenario)
    round_values = values.setdefault("round", {})
    for table, key, value in (
        (values, "seed", seed),
        (values, "round_count", round_count),
        (round_values, "quorum", quorum),
        (values.setdefault("fleet", {}), "farm_sizes", farm_sizes),
    ):
        if value is not None:
            table[key] = value
    if quorum and scenario.round.min_quorum:
        round_values["min_quorum"] = min(max(quorum, 1), scenario.round.min_quorum)
    try:
        return msgspec.convert(values, Scenario)
    except msgspec.ValidationError as error:
        raise InputError(_format_error(error)) from error


def _format_error(error: Exception) -> str:
    return str(error).replace("`$.", "`")
