"""The authority's index never changes what it lists."""

import pytest

from joulefed.deployment import certificates, issued_index
from joulefed.deployment.certificates import Authority
from joulefed.protocol.identity import Role


@pytest.fixture
def authority(tmp_path, monkeypatch):
    monkeypatch.setattr(issued_index, "MAX_UNINDEXED_COUNT", 2)
    authority = Authority.create(tmp_path / "authority")
    for index in range(4):
        authority.issue_certificate(tmp_path / "bundle", Role.GATEWAY, "shed", farm_id=f"farm-{index}")
    return authority


def list_anew(authority):
    return Authority(authority.directory).list_certificates()


def test_indexed_certificates_are_not_parsed_again(authority, monkeypatch):
    expected = list_anew(authority)
    monkeypatch.setattr(certificates, "_read_issued_certificate", None)
    assert list_anew(authority) == expected and len(expected) == 4


def test_index_follows_added_and_deleted_files(authority, tmp_path):
    deleted, *kept = list_anew(authority)
    (authority.directory / "issued" / f"{deleted.serial}.pem").unlink()
    Authority(authority.directory).issue_certificate(
        tmp_path / "new", Role.GATEWAY, "shed", farm_id=kept[0].farm_id
    )
    (added,) = set(list_anew(authority)) - set(kept)
    assert added.valid_from_unix_s == kept[0].valid_from_unix_s + 1
    assert authority.list_certificates() == list_anew(authority) and len(list_anew(authority)) == 4


def test_damaged_or_unwritable_index_is_ignored(authority):
    expected = list_anew(authority)
    path = authority.directory / issued_index.INDEX_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"farm-1", b"farm-9"))
    assert list_anew(authority) == expected
    path.unlink()
    path.mkdir()
    assert list_anew(authority) == expected
