"""Delivery of renewed certificates to gateways.

The workstation signs a new certificate for the key that a gateway already has, so a renewal is no secret and
replaces one file. `control` refers to the blobs with all renewals. A worker sends a gateway its renewal on
any stream that uses an older certificate, so nothing polls, and a gateway with an old disk gets it again.

A gateway may return after its certificate has expired. TLS therefore does not check the dates, and the server
handles no request of a connection with an expired certificate. It only sends the renewal.
"""

import asyncio
from weakref import WeakKeyDictionary

import structlog

from joulefed.coordinator.api.gateway.stream import GatewayStream
from joulefed.coordinator.log.formats import BlobReader
from joulefed.coordinator.log.records import Stored, decode_stored
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import JoulefedError
from joulefed.protocol.operator import Renewal
from joulefed.protocol.streams import RENEWAL_ID
from joulefed.storage.refs import BlobRef

SEND_INTERVAL_S = 0.2  # Spreads the handshakes that follow.
RETRY_INTERVAL_S = 5.0


class RenewalPage(Stored, frozen=True, kw_only=True):
    renewals: list[Renewal]


class RenewalSender:
    def __init__(self) -> None:
        self._renewals: dict[str, Renewal] = {}  # By replaced serial.
        self._refs: tuple[BlobRef, ...] = ()
        # The serial of each stream that has not been sent a renewal.
        self._streams: WeakKeyDictionary[GatewayStream, str] = WeakKeyDictionary()
        self.has_changes = asyncio.Event()  # Set it when `control` changes.

    def add_stream(self, stream: GatewayStream, serial: str) -> bool:
        """Send `stream` the renewal of `serial`, now or later. Return True if there is one already."""
        self._streams[stream] = serial
        if has_renewal := serial in self._renewals:
            self.has_changes.set()
        return has_renewal

    def have_same_key(self, *serials: str) -> bool:
        """Return whether all `serials` are equal, or belong to one renewal."""
        return len({self._renewals[item].serial if item in self._renewals else item for item in serials}) == 1

    async def send_renewals(self, tracker: ViewTracker, read_blob: BlobReader) -> None:
        while True:
            await self.has_changes.wait()
            self.has_changes.clear()
            try:
                await self._load_renewals(tracker.view.control.renewals, read_blob)
                for stream, serial in list(self._streams.items()):
                    if (renewal := self._renewals.get(serial)) and stream.transport:
                        control = (await tracker.read_view()).control
                        del self._streams[stream]
                        if control.revoked_serials.isdisjoint((serial, renewal.serial)):
                            stream.send_frame(RENEWAL_ID, renewal.certificate)
                        await asyncio.sleep(SEND_INTERVAL_S)
            except JoulefedError as error:
                structlog.get_logger().warning("renewals_not_sent", error=str(error))
                await asyncio.sleep(RETRY_INTERVAL_S)
                self.has_changes.set()

    async def _load_renewals(self, refs: tuple[BlobRef, ...], read_blob: BlobReader) -> None:
        """Read only the added pages, because a large fleet's arrive in hundreds of commands."""
        is_extension = refs[: len(self._refs)] == self._refs
        renewals: dict[str, Renewal] = {}
        for ref in refs[len(self._refs) :] if is_extension else refs:
            page = decode_stored(await read_blob(ref), RenewalPage)
            renewals.update((serial, item) for item in page.renewals for serial in item.replaced_serials)
        if is_extension:
            self._renewals.update(renewals)
        else:
            self._renewals = renewals
        self._refs = refs
