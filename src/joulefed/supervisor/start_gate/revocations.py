"""The revocations that a supervisor can learn while its own metadata store does not answer."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.coordinator.log.high_water import read_intact_mark
from joulefed.coordinator.log.records import CONTROL_KEY, Control, decode_stored
from joulefed.errors import JoulefedError
from joulefed.storage.etcd_store import EtcdStore
from joulefed.tls import create_client_context


async def collect_revoked_serials(
    config: ReplicaConfig, peers: Sequence[ReplicaAddress], timeout_s: float
) -> set[str]:
    """Return those of the bundle's high-water mark, and of each peer's etcd that answers in `timeout_s`."""
    serials = set(read_intact_mark(config.tls.certificate.parent).revoked_serials)

    async def read_member(peer: ReplicaAddress) -> None:
        with suppress(JoulefedError, msgspec.DecodeError, TimeoutError):
            store = EtcdStore([peer.etcd_client_url], create_client_context(config.tls))
            try:
                if entry := (await asyncio.wait_for(store.read_snapshot(), timeout_s)).get(CONTROL_KEY):
                    serials.update(decode_stored(entry.value, Control).revoked_serials)
            finally:
                await store.close()

    await asyncio.gather(*map(read_member, peers))
    return serials
