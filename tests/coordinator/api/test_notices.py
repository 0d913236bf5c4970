from types import SimpleNamespace

import pytest

from joulefed.coordinator.api.gateway.notices import Notifier
from joulefed.coordinator.api.gateway.replies import PUSHES_PER_TURN
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.streams import decode_notice
from tests.support.waiting import wait_until


class Subscriber:
    def __init__(self):
        self.owners = []

    def send_notice(self, message):
        self.notice = decode_notice(message)
        self.owners.append(self.notice.owner)


def create_notifier(partitions_per_process=3):
    head = SimpleNamespace(owner="a", gateway_count=3000)
    entry = SimpleNamespace(phase=RoundPhase.OPEN)
    view = SimpleNamespace(revisions={}, heads=[head], status_revision=1, round=entry)
    worker = SimpleNamespace(tracker=SimpleNamespace(view=view), index=0, owner=None)
    worker.process_workers = range(partitions_per_process)
    worker.membership = SimpleNamespace(members="abc")
    notifier = Notifier(worker)
    subscribers = [Subscriber() for _ in range(3 * PUSHES_PER_TURN)]
    for subscriber in subscribers:
        notifier.add_probe(subscriber)
    return notifier, view, subscribers


@pytest.mark.parametrize(("partitions_per_process", "reconnection_s"), [(1, 6), (3, 6), (6, 12)])
def test_reconnection_time_covers_all_gateways_of_the_owners_process(partitions_per_process, reconnection_s):
    _, _, subscribers = create_notifier(partitions_per_process)
    assert subscribers[0].notice.reconnection_s == reconnection_s


async def test_new_status_follows_the_owners_pushes_but_does_not_delay_a_new_owner():
    notifier, view, subscribers = create_notifier()
    view.status_revision = 2
    notifier.announce_changes()
    assert all(subscriber.owners == ["a"] for subscriber in subscribers)
    await wait_until(lambda: all(subscriber.owners == ["a", "a"] for subscriber in subscribers))
    view.heads[0].owner = "b"
    for view.status_revision in (3, 4):
        notifier.announce_changes()
    assert sum(subscriber.owners.count("b") for subscriber in subscribers) == 2 * PUSHES_PER_TURN


async def test_change_during_an_announcement_reaches_every_subscriber_and_no_older_notice_follows():
    notifier, view, subscribers = create_notifier()
    for view.heads[0].owner in ("b", "c"):
        notifier.announce_changes()
    await wait_until(lambda: all(subscriber.owners[-1] == "c" for subscriber in subscribers))
    histories = ["".join(subscriber.owners) for subscriber in subscribers]
    assert sorted(histories) == ["abc"] * PUSHES_PER_TURN + ["ac"] * 2 * PUSHES_PER_TURN
