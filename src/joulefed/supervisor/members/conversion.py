"""A pilot's move from SQLite to an etcd cluster of one member, which a second replica can then join.

Deleting the SQLite file is the commit point. Until then, a failure leaves a pilot, which tries again.
"""

import asyncio
import secrets
import time
from contextlib import AsyncExitStack, suppress

import structlog

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.records import ROUND_KEY, RoundEntry, decode_stored
from joulefed.coordinator.state.takeover import FETCH_PERIOD_S
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.runtime.retries import retry_until_available
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.metadata import parse_membership, swap_membership
from joulefed.supervisor.bootstrap import delete_sqlite_store
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.start_gate.driver import GateDriver
from joulefed.tls import create_client_context

MEMBERS_POLL_INTERVAL_S = 1.0
ROUND_POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 10.0
COPY_TIMEOUT_S = 60.0
logger = structlog.get_logger()


async def wait_for_other_voters(driver: GateDriver) -> None:
    """Return when a peer has shown that the pilot grew long ago: its whole machine is an old copy."""
    while not driver.peers:
        await asyncio.sleep(MEMBERS_POLL_INTERVAL_S)


async def wait_until_conversion_is_due(driver: GateDriver, member: EtcdMember) -> None:
    """Return when another replica is registered, `member` has its first entries, and no round is open."""
    while len(driver.membership.members) == 1 or not driver.state.is_disk_complete:
        await asyncio.sleep(MEMBERS_POLL_INTERVAL_S)
    while True:
        try:
            await asyncio.to_thread(member.data.check_machine)
            await asyncio.to_thread(
                member.data.create_first_entries, secrets.token_hex(16), [driver.config.address]
            )
            break
        except (OSError, JoulefedError) as error:
            driver.set_detail(f"cannot move to etcd, which a second replica needs: {error}")
            await asyncio.sleep(RETRY_INTERVAL_S)
    driver.set_detail("moves to etcd when the round has ended")
    seen_round_ids = set()
    while True:
        with suppress(UnavailableError):
            entry = decode_stored((await driver.read_metadata())[ROUND_KEY].value, RoundEntry)
            seen_round_ids.add(entry.round_id)
            # The gateways first fetch the version, unless the rounds leave no time for that.
            is_fetched = (
                len(seen_round_ids) > 1
                or abs(time.time() - entry.written_unix_s) * driver.config.time_scale >= FETCH_PERIOD_S
            )
            if (entry.has_ended and is_fetched) or len(seen_round_ids) > 2:
                return
        await asyncio.sleep(ROUND_POLL_INTERVAL_S)


async def convert_to_etcd(config: ReplicaConfig, member: EtcdMember) -> None:
    """Copy every key to `member`. The workers must have stopped."""
    try:
        async with AsyncExitStack() as stack, asyncio.timeout(COPY_TIMEOUT_S):
            source = open_metadata_store(config)
            target = EtcdStore([config.address.etcd_client_url], create_client_context(config.tls))
            for close in (member.stop, source.close, target.close):
                stack.push_async_callback(close)
            snapshot = await source.read_snapshot()
            membership = (parse_membership(snapshot) or config.seed_membership).build_successor(
                revision_offset=max(entry.revision for entry in snapshot.values())
            )

            async def copy_keys() -> None:
                for key, entry in snapshot.items():  # etcd limits the operations of one transaction.
                    await target.compare_and_swap({key: 0}, {key: entry.value})
                if not await swap_membership(target, await target.read_snapshot(), membership):
                    raise UnavailableError("an earlier attempt is still in flight")

            await member.start()
            await retry_until_available(copy_keys)
        delete_sqlite_store(config)
        logger.info("converted_to_etcd")
    except (OSError, JoulefedError) as error:
        logger.error("conversion_failed", error=repr(error))
