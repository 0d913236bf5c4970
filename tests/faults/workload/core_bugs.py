"""Bugs in hand-over and release, planted in the round core of the scripted gateways.

Some also disable a heuristic that would hide the bug in most rounds: the headroom, or the price in the terms.
"""

from msgspec.structs import replace

from joulefed.gateway.round.core import RoundCore
from joulefed.protocol.messages import Release


class IgnoresPendingCharges(RoundCore):
    def record_reply(self, reply, now_s):
        offers = tuple(
            replace(offer, min_job_round_id=0, pending_j=0.0, headroom_j=0.0) for offer in reply.offers
        )
        super().record_reply(replace(reply, offers=offers), now_s)


class IgnoresLimit(RoundCore):
    def record_reply(self, reply, now_s):
        offers = tuple(replace(offer, limit_j=float("inf"), priority_scale=0.0) for offer in reply.offers)
        super().record_reply(replace(reply, offers=offers), now_s)


class IgnoresFreshEnergy(RoundCore):
    def record_reply(self, reply, now_s):
        offers = tuple(replace(offer, headroom_j=-float("inf")) for offer in reply.offers)
        super().record_reply(replace(reply, offers=offers), now_s)


class ReleasesHandedOverOffers(RoundCore):
    def take_report(self, now_s):
        if (report := super().take_report(now_s)) is None:
            return None
        releases = tuple(Release(row.round_id, row.sensor_id) for row in report.hand_overs)
        return replace(report, hand_overs=(), releases=report.releases + releases)


class KeepsReleasedOffers(RoundCore):
    """Reports a release of each offer of the previous reply, and goes on holding them."""

    _false_releases = ()

    def record_reply(self, reply, now_s):
        self._false_releases = tuple(Release(reply.status.round_id, item.sensor_id) for item in reply.offers)
        super().record_reply(reply, now_s)

    def take_report(self, now_s):
        report = super().take_report(now_s)
        return report and replace(report, releases=report.releases + self._false_releases)


CORE_BUGS = {
    "ignore_pending_charges": IgnoresPendingCharges,
    "ignore_offer_limit": IgnoresLimit,
    "ignore_fresh_energy": IgnoresFreshEnergy,
    "release_handed_over_offers": ReleasesHandedOverOffers,
    "keep_released_offers": KeepsReleasedOffers,
}
