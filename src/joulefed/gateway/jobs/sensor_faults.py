"""The authenticated sensors whose check-ins do not fit the gateway's settings, for the log and `doctor`."""

import time

import structlog

from joulefed.gateway.connection_faults import ConnectionFault

FAULT_DURATION_S = 86400.0  # Real seconds without a check-in, after which a sensor's fault is forgotten.

logger = structlog.get_logger()


class SensorFaults:
    def __init__(self) -> None:
        self._faults: dict[str, tuple[ConnectionFault, float]] = {}  # With their times, by sensor id.

    def record_fault(self, sensor_id: str, fault: ConnectionFault) -> None:
        if sensor_id not in self._faults:
            logger.warning("sensor_misconfigured", sensor_id=sensor_id, error=fault.error, fix=fault.fix)
        self._faults[sensor_id] = (fault, time.monotonic())

    def clear_fault(self, sensor_id: str) -> None:
        self._faults.pop(sensor_id, None)

    def find_fault(self) -> ConnectionFault | None:
        since_s = time.monotonic() - FAULT_DURATION_S
        return next((fault for fault, at_s in self._faults.values() if at_s > since_s), None)
