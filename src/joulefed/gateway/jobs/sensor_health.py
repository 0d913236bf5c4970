"""Which sensors must not train, because their stored readings are implausible or stuck."""

import structlog

from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.plausibility import compute_screening_span, screen_readings
from joulefed.learning.trainer import Trainer

# A repaired sensor that sends readings only in offloads needs a job to show that it works.
FAULT_EXPIRY_S = 24 * 3600

logger = structlog.get_logger()


class SensorHealth:
    """Screens a sensor's readings once per round, and again when a check-in adds to them."""

    def __init__(self, trainer: Trainer, store: ReadingsStore) -> None:
        self._trainer = trainer
        self._store = store
        self._results: dict[str, tuple[int, bool]] = {}  # (round_id, is_faulty)

    def is_faulty(self, sensor_id: str, round_id: int, has_new_readings: bool) -> bool:
        screened_round_id, was_faulty = self._results.get(sensor_id, (None, False))
        if screened_round_id == round_id and not has_new_readings:
            return was_faulty
        readings = self._store.read_newest(sensor_id, compute_screening_span(self._trainer))
        screened = screen_readings(self._trainer, readings)
        is_faulty = not screened.is_usable and (
            has_new_readings
            or int(readings.times_s[-1]) > self._store.wall_clock.get_unix_time() - FAULT_EXPIRY_S
        )
        if is_faulty and not was_faulty:
            logger.warning("sensor_faulty", sensor_id=sensor_id, fault=screened.fault)
        self._results[sensor_id] = (round_id, is_faulty)
        return is_faulty
