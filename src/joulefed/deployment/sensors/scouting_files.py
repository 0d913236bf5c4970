"""A farm's scouting files, and the file that carries its label key between its gateways.

The key is kept beside the scouting files, whose readers know the true labels anyway.
"""

import itertools
import math
import secrets
from contextlib import suppress
from datetime import tzinfo
from pathlib import Path
from typing import NamedTuple

import msgspec

from joulefed.config import encode_config, load_config
from joulefed.csv_files.ids import normalize_id
from joulefed.csv_files.observations import MAX_FUTURE_S, Observation, load_observations
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.database import inherit_directory_owner
from joulefed.gateway.store.farm_store import FarmStore, index_plot_ids
from joulefed.gateway.store.label_periods import LabelPeriods, find_withheld_rows
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.gateway.wall_clock import WallClock
from joulefed.isolation.loading import load_trainer
from joulefed.learning.labels import LABEL_KEY_BYTES, POLICY_FIXES, LabelKey
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.runtime.filenames import encode_file_name
from joulefed.runtime.fsync import replace_file

DEFAULT_VALUE_RANGE = (0.0, 1.0)
MAX_ZONE_ERROR_S = 86400  # How much earlier a gateway with another time zone may have placed an observation.


class FirstImport(NamedTuple):
    local_time_s: int | None  # It determines the draw.
    version: int  # The gateway's. Any later one may have been trained on the observation.


FirstImports = dict[str, dict[int, FirstImport]]  # By normalized plot id and time.


class SharedImports(msgspec.Struct):
    """The content of `<farm>.labels.json`."""

    first_imports: FirstImports = {}  # Of the default kind.
    periods: LabelPeriods = msgspec.field(default_factory=LabelPeriods)
    other_kinds: dict[str, FirstImports] = {}
    ranges: dict[str, tuple[float, float]] = {}  # Of the other kinds.


def choose_value_range(
    gateway: GatewayConfig,
    store: FarmStore,
    key_path: Path,
    kind: str,
    requested_range: tuple[float, float] | None = None,
) -> tuple[float, float]:
    """Return the range of the observations of `kind`. Its first import on the farm fixes it."""
    if kind == DEFAULT_LABEL_KIND:
        low, high = load_trainer(gateway.model).observation_range
        fixed_range: tuple[float, float] | None = (low, high)
    else:
        fixed_range = (_read_shared_imports(key_path).ranges | store.read_label_ranges()).get(kind)
    value_range = requested_range or fixed_range or DEFAULT_VALUE_RANGE
    if not -math.inf < value_range[0] < value_range[1] < math.inf:
        raise InputError(f"--range {value_range[0]:g} {value_range[1]:g} is not finite and increasing")
    if fixed_range not in (None, value_range):
        raise InputError(f"kind {kind!r} has the range {fixed_range}, not {value_range}: choose another kind")
    return value_range


def read_scouting_file(
    path: Path,
    gateway: GatewayConfig,
    store: FarmStore,
    value_range: tuple[float, float],
    notes: list[str],
    time_zone: tzinfo | None = None,
) -> list[Observation]:
    now_s = WallClock(gateway.data_directory).get_unix_time()
    return load_observations(
        path, gateway.farm_id, value_range, now_s, store.list_plot_ids(), notes, time_zone
    )


def get_key_path(observations_path: Path, farm_id: str) -> Path:
    return observations_path.with_name(f"{encode_file_name(farm_id)}.labels.key")


def store_observations(
    gateway: GatewayConfig,
    store: FarmStore,
    observations: list[Observation],
    key_path: Path,
    kind: str = DEFAULT_LABEL_KIND,
) -> None:
    """Store `observations`, and list them beside the key for the farm's other gateways.

    One that has gained or lost its zone keeps its draw, because the store gets its first form first. One that
    another gateway had at an earlier version is not scored.
    """
    shared = _read_shared_imports(key_path)
    is_default_kind = kind == DEFAULT_LABEL_KIND
    imports = shared.first_imports if is_default_kind else shared.other_kinds.setdefault(kind, {})
    version = model.version if (model := load_cached_model(gateway.data_directory, gateway.model)) else 0
    known = {_identify_row(item) for item in (*store.list_first_forms(kind), *observations)}
    earlier, trained = [], []
    for item in observations:
        if first := imports.get(normalize_id(item.plot_id), {}).get(item.time_s):
            form = item._replace(local_time_s=first.local_time_s)
            if (form.local_time_s is None) != (item.local_time_s is None) and _identify_row(
                form
            ) not in known:
                earlier.append(form)
            if is_default_kind and first.version < version:
                trained.append(item)
    # Another gateway may have got these sensors from a bundle, after its last import.
    shared.periods.extend_empty_periods(store.read_label_periods(), _find_newest_times(shared))
    store.add_observations(observations, trained, earlier, shared.periods, kind)
    for item in store.list_first_forms(kind):
        by_time = imports.setdefault(normalize_id(item.plot_id), {})
        by_time.setdefault(item.time_s, FirstImport(item.local_time_s, version))
    shared.periods = store.read_label_periods()
    shared.ranges = store.read_label_ranges() | shared.ranges
    path = key_path.with_suffix(".json")
    with suppress(OSError):  # An import from a read-only directory succeeds.
        replace_file(path, msgspec.json.encode(shared))
        inherit_directory_owner(path)


