"""Which of several etcd members that differ is rebuilt."""

import pytest

from joulefed.storage.etcd_records import Header, KeyRange, Record, append_checksum
from joulefed.supervisor.etcd.comparison import find_corrupt_members

OLD_VALUE, NEW_VALUE = append_checksum(b"round", b"old"), append_checksum(b"round", b"new")
RECORDS = {
    "intact": [Record(b"round", 8, NEW_VALUE, write_count=2)],
    "flipped_value": [Record(b"round", 8, b"m" + NEW_VALUE[1:], write_count=2)],
    "zeroed_value": [Record(b"round", 8, bytes(len(NEW_VALUE)), write_count=2)],
    "flipped_revision": [Record(b"round", 9, NEW_VALUE, write_count=2)],
    "future_revision": [Record(b"round", 72, NEW_VALUE, write_count=2)],
    "missed_write": [Record(b"round", 7, OLD_VALUE, write_count=1)],
    "missing_key": [],
}


@pytest.mark.parametrize(
    ("members", "expected_names"),
    [
        ("intact intact intact", ""),
        ("intact flipped_value", "b"),
        ("intact zeroed_value", "b"),
        ("intact future_revision", "b"),
        ("intact missed_write", "b"),
        ("intact missing_key", "b"),
        ("intact flipped_revision", ""),
        ("intact flipped_revision intact", "b"),
        ("intact flipped_value flipped_value", "bc"),
        ("intact intact missed_write missed_write missed_write", "cde"),
    ],
)
def test_only_corrupt_members_are_rebuilt(members, expected_names):
    ranges = {
        name: KeyRange(Header(revision=10), RECORDS[kind])
        for name, kind in zip("abcde", members.split(), strict=False)
    }
    assert find_corrupt_members(ranges) == set(expected_names)
