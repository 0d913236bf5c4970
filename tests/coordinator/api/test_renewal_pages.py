"""A worker reads each page of renewals once while pages are added."""

from unittest.mock import AsyncMock

from joulefed.coordinator.api.renewals import RenewalPage, RenewalSender
from joulefed.coordinator.log.records import encode_stored
from joulefed.protocol.operator import Renewal


async def test_added_page_extends_the_renewals_and_a_new_first_page_replaces_them():
    pages = {
        name: encode_stored(RenewalPage(renewals=[Renewal(f"{name}2", b"0", [f"{name}1"])])) for name in "abc"
    }
    read_blob = AsyncMock(side_effect=pages.get)
    sender = RenewalSender()
    for refs in ("a", "ab", "ab", "c"):
        await sender._load_renewals(tuple(refs), read_blob)
        assert [name for name in pages if sender.have_same_key(f"{name}1", f"{name}2")] == list(refs)
    assert [call.args[0] for call in read_blob.await_args_list] == list("abc")
