"""The parts of `control` that grow with the fleet, stored in blobs (journal/large-fleet-commands.md).

etcd refuses a value of 1.5 MB, and every process reads each new one. So the stored `control` names *pages*,
and a worker adopts no view before it has read them. The `control` of a view includes their content, and
a swap removes that again. A commit compares `control`, so no commit can miss an entry of a page either.

A revocation is first stored in `control` itself, and needs no blob. Only those of gateways move to a page
later, because supervisors read no blobs, and serve no gateway.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from joulefed.coordinator.log.formats import BlobReader
from joulefed.coordinator.log.records import (
    CONTROL_KEY,
    Control,
    ControlPage,
    Exclusion,
    decode_stored,
    encode_stored,
)
from joulefed.errors import UnavailableError
from joulefed.storage.blobs import BlobNotFoundError
from joulefed.storage.metadata import Entry, Snapshot
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore

MIN_FULL_PAGE_ENTRY_COUNT = 2000  # A page with fewer is merged into the next.


class ControlReader:
    """Decodes the entries of `control`, and reads each page once."""

    def __init__(self, read_blob: BlobReader | None = None) -> None:
        self.newest: Control | None = None  # From the last call.
        self._entry: Entry | None = None  # Of `newest`.
        self._pages: Mapping[BlobRef, ControlPage] = {}
        self._read_blob = read_blob

    async def read_control(self, snapshot: Snapshot) -> Control | None:
        """Return the value with its pages; None if `snapshot` lacks the key."""
        entry = snapshot.get(CONTROL_KEY)
        if entry is None:
            return None
        if entry != self._entry:
            stored = decode_stored(entry.value, Control)
            if self.newest is not None and stored.pages == self.newest.pages:
                paged = self.newest.paged
            else:
                paged = merge_pages((await self.read_pages(stored.pages)).values())
            self.newest = add_paged_entries(stored, paged)
            self._entry = entry
        return self.newest

    async def read_pages(self, refs: Collection[BlobRef]) -> Mapping[BlobRef, ControlPage]:
        known = self._pages
        pages = {ref: known.get(ref) or await self._read_page(ref) for ref in refs}
        self._pages = pages
        return pages

    async def _read_page(self, ref: BlobRef) -> ControlPage:
        assert self._read_blob is not None
        try:
            return decode_stored(await self._read_blob(ref), ControlPage)
        except BlobNotFoundError as error:
            raise UnavailableError(f"cannot read the revocations: {error}") from error


def merge_pages(pages: Collection[ControlPage]) -> ControlPage:
    return ControlPage(
        exclusions=tuple(item for page in pages for item in page.exclusions),
        unknown_key_farm_ids=frozenset().union(*(page.unknown_key_farm_ids for page in pages)),
    )


def add_paged_entries(stored: Control, paged: ControlPage) -> Control:
    return replace(
        stored,
        paged=paged,
        revoked_serials=stored.revoked_serials | paged.serials,
        exclusions=paged.exclusions + stored.exclusions,
        unknown_key_farm_ids=stored.unknown_key_farm_ids | paged.unknown_key_farm_ids,
    )


def remove_paged_entries(control: Control) -> Control:
    """Return the value to store."""
    return _remove_entries(replace(control, paged=ControlPage()), control.paged)


async def move_to_pages(
    control: Control,
    pages: Mapping[BlobRef, ControlPage],
    blobs: ReplicatedBlobStore,
    round_id: int,
    gateway_serials: frozenset[str],
    expired_serials: frozenset[str] = frozenset(),
) -> Control:
    """Write a page, and return the value to store. Each revocation in `control` must have its exclusion.

    `pages` has the content of `control.pages`. `expired_serials` are dropped from the pages.
    """
    stored = remove_paged_entries(control)
    moved = ControlPage(
        exclusions=tuple(
            Exclusion(item.start, item.serials & gateway_serials)
            for item in stored.exclusions
            if not item.serials.isdisjoint(gateway_serials)
        ),
        unknown_key_farm_ids=stored.unknown_key_farm_ids,
    )
    kept_refs = [
        ref
        for ref, page in pages.items()
        if page.entry_count >= MIN_FULL_PAGE_ENTRY_COUNT and page.serials.isdisjoint(expired_serials)
    ]
    merged = merge_pages([*(page for ref, page in pages.items() if ref not in kept_refs), moved])
    merged = replace(merged, exclusions=_remove_serials(merged.exclusions, expired_serials))
    if merged.entry_count:
        kept_refs.append(await blobs.write_to_majority(BlobKind.CONTROL, round_id, encode_stored(merged)))
    return replace(_remove_entries(stored, moved), pages=tuple(kept_refs))


def _remove_entries(control: Control, page: ControlPage) -> Control:
    return replace(
        control,
        revoked_serials=control.revoked_serials - page.serials,
        exclusions=_remove_serials(control.exclusions, page.serials),
        unknown_key_farm_ids=control.unknown_key_farm_ids - page.unknown_key_farm_ids,
    )


def _remove_serials(exclusions: Iterable[Exclusion], serials: frozenset[str]) -> tuple[Exclusion, ...]:
    return tuple(
        replace(item, serials=item.serials - serials)
        for item in exclusions
        if item.farm_id is not None or not item.serials <= serials
    )
