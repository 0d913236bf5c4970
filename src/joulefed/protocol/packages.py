"""A trainer that travels through the cluster: a wheel, and the signature that lets one model run it.

The authority signs on the workstation. Every gateway has its public key, and no replica its private key.
"""

import hashlib
from typing import Annotated

import msgspec
from msgspec import Meta

from joulefed.protocol.fields import Counter
from joulefed.protocol.settings import ModelSettings

MAX_PACKAGE_BYTES = 2**23  # Every farm downloads it, some on metered links.
SHORT_DIGEST_LENGTH = 12

Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z", max_length=64)]


class SignedPackage(msgspec.Struct, frozen=True, kw_only=True):
    digest: Digest  # SHA-256, which a farm can check with `sha256sum`.
    size_bytes: Annotated[int, Meta(ge=1, le=MAX_PACKAGE_BYTES)]
    serial: Counter  # Each signature for a model's name has a higher one. A retirement ends those until then.
    signature: Annotated[str, Meta(max_length=256)]  # Hexadecimal, of `build_statement`.

    def build_statement(self, model_name: str, label_kind: str, settings: ModelSettings) -> bytes:
        """Return what is signed. The prefix separates it from all else that the authority signs."""
        model = (model_name, label_kind, settings.trainer, settings.parameter_count, settings.block_size)
        return b"joulefed trainer " + msgspec.json.encode((*model, self.digest, self.size_bytes, self.serial))

    def describes_content(self, data: bytes) -> bool:
        return len(data) == self.size_bytes and compute_package_digest(data) == self.digest


def compute_package_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()
