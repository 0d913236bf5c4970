"""First-in, first-out reservation of a gateway's radio channel. No I/O: times are parameters."""

import math

from joulefed.protocol.sensor_messages import AirtimeRequest, JobRefusedError, JobState, Transfer


class AirtimeSchedule:
    """The reservations of the newest round. They need no release, so a lost sensor cannot block others."""

    def __init__(self) -> None:
        self._round_id = 0
        self._free_at_s = -math.inf
        self._start_times_s: dict[tuple[str, Transfer], float] = {}

    def reserve_airtime(
        self, sensor_id: str, request: AirtimeRequest, now_s: float, deadline_s: float
    ) -> float:
        """Return the start time of the transfer. A retry before that time gets the same reservation.

        Raises JobRefusedError if the transfer would end after `deadline_s`.
        """
        if request.round_id != self._round_id:
            self._round_id = request.round_id
            self._free_at_s = now_s
            self._start_times_s.clear()
        key = (sensor_id, request.transfer)
        if self._start_times_s.get(key, -math.inf) < now_s:
            start_s = max(now_s, self._free_at_s)
            overrun_s = start_s + request.airtime_s - deadline_s
            if overrun_s > 0:
                detail = f"airtime_s={request.airtime_s:g} would end {overrun_s:g} s after the deadline"
                raise JobRefusedError(request.round_id, JobState.LATE, detail)
            self._start_times_s[key] = start_s
            self._free_at_s = start_s + request.airtime_s
        return self._start_times_s[key]