def _read_shared_imports(key_path: Path) -> SharedImports:
    path = key_path.with_suffix(".json")
    if not path.exists():
        return SharedImports()
    with translate_errors(msgspec.DecodeError, f"{path} is damaged, so restore or remove it"):
        return msgspec.json.decode(path.read_bytes(), type=SharedImports)


def _find_newest_times(shared: SharedImports) -> dict[str, int]:
    """Return the time of each normalized plot id's newest observation, of any kind and in any zone."""
    newest_times_s: dict[str, int] = {}
    for imports in (shared.first_imports, *shared.other_kinds.values()):
        for key, by_time in imports.items():
            times_s = [max(time_s, first.local_time_s or 0) for time_s, first in by_time.items()]
            newest_times_s[key] = max([newest_times_s.get(key, 0), *times_s])
    return newest_times_s


def describe_withheld_results(gateway: GatewayConfig, store: FarmStore) -> list[str]:
    """Return a note if stored observations have no label because a sensor's `plot_id` has changed."""
    periods = store.read_label_periods()
    if not periods.withheld_until_s:
        return []
    private_kinds = [
        kind
        for kind in (DEFAULT_LABEL_KIND, *store.read_label_ranges())
        if math.isfinite(gateway.get_label_epsilon(kind)) or store.has_finite_epsilon(kind)
    ]
    plot_periods = periods.get_plot_periods(index_plot_ids(store.list_sensors()))
    plot_ids = set()
    for plot_id, kind in itertools.product(store.list_plot_ids(), private_kinds):
        history = store.read_history(plot_id, 0, kind)
        if find_withheld_rows(
            plot_periods, plot_id, history.observations.times_s, history.draw_times_s
        ).any():
            plot_ids.add(plot_id)
    if not plot_ids:
        return []
    return [
        f"jobs do not get the earlier results of {len(plot_ids)} plot(s), such as {min(plot_ids)!r}, which "
        "may have been randomized under another plot_id: they return if the sensors get their former plot_id"
    ]


def _identify_row(item: Observation) -> tuple[str, bool, int]:
    has_zone = item.local_time_s is None
    return (
        normalize_id(item.plot_id),
        has_zone,
        item.time_s if item.local_time_s is None else item.local_time_s,
    )


def import_label_key(store: FarmStore, path: Path) -> None:
    """Give the gateway the key in `path`, if that exists. Only its successor replaces an accepted key."""
    if not path.exists():
        return
    key, state = load_config(path, LabelKey), store.read_label_key()
    if state and state.key == key:
        return
    if state and state.is_accepted and key.replaced_key_id != state.key.key_id:
        raise InputError(
            f"{path} is not the farm's label key, which this gateway has: "
            "remove the file and repeat the command, which then writes the right one"
        )
    store.set_label_key(key)


def replace_lost_key(store: FarmStore, wall_clock: WallClock) -> None:
    """Create a successor of the farm's key, for the observations that the lost key cannot have randomized."""
    state = store.read_label_key()
    if state is None or not state.is_refused:
        raise InputError("--new-label-key is only for a gateway whose label key the coordinator has refused")
    if wall_clock.get_offset() is None:
        raise InputError(
            "--new-label-key needs the cluster's time, which the gateway has not received since this machine "
            "booted: repeat the command once the running gateway has connected"
        )
    start_unix_s = int(wall_clock.get_unix_time()) + MAX_FUTURE_S + MAX_ZONE_ERROR_S
    store.set_label_key(LabelKey(secrets.token_bytes(LABEL_KEY_BYTES), state.farm_key_id, start_unix_s))


def export_label_key(store: FarmStore, path: Path) -> list[str]:
    """Write the key of a gateway that has observations to `path`, and return notes for the user."""
    state = store.read_label_key()
    assert state is not None
    if state.is_refused:
        return [f"sensors sit out without the farm's label key: {POLICY_FIXES[LabelPolicy.MISSING_KEY]}"]
    if path.exists() and load_config(path, LabelKey) == state.key:
        return []
    try:
        replace_file(path, encode_config(state.key, path))
    except OSError as error:
        return [
            f"cannot write {path}: {error.strerror}. A replacement gateway needs the farm's label key, "
            "so import once from a writable directory"
        ]
    return [f"wrote the farm's label key to {path}: keep it with the scouting files, off the gateway too"]
