"""The reference by which a sensor names readings that a gateway already holds."""

from typing import Annotated

from msgspec import Meta

from joulefed.protocol.messages import Row

Word = Annotated[int, Meta(ge=0, lt=2**32)]


class StoredReadings(Row, frozen=True):
    """All of a sensor's rows between two times, both included."""

    oldest_unix_s: Word
    newest_unix_s: Word
    checksum: Word  # CRC-32 of the encoded rows.
