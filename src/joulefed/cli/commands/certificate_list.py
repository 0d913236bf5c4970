"""`joulefed certificate list`."""

from joulefed.cli.deployment_options import ClusterOption
from joulefed.cli.output import JsonOption, print_json, print_table
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import get_identity

COLUMNS = ("role", "name", "farm_id", "serial", "expires_on", "is_revoked", "is_revocation_pending")


def run_command(cluster_directory: ClusterOption, as_json: JsonOption = False) -> None:
    """List every certificate that the cluster's authority has issued."""
    authority = Deployment(cluster_directory).authority
    rows, pending_serials = [], authority.list_pending_serials()
    for certificate in authority.list_certificates():
        item, expiry = get_identity(certificate), certificate.not_valid_after_utc.date()
        is_pending = item.serial in pending_serials
        is_revoked = authority.is_revoked(item.serial) and not is_pending
        rows.append((item.role, item.name, item.farm_id, item.serial, expiry, is_revoked, is_pending))
    rows.sort()
    if as_json:
        print_json({"certificates": [dict(zip(COLUMNS, row, strict=True)) for row in rows]})
    else:
        print_table(COLUMNS, rows)
