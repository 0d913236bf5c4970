"""Values of `mqtt.fields` that may be another quantity. The broker has no copy after the acknowledgement.

They are stored unconverted, in a series that nothing else reads, until `mqtt.device_types` maps the field.
"""

from contextlib import suppress

import numpy as np

from joulefed.gateway.mqtt.mapping import MAX_BINDING_LENGTH, FieldValue, convert_value
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.field_mapping import FieldSource
from joulefed.learning.series import Readings


class PendingValues:
    def __init__(self, store: ReadingsStore) -> None:
        self._store = store
        self._empty_series: dict[tuple[str, str, str], str] = {}  # By sensor, channel and path.

    def record_value(self, sensor_id: str, device_type: str, item: FieldValue) -> None:
        """Queue an ambiguous `item`. Any other makes readings of the pending values of its field."""
        key = (sensor_id, item.channel_name, item.source.name)
        series_id = "\n".join((*key, device_type[:MAX_BINDING_LENGTH]))  # No sensor id has a line break.
        channel_index = self._store.channel_names.index(item.channel_name)
        if item.is_ambiguous:
            values = np.full((1, len(self._store.channel_names)), np.nan, np.float32)
            values[0, channel_index] = convert_value(item.value, FieldSource(item.source.name))
            self._store.queue_readings(series_id, Readings(np.array([item.time_s]), values))
            self._empty_series.pop(key, None)
        elif self._empty_series.get(key) != series_id and self._move_values(series_id, sensor_id, item):
            self._empty_series[key] = series_id

    def _move_values(self, series_id: str, sensor_id: str, item: FieldValue) -> bool:
        """Return False if a write failed."""
        pending = self._store.read_range(series_id)
        if not len(pending.times_s):
            return True
        values = [[convert_value(value, item.source) for value in row] for row in pending.values.tolist()]
        self._store.queue_readings(sensor_id, Readings(pending.times_s, np.array(values, np.float32)))
        with suppress(StorageError):
            return self._store.flush_queue() and self._store.delete_readings({series_id: pending}) > 0
        return False
