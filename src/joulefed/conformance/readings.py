"""The rows that the checked sensor has sent, and the rules of incremental uploads."""

from collections import defaultdict

import numpy as np

from joulefed.conformance.rules import Findings, Rule
from joulefed.errors import InputError
from joulefed.learning.series import Readings, decode_readings, describe_readings, merge_readings
from joulefed.protocol.sensor_readings import StoredReadings


class ReceivedReadings:
    def __init__(self, findings: Findings) -> None:
        self.history: Readings | None = None  # The longest upload, which has no gap.
        self._findings = findings
        self._channel_count: int | None = None
        self._held: defaultdict[str, list[Readings]] = defaultdict(list)  # By gateway.

    def store_rows(self, gateway_id: str, encoded: bytes, is_upload: bool) -> None:
        """Raises InputError if `encoded` is malformed."""
        self._channel_count = self._channel_count or int.from_bytes(encoded[2:4], "little")
        rows = decode_readings(encoded, self._channel_count)
        if (np.diff(rows.times_s) == 0).any():
            raise InputError("two rows of the readings have the same time")
        self._held[gateway_id].append(rows)
        if is_upload and len(rows.times_s) > (len(self.history.times_s) if self.history else 0):
            self.history = rows

    def discard_rows(self, gateway_id: str) -> None:
        self._held[gateway_id].clear()

    def has_rows(self, gateway_id: str, stored: StoredReadings) -> bool:
        """Return whether the gateway holds `stored`. If `history` spans it, also check its checksum."""
        span_s = (stored.oldest_unix_s - 1, stored.newest_unix_s)
        history = self.history
        if (
            history
            and history.times_s[0] <= stored.oldest_unix_s
            and stored.newest_unix_s <= history.times_s[-1]
        ):
            expected = describe_readings(history.select_range(*span_s))
            violation = f"it sent {stored}, but its upload has {expected}"
            self._findings.check_rule(Rule.STORED_READINGS, stored == expected, violation)
        parts = self._held[gateway_id]
        return bool(parts) and describe_readings(merge_readings(*parts).select_range(*span_s)) == stored
