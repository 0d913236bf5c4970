"""From an uplink's decoded fields to readings. No I/O.

A field's name does not say what it measures: a hygrometer and a soil probe both send `temperature`. So a
mapping belongs to a device type, which `mqtt.device_types` names. A mapping in `mqtt.fields` names none, so
it is bound to the first type that it matches, and an uplink of another type is refused with the setting
to add. The same holds for an array index, whose element can be another quantity in the next uplink.

A path selects values by key (`air.temp`), by index (`probes.0`), by an element's own key
(`messages[type=rain]`), or from every element (`history[*]`). The last form yields one sample per element,
which a mapping of the target `time` must then date.
"""

import math
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from fnmatch import fnmatchcase
from typing import Any, NamedTuple

import numpy as np

from joulefed.csv_files.ids import normalize_id
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import MqttSettings
from joulefed.gateway.mqtt.uplinks import Uplink
from joulefed.gateway.store.readings import MAX_CLOCK_SKEW_S
from joulefed.learning.field_mapping import FieldSource, list_conversions, parse_mappings
from joulefed.learning.series import MAX_TIME_S, Readings
from joulefed.protocol.fields import MAX_QUANTITY

TIME_TARGET = "time"
MAX_SAMPLE_AGE_S = 366 * 86400  # An older time comes from a clock that was never set.
MAX_BINDING_LENGTH = 200
MAX_BINDING_COUNT = 10_000

_EVERY_ELEMENT = "[*]"
_STEP = re.compile(r"\[\*\]|\[[^][=]+=[^][]*\]|[^.[\]]+")
_KIND_KEYS = ("type", "name", "measurementId")  # With which codecs say what an array element measures.
_TIME_KEYS = ("timestamp", "time")
_GENERIC_PATHS = ("temperature", "temp", "humidity")
_SOIL_PROBE = re.compile(r"soil|smtc|moisture|conductivity|^ec$|^electricity$", re.IGNORECASE)


class _Mapping(NamedTuple):
    target: str
    source: FieldSource

    @property
    def array_path(self) -> str:
        """The path of the array of samples, which is empty for the uplink's own sample."""
        return self.source.name.rpartition(_EVERY_ELEMENT)[0]


class _Match(NamedTuple):
    value: Any
    indexes: tuple[int, ...] = ()  # One for each `[*]`.
    indexed_elements: tuple[Mapping[str, Any], ...] = ()  # Objects at a fixed index, innermost first.


class FieldValue(NamedTuple):
    channel_name: str
    source: FieldSource
    time_s: int
    value: Any  # As in the uplink.
    is_ambiguous: bool  # If False, `mqtt.device_types` maps the field.


class Samples(NamedTuple):
    readings: Readings
    errors: list[str]  # Why values were left out. Not empty if `readings` is.


