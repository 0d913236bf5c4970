"""A check of the page tree in etcd's database, a file of bbolt's format version 2.

etcd trusts the tree: a wrong page count or a cycle makes it allocate without bound instead of exiting.
bbolt syncs the pages before the meta page that names them, so no crash leaves a bad tree.
"""

import struct

MAGIC, FORMAT_VERSION = 0xED0CDAED, 2
PAGE_HEADER = struct.Struct("=QHHI")  # id, flags, element count, overflow count
# magic, version, page size, flags, root page, sequence, freelist page, page count, transaction id
META = struct.Struct("=4I5Q")
BRANCH_ELEMENT = struct.Struct("=IIQ")  # key offset, key size, child page
LEAF_ELEMENT = struct.Struct("=4I")  # flags, key offset, key size, value size
UINT64 = struct.Struct("=Q")
BRANCH_PAGE, LEAF_PAGE, BUCKET_FLAG = 1, 2, 1
FNV_OFFSET_BASIS, FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3


def find_page_error(content: bytes) -> str | None:
    """Return proof that the database `content` is corrupt; None if it is intact, or has another format."""
    if (first := _parse_meta(content, 0)) is None:
        return None
    _, page_bytes, root_id, page_count = max(first, _parse_meta(content, first[1]) or first)
    pending_ids, used_ids = [root_id], {0, 1}
    while pending_ids:
        page_id = pending_ids.pop()
        try:
            stored_id, flags, element_count, overflow_count = PAGE_HEADER.unpack_from(
                content, page_id * page_bytes
            )
            ids = range(page_id, page_id + 1 + overflow_count)
            if stored_id != page_id or flags not in (BRANCH_PAGE, LEAF_PAGE) or ids.stop > page_count:
                return f"page {page_id} of its database has a wrong header"
            if not used_ids.isdisjoint(ids):
                return f"page {page_id} of its database is used twice"
            used_ids.update(ids)
            pending_ids += _list_child_ids(
                content[ids.start * page_bytes : ids.stop * page_bytes], flags, element_count
            )
        except (struct.error, OverflowError):
            return f"page {page_id} of its database is out of bounds"
    return None


def _parse_meta(content: bytes, page_offset: int) -> tuple[int, int, int, int] | None:
    """Return the transaction id, page size, root page and page count; None if the meta page is invalid."""
    start, checksum = page_offset + PAGE_HEADER.size, FNV_OFFSET_BASIS
    for byte in content[start : start + META.size]:
        checksum = (checksum ^ byte) * FNV_PRIME % 2**64
    if not content.startswith(UINT64.pack(checksum), start + META.size):
        return None
    magic, version, page_bytes, _, root_id, _, _, page_count, transaction_id = META.unpack_from(
        content, start
    )
    is_known = (magic, version) == (MAGIC, FORMAT_VERSION)
    return (transaction_id, page_bytes, root_id, page_count) if is_known else None


def _list_child_ids(page: bytes, flags: int, element_count: int) -> list[int]:
    child_ids = []
    for index in range(element_count):
        offset = PAGE_HEADER.size + index * LEAF_ELEMENT.size
        element_flags, key_offset, key_bytes, _ = LEAF_ELEMENT.unpack_from(page, offset)
        if flags == BRANCH_PAGE:
            child_ids.append(BRANCH_ELEMENT.unpack_from(page, offset)[2])
        elif element_flags & BUCKET_FLAG:  # A bucket whose root is 0 is stored in the value.
            child_ids.extend(filter(None, UINT64.unpack_from(page, offset + key_offset + key_bytes)))
    return child_ids
