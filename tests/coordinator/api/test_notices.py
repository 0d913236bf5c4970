from types import SimpleNamespace

from joulefed.coordinator.api.gateway.notices import Notifier
from joulefed.coordinator.api.gateway.replies import PUSHES_PER_TURN
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.streams import decode_notice
from tests.support.waiting import wait_until


class Subscriber:
    def __init__(self):
        self.owners = []

    def send_notice(self, message):
        self.owners.append(decode_notice(message).owner)


async def test_change_during_an_announcement_reaches_every_subscriber_and_no_older_notice_follows():
    head = SimpleNamespace(owner="a")
    entry = SimpleNamespace(phase=RoundPhase.OPEN)
    view = SimpleNamespace(revisions={}, heads=[head], status_revision=1, round=entry)
    notifier = Notifier(SimpleNamespace(tracker=SimpleNamespace(view=view), index=0, owner=None))
    subscribers = [Subscriber() for _ in range(3 * PUSHES_PER_TURN)]
    for subscriber in subscribers:
        notifier.add_probe(subscriber)
    for head.owner in ("b", "c"):
        notifier.announce_changes()
    await wait_until(lambda: all(subscriber.owners[-1] == "c" for subscriber in subscribers))
    histories = ["".join(subscriber.owners) for subscriber in subscribers]
    assert sorted(histories) == ["abc"] * PUSHES_PER_TURN + ["ac"] * 2 * PUSHES_PER_TURN
