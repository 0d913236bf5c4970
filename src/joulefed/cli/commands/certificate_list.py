"""`joulefed certificate list`."""

from joulefed.cli.deployment_options import ClusterOption
from joulefed.cli.output import JsonOption, print_json, print_table
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import get_identity

COLUMNS = ("role", "name", "farm_id", "serial", "expires_on", "is_revoked")


def run_command(cluster_directory: ClusterOption, as_json: JsonOption = False) -> None:
    """List every certificate that the cluster's authority has issued."""
    authority = Deployment(cluster_directory).authority
    rows = []
    for certificate in authority.list_certificates():
        item, expiry = get_identity(certificate), certificate.not_valid_after_utc.date()
        rows.append(
            (item.role, item.name, item.farm_id, item.serial, expiry, authority.is_revoked(item.serial))
        )
    rows.sort()
    if as_json:
        print_json({"certificates": [dict(zip(COLUMNS, row, strict=True)) for row in rows]})
    else:
        print_table(COLUMNS, rows)