class ChannelMapper:
    """Of a channel's mappings, the first with a number counts."""

    def __init__(
        self, channel_names: Sequence[str], settings: MqttSettings, bindings: dict[str, str]
    ) -> None:
        """`bindings` has the origin of the values of each path of `settings.fields`, and gets new ones."""
        self._channel_names = channel_names
        self._bindings = bindings
        self._by_type = {
            name: self._parse_mappings(texts, f"mqtt.device_types.{name}")
            for name, texts in settings.device_types.items()
        }
        self._by_normalized_type = {normalize_id(name): item for name, item in self._by_type.items()}
        self._untyped = self._parse_mappings(settings.fields, "mqtt.fields")
        self._untyped += [_Mapping(name, FieldSource(name)) for name in channel_names]

    def extract_samples(
        self, uplink: Uplink, record_value: Callable[[FieldValue], None] = lambda _: None
    ) -> Samples | None:
        """Return the readings, with NaN for a missing value, or None if the device's type has no mapping.

        `record_value` gets each value that is left out for its device's type, or that `device_types` maps.
        """
        if not (mappings := self._find_mappings(uplink)):
            return None
        matches = [
            (item, match) for item in mappings for match in _match_path(uplink.fields, item.source.name)
        ]
        times = {
            (mapping.array_path, match.indexes): match.value
            for mapping, match in reversed(matches)
            if mapping.target == TIME_TARGET
        }
        rows: dict[int, dict[str, float]] = {}
        errors = []
        for mapping, match in matches:
            if (
                mapping.target == TIME_TARGET
                or (number := convert_value(match.value, mapping.source)) is None
            ):
                continue
            try:
                if (key := (mapping.array_path, match.indexes)) in times or mapping.array_path:
                    time_s = _check_sample_time(times.get(key), uplink)
                else:
                    time_s = _get_reception_time(mapping, match, uplink)
                self._check_elements(mapping.source.name, match, uplink)
                conflict = self._find_type_conflict(mapping, uplink) if mappings is self._untyped else None
                if conflict or mappings is not self._untyped:
                    record_value(FieldValue(*mapping, time_s, match.value, bool(conflict)))
                if conflict:
                    raise InputError(conflict)
                rows.setdefault(time_s, {}).setdefault(mapping.target, number)
            except InputError as error:
                errors.append(str(error))
        if not uplink.fields:
            errors.append("the uplink has no decoded payload: set the device's codec or payload formatter")
        elif not rows and not errors:
            errors.append(f"no mapping finds a number among the fields {', '.join(sorted(uplink.fields))}")
        values = [
            [rows[time_s].get(name, math.nan) for name in self._channel_names] for time_s in sorted(rows)
        ]
        return Samples(Readings(np.array(sorted(rows), np.int64), np.array(values, np.float32)), errors)

    def _parse_mappings(self, texts: Sequence[str], setting: str) -> list[_Mapping]:
        mappings = []
        for text in texts:
            with translate_errors(InputError, setting):
                ((name, source),) = parse_mappings([text], self._channel_names, {TIME_TARGET: ()}).items()
            # One reading cannot show its unit: 50 is a plausible temperature in two of them.
            if source.unit is None and source.name != name and (units := list_conversions(name)):
                raise InputError(
                    f"{setting} has {text!r}, which states no unit: append one of :{', :'.join(units)}"
                )
            mappings.append(_Mapping(name, source))
        timed_paths = {"", *(mapping.array_path for mapping in mappings if mapping.target == TIME_TARGET)}
        if paths := {mapping.array_path for mapping in mappings} - timed_paths:
            raise InputError(f"{setting} has samples without a time: add 'time={min(paths)}[*].FIELD'")
        return mappings

    def _find_mappings(self, uplink: Uplink) -> list[_Mapping]:
        for name in filter(None, (uplink.dev_eui, uplink.device_name, uplink.device_type)):
            if (
                found := self._by_type.get(name, self._by_normalized_type.get(normalize_id(name)))
            ) is not None:
                return found
            # A pattern keeps the prefix and the separators that `normalize_id` removes from a whole EUI.
            spellings = (normalize_id(name), name.casefold())
            for pattern, mappings in self._by_normalized_type.items():
                if pattern != "*" and any(fnmatchcase(spelling, pattern) for spelling in spellings):
                    return mappings
        return self._by_type.get("*", self._untyped)

    def _find_type_conflict(self, mapping: _Mapping, uplink: Uplink) -> str | None:
        """Return why this mapping of `mqtt.fields` may select another quantity on the uplink's device."""
        path = mapping.source.name
        if path != mapping.target:
            fix = f"give {uplink.device_type or uplink.device_name!r} its own entry in mqtt.device_types"
            is_generic = path.lower() in _GENERIC_PATHS and not _SOIL_PROBE.search(mapping.target)
            if is_generic and any(map(_SOIL_PROBE.search, (uplink.device_type, *uplink.fields))):
                return f"it looks like a soil probe, so {path} may not be {mapping.target}: {fix}"
            if other := self._bind_path(path, uplink.device_type):
                return f"mqtt.fields maps {path} for the device type {other!r}: {fix}"
        return None

    def _check_elements(self, path: str, match: _Match, uplink: Uplink) -> None:
        """Raise InputError if an indexed element of `match` is of another kind than before."""
        kinds = [
            (depth, key, item[key])
            for depth, item in enumerate(match.indexed_elements)
            for key in _KIND_KEYS
            if key in item
        ]
        for index, (depth, key, value) in enumerate(kinds):
            kind, suffix = f"[{key}={value}]", f"/{depth}/{key}" if index else ""
            if other := self._bind_path(f"{uplink.dev_eui or uplink.device_name:.64}/{path}{suffix}", kind):
                raise InputError(
                    f"{path} was in the element {other}, and is now in {kind}: select by that key"
                )

    def _bind_path(self, key: str, origin: str) -> str:
        """Bind `key` to `origin`, unless that is unknown. Return the other origin if `key` has one."""
        if not (origin := origin[:MAX_BINDING_LENGTH]):
            return ""
        if len(self._bindings) < MAX_BINDING_COUNT:
            self._bindings.setdefault(key, origin)
        bound_origin = self._bindings.get(key, origin)
        return "" if bound_origin == origin else bound_origin


