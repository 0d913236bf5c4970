"""The identity that a certificate states."""

from enum import StrEnum

import msgspec


class Role(StrEnum):
    REPLICA = "replica"
    GATEWAY = "gateway"
    OPERATOR = "operator"
    READ_ONLY = "read-only"


class Identity(msgspec.Struct, frozen=True):
    """A certificate's subject: OU is `role`, CN is `name`, and O is a gateway's `farm_id`."""

    role: Role
    name: str
    farm_id: str
    serial: str  # Lowercase hexadecimal without leading zeros.
    expiry_unix_s: int = 0


def build_restore_statement(serial: str, restored_round_id: int) -> bytes:
    """Return what the authority signs to let the certificate `serial` complete one restore."""
    return f"joulefed restore {restored_round_id} {serial}".encode()
