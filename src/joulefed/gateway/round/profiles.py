"""The profiles that sensors have sent to this run of the gateway.

A sensor sends its profile only after a boot or a change, and takes any answer but `UNREGISTERED` as proof
that the coordinator has it. But a gateway answers before it reports, and can crash in between. So whenever a
newer profile may have gone to an earlier run or to a sibling, the gateway knows none, and asks again.
"""

from dataclasses import dataclass

from joulefed.protocol.messages import CheckIn, SensorProfile


@dataclass(slots=True)
class KnownProfile:
    profile: SensorProfile
    tag: int
    boot_count: int
    sequence: int  # Of the newest check-in.
    is_reported: bool = False


class SensorProfiles(dict[str, KnownProfile]):
    """By sensor id."""

    def record_check_in(self, report: CheckIn) -> bool:
        """Return whether `report` has a profile other than the known one."""
        known, profile = self.get(report.sensor_id), report.profile
        if profile is not None:
            self[report.sensor_id] = KnownProfile(
                profile, profile.compute_tag(), report.boot_count, report.sequence
            )
            return known is None or known.profile != profile
        if known is not None:
            # The links do not show whether there is a sibling: a sensor lists only the gateways in reach.
            if report.boot_count != known.boot_count or report.sequence - known.sequence not in (0, 1):
                del self[report.sensor_id]
            known.sequence = report.sequence
        return False

    def get_unreported_profile(self, sensor_id: str) -> SensorProfile | None:
        known = self.get(sensor_id)
        return None if known is None or known.is_reported else known.profile

    def record_reported_profile(self, sensor_id: str, profile: SensorProfile) -> None:
        if (known := self.get(sensor_id)) and known.profile == profile:
            known.is_reported = True

    def record_coordinator_tag(self, sensor_id: str, tag: int | None) -> None:
        """Forget a reported profile if the coordinator has another, or none."""
        if (known := self.get(sensor_id)) and known.is_reported and known.tag != tag:
            del self[sensor_id]
