import random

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


@pytest.mark.parametrize(("batch_bytes", "expected_bps"), [(1000, None), (3000, None), (20_000, 80_000)])
async def test_rate_is_reported_only_if_a_transfer_outlasts_the_commit_jitter(batch_bytes, expected_bps):
    link, generator = SlowLink(), random.Random(1)
    meter = MeteredBackhaul(link, link)
    for request in 40 * [CheckIns(0, []), Batch(1, 0, [], b"", b"", bytes(batch_bytes))]:
        link.outage_s = generator.uniform(0, 0.3)
        await meter.send_request(request)
    rate_bps, round_trip_s = meter.estimate_link()
    assert rate_bps == (expected_bps and pytest.approx(expected_bps, rel=0.1))
    assert round_trip_s == pytest.approx(0.65, rel=0.1)
