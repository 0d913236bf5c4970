"""Clearing etcd's alarms. One alarm stops the writes of every member, and outlasts its cause and a restart.

Any supervisor whose own member has space clears all of them, because the member that raised one may be down
or replaced. A member that is still full raises NOSPACE again at the next write. CORRUPT protects nothing
here: no read relies on one member, and `comparison.py` finds the member to rebuild.
"""

import structlog

from joulefed.storage.etcd_store import EtcdStore

QUOTA_BYTES = 2**31  # etcd's default.
MAX_SIZE_BYTES = QUOTA_BYTES // 2

logger = structlog.get_logger()


async def clear_alarms(store: EtcdStore) -> str:
    """Return why the alarms that the single member of `store` knows must stay; else the empty string."""
    # Unlike a request for the alarms, this one adds no entry to etcd's log.
    status = await store.call_api("/v3/maintenance/status", {})
    if not any("alarm" in error.lower() for error in status.get("errors", ())):
        return ""
    used_bytes = int(status["dbSizeInUse"])
    if used_bytes >= MAX_SIZE_BYTES:
        return (
            f"an etcd alarm stops all writes, and the member uses {used_bytes} of {QUOTA_BYTES} bytes: "
            "delete the keys of other programs from etcd, or restore a backup"
        )
    if int(status["dbSize"]) >= MAX_SIZE_BYTES:
        await store.call_api("/v3/maintenance/defragment", {})
    for alarm in (await store.call_api("/v3/maintenance/alarm", {"action": "GET"})).get("alarms", ()):
        await store.call_api("/v3/maintenance/alarm", {**alarm, "action": "DEACTIVATE"})
        logger.warning("etcd_alarm_cleared", alarm=alarm["alarm"], member_id=alarm.get("memberID"))
    return ""