def _match_path(fields: dict[str, Any], path: str) -> list[_Match]:
    if path in fields:
        return [_Match(fields[path])]
    matches = [_Match(fields)]
    for step in _STEP.findall(path):
        matches = [child for match in matches for child in _follow_step(match, step)]
    return matches


def _follow_step(match: _Match, step: str) -> Iterator[_Match]:
    value = match.value
    elements = value if isinstance(value, list) else [value]
    if step == _EVERY_ELEMENT:
        for index, element in enumerate(elements):
            yield match._replace(value=element, indexes=(*match.indexes, index))
    elif step.startswith("["):
        key, _, expected = (part.strip(" '\"") for part in step[1:-1].partition("="))
        for element in elements:
            # ChirpStack writes every number as a float.
            text = str(element.get(key)).casefold() if isinstance(element, dict) else None
            if text in (expected.casefold(), f"{expected}.0"):
                yield match._replace(value=element)
    elif isinstance(value, dict) and step in value:
        yield match._replace(value=value[step])
    elif isinstance(value, list):
        with suppress(IndexError, ValueError):
            element = value[int(step)]
            objects = (element,) if isinstance(element, dict) else ()
            yield _Match(element, match.indexes, (*objects, *match.indexed_elements))


def convert_value(value: Any, source: FieldSource) -> float | None:
    with suppress(TypeError, ValueError, OverflowError):
        number = float(value) * source.conversion.scale + source.conversion.offset  # Some codecs write text.
        if abs(number) <= MAX_QUANTITY and not isinstance(value, bool):
            return number
    return None


def _parse_time(value: Any) -> float:
    """Return Unix seconds for Unix seconds or milliseconds, or ISO 8601 with an offset; otherwise NaN."""
    if isinstance(value, bool):
        return math.nan
    with suppress(TypeError, ValueError, OverflowError):
        return float(value) / (1000 if float(value) > MAX_TIME_S else 1)
    with suppress(TypeError, ValueError):
        if (moment := datetime.fromisoformat(value)).tzinfo:
            return moment.timestamp()
    return math.nan


def _check_sample_time(value: Any, uplink: Uplink) -> int:
    time_s = _parse_time(value)
    if math.isnan(time_s):
        raise InputError("a sample's time is missing, or neither Unix time nor ISO 8601 with a UTC offset")
    if not (-MAX_CLOCK_SKEW_S <= uplink.time_s - time_s <= MAX_SAMPLE_AGE_S and 0 <= time_s <= MAX_TIME_S):
        raise InputError(
            "a sample's time is after its reception or over a year before: set the device's clock"
        )
    return int(time_s)


def _get_reception_time(mapping: _Mapping, match: _Match, uplink: Uplink) -> int:
    """Return the time of a value that no mapping dates, or raise InputError if it states another."""
    for key in _TIME_KEYS:
        value = next((item[key] for item in match.indexed_elements if key in item), None)
        if MAX_CLOCK_SKEW_S < uplink.time_s - _parse_time(value) <= MAX_SAMPLE_AGE_S:
            raise InputError(
                f"{mapping.source.name} is a stored sample with its own {key}: "
                f"write [*] for the index, and add 'time=ARRAY[*].{key}'"
            )
    return uplink.time_s
