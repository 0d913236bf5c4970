"""One sensor, the round cores of its farm's two gateways, and their partition, on a manual clock."""

from msgspec.structs import replace

from joulefed.coordinator.state import rounds
from joulefed.gateway.round.core import RoundCore
from joulefed.planner.ledger.tables import GatewayTable
from joulefed.protocol.codec import decode_reply, decode_request, encode_message
from joulefed.protocol.messages import CheckIn
from joulefed.protocol.outcomes import Mode
from tests.support.memory_log import GATEWAY, MemoryLog
from tests.support.messages import GATEWAY_PROFILE, SENSOR_PROFILE

SENDERS = {"g": GATEWAY, "sibling": replace(GATEWAY, name="sibling", serial="2")}
# At 1 Mbit/s, the only affordable job of each costs 0.51 J and 2.51 J.
OFFLOAD_PROFILE = replace(SENSOR_PROFILE, train_j=50.0, raw_bytes=96_000, idle_power_w=0.0)
LOCAL_PROFILE = replace(SENSOR_PROFILE, train_j=2.5, raw_bytes=10**8, idle_power_w=0.0)


def allow_offers_with_siblings(monkeypatch):
    """Make offers also where the failure of their holder could cost the round."""
    monkeypatch.setattr(GatewayTable, "count_siblings", lambda table: 0 * table.farm)


class MemoryFarm:
    """Round 1 is open at first. The quorum is 1, and the reserve 2 J.

    With `has_late_sibling`, the sibling counts only after each announcement, so "g" gets offers.
    """

    has_late_sibling = True

    def __init__(self, profile, **fields):
        self.log, self.cores = MemoryLog(quorum=1), {}
        self.report = replace(CheckIn("a", 1, 0, 8.0, 0.0, 0, {"g": 1e6}, True, profile), **fields)
        for name in SENDERS:
            self.restart_gateway(name)
        self.open_round()

    def restart_gateway(self, name):
        self.cores[name] = RoundCore(name, GATEWAY_PROFILE, timeout_s=15.0)
        self.cores[name].record_connection(self.log.connect_gateway(SENDERS[name]))
        self.send_status()

    def send_status(self):
        for core in self.cores.values():
            core.record_status(rounds.build_round_status(self.log.view, self.log.now_s), self.log.now_s)

    def open_round(self):
        """Announce the next round, give the gateways their offers, and advance to the opening."""
        self.log.open_round(lead_s=20.0 * bool(self.log.entry.round_id))
        self.send_status()
        self.request_offers()
        self.exchange_report("sibling")
        self.log.now_s = self.log.entry.opened_at_s

    def request_offers(self):
        """Send the report of "g", and return the offers of its reply."""
        control = self.log.control
        if self.has_late_sibling:
            serials = control.revoked_serials | {SENDERS["sibling"].serial}
            self.log.control = replace(control, revoked_serials=serials)
        offers = self.exchange_report("g").offers
        self.log.control = control
        return offers

    async def start_next_round(self):
        """End the round, in which the sensor has run a job and recharged, and open the next."""
        self.report = replace(self.report, last_job_round_id=self.log.entry.round_id)
        await self.log.end_round()
        self.open_round()

    def take_report(self, name):
        """Advance the clock until the gateway's report is due, and return it."""
        self.log.now_s = max(self.log.now_s, self.cores[name].get_report_time())
        return decode_request(encode_message(self.cores[name].take_report(self.log.now_s)))

    def exchange_report(self, name, report=None):
        reply = self.log.send_request(report or self.take_report(name), SENDERS[name])
        self.cores[name].record_reply(reply := decode_reply(encode_message(reply)), self.log.now_s)
        return reply

    def send_check_in(self, name="g", **changes):
        """The sensor's later check-ins keep `changes`."""
        self.report = replace(self.report, **{"sequence": self.report.sequence + 1} | changes)
        return self.cores[name].answer_check_in(self.report, self.log.now_s)

    def wait_for_poll(self, name, decision):
        """Advance to the poll that `decision` asks for. Only the backhaul of gateway `name` works."""
        poll_at_s = self.log.now_s + decision.wait_s
        while self.cores[name].get_report_time() <= poll_at_s:
            self.exchange_report(name)
        self.log.now_s = poll_at_s

    def request_decision(self, name="g", **changes):
        """Check in, and poll until the answer is a job or a final sit-out."""
        while (decision := self.send_check_in(name, **changes)).mode is Mode.SIT_OUT and decision.wait_s:
            self.wait_for_poll(name, decision)
        return decision

    def wait_for_assignment(self):
        """Poll until the coordinator has assigned a job, of which the sensor has not heard yet."""
        while not self.log.partition.ledger.count_started_jobs()[0]:
            self.wait_for_poll("g", self.send_check_in())

    def get_charge(self):
        return self.log.partition.ledger.reports.pending_j.item(0)
