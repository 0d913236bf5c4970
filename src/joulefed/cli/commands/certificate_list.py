"""`joulefed certificate list`."""

from datetime import UTC, datetime

from joulefed.cli.deployment_options import ClusterOption
from joulefed.cli.output import JsonOption, print_json, print_table
from joulefed.deployment.bundles import Deployment

COLUMNS = ("role", "name", "farm_id", "serial", "expires_on", "is_revoked", "is_revocation_pending")


def run_command(cluster_directory: ClusterOption, as_json: JsonOption = False) -> None:
    """List every certificate that the cluster's authority has issued."""
    authority = Deployment(cluster_directory).authority
    pending_serials = authority.list_pending_serials()
    revoked_serials = authority.list_revoked_serials() - pending_serials
    rows = []
    for item in authority.list_certificates():
        expiry = datetime.fromtimestamp(item.expiry_unix_s, UTC).date()
        is_pending = item.serial in pending_serials
        is_revoked = item.serial in revoked_serials
        rows.append((item.role, item.name, item.farm_id, item.serial, expiry, is_revoked, is_pending))
    rows.sort()
    if as_json:
        print_json({"certificates": [dict(zip(COLUMNS, row, strict=True)) for row in rows]})
    else:
        print_table(COLUMNS, rows)
