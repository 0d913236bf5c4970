"""When the sensors that an overloaded gateway has turned away may ask again."""

import math

MIN_POSTPONEMENT_S = 10.0
REQUESTS_PER_POLL = 4.0  # A sensor that returns may poll twice, and some then run a job.
POLL_FRACTION = 0.6  # Of the round. The rest is for the jobs of the last polls.


class PollSchedule:
    """Spaces the polls of one round by the rate at which the gateway serves requests."""

    def __init__(self) -> None:
        self._poll_at_s = -math.inf

    def reserve_poll(
        self, request_interval_s: float, opens_at_s: float, close_at_s: float, now_s: float
    ) -> float | None:
        """Return the next free time, or None if it is too late for a job."""
        poll_at_s = max(self._poll_at_s + REQUESTS_PER_POLL * request_interval_s, now_s + MIN_POSTPONEMENT_S)
        if poll_at_s > opens_at_s + POLL_FRACTION * (close_at_s - opens_at_s):
            return None
        self._poll_at_s = poll_at_s
        return poll_at_s
