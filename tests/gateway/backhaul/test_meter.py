import pytest

from joulefed.gateway.backhaul.meter import MeteredBackhaul
from joulefed.protocol.messages import Batch, CheckIns


class SlowLink:
    """A backhaul of 80 kbit/s with a round trip of 0.5 s, and its clock."""

    time_s = outage_s = 0.0

    def get_time(self):
        return self.time_s

    async def send_request(self, request):
        self.time_s += self.outage_s + 0.5 + len(getattr(request, "sums", b"")) / 10_000


async def test_rate_and_round_trip_are_measured_despite_an_outage():
    link = SlowLink()
    meter = MeteredBackhaul(link, link)
    await meter.send_request(CheckIns(0, []))
    assert meter.estimate_link() is None
    for index in range(1, 13):
        link.outage_s = 600 * (index == 12)
        await meter.send_request(Batch(1, 0, [], b"", b"", bytes(1000 * index)))
    assert meter.estimate_link() == pytest.approx((80_000, 0.5))
