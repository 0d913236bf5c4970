"""The mapping from a logger's columns or an uplink's fields to channels: `TARGET=SOURCE[:UNIT]`."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from joulefed.errors import InputError


class Conversion(NamedTuple):
    """The affine map `value * scale + offset`."""

    scale: float = 1.0
    offset: float = 0.0


# Per quantity, each unit's conversion to the first.
_QUANTITIES = (
    {"celsius": Conversion(), "fahrenheit": Conversion(5 / 9, -160 / 9), "kelvin": Conversion(1, -273.15)},
    {"percent": Conversion(), "fraction": Conversion(100)},
    {"mm": Conversion(), "cm": Conversion(10), "inch": Conversion(25.4)},
    {
        "mps": Conversion(),
        "kph": Conversion(1 / 3.6),
        "mph": Conversion(0.44704),
        "knot": Conversion(1852 / 3600),
    },
    {"hpa": Conversion(), "pa": Conversion(0.01), "kpa": Conversion(10), "inhg": Conversion(33.8639)},
)
_ABBREVIATIONS = {"c": "celsius", "f": "fahrenheit", "k": "kelvin"}
_FACTOR = r"x\d{1,9}(?:\.\d{1,9})?"
# A source can contain colons, as in `Time, GMT-07:00`. One that ends like a unit needs a final colon.
_MAPPING = re.compile(rf"([^=]+)=(.+?)(?::\s*([a-z_]*|{_FACTOR}))?", re.IGNORECASE)


class FieldSource(NamedTuple):
    name: str
    unit: str | None = None  # None if the mapping states none.
    conversion: Conversion = Conversion()


def list_conversions(channel_name: str) -> dict[str, Conversion]:
    """Return, by unit, the conversions to the unit that `channel_name` ends with, such as `_c`."""
    suffix = channel_name.rpartition("_")[2].lower()
    for units in _QUANTITIES:
        if target := units.get(_ABBREVIATIONS.get(suffix, suffix)):
            return {
                unit: Conversion(scale / target.scale, (offset - target.offset) / target.scale)
                for unit, (scale, offset) in units.items()
            }
    return {}


def parse_mappings(
    texts: Iterable[str], channel_names: Sequence[str], other_targets: Mapping[str, Sequence[str]]
) -> dict[str, FieldSource]:
    """Return the source of each mapped target. `other_targets` has the units of those that are no channel."""
    targets = {name: list_conversions(name) for name in channel_names}
    targets |= {
        name: dict.fromkeys(units, Conversion())
        for name, units in other_targets.items()
        if name not in targets
    }
    sources: dict[str, FieldSource] = {}
    for text in texts:
        if not (match := _MAPPING.fullmatch(text.strip())):
            raise InputError(f"mapping {text!r} is not of the form TARGET=SOURCE or TARGET=SOURCE:UNIT")
        target, name, unit = match[1].strip(), match[2].strip(), (match[3] or "").lower()
        unit = _ABBREVIATIONS.get(unit, unit)
        if target not in targets:
            raise InputError(f"mapping {text!r}: {target!r} is not one of {', '.join(targets)}")
        if target in sources:
            raise InputError(f"mapping {text!r}: {target} is mapped twice")
        if not unit:
            sources[target] = FieldSource(name)
        elif unit in targets[target]:
            sources[target] = FieldSource(name, unit, targets[target][unit])
        elif target in channel_names and re.fullmatch(_FACTOR, unit):
            sources[target] = FieldSource(name, unit, Conversion(float(unit[1:])))
        else:
            units = [*targets[target], *(["a factor such as x0.1"] if target in channel_names else [])]
            raise InputError(
                f"mapping {text!r}: {unit!r} is not a unit of {target}, "
                f"which takes {', '.join(units) or 'none'}"
            )
    return sources
