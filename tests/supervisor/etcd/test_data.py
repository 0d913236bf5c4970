"""Which failures of a real etcd member count as bad data."""

import shutil

import pytest
from msgspec.structs import replace

from joulefed.errors import InputError, UnavailableError
from joulefed.supervisor.etcd.data import EtcdData, UnknownPositionError
from joulefed.supervisor.etcd.executable import find_etcd

WAL, DATABASE = "member/wal/*.wal", "member/snap/db"


@pytest.fixture
def config(cluster, tmp_path):
    """A replica whose etcd member has the first entries."""
    config = replace(cluster.replica_configs["replica-1"], data_directory=tmp_path / "data")
    EtcdData(config).create_first_entries("token", config.replicas)
    yield config
    shutil.rmtree(tmp_path / "data")


@pytest.mark.parametrize(
    ("pattern", "offset", "content"),
    [
        (WAL, 0, None),
        (WAL, 20, None),
        (WAL, 30, b"xx"),
        (WAL, 150, b"xx"),
        (DATABASE, 5000, None),
        (DATABASE, 8192, None),
        pytest.param(DATABASE, 0, b"x" * 8192, id="database-header"),
        pytest.param(DATABASE, 8192, bytes(30000), id="database-pages"),
    ],
)
def test_truncated_or_overwritten_file_counts_as_lost(config, pattern, offset, content):
    data = EtcdData(config)
    with next(data.directory.glob(pattern)).open("r+b") as file:
        file.seek(offset)
        file.write(content) if content else file.truncate()
    assert data.read_position() is None


def test_position_has_the_voters_of_the_log(config):
    position = EtcdData(config).read_position()
    assert (position.term, position.index, len(position.voter_ids)) == (1, 3, 3)
    assert position.member_id in position.voter_ids


def test_etcd_that_also_fails_on_new_data_does_not_make_the_data_count_as_lost(config, tmp_path):
    executable = tmp_path / "etcd"
    executable.write_text("#!/bin/sh\necho 'etcd Version: 3.4.23'; echo 'panic: no space' >&2; exit 2\n")
    executable.chmod(0o700)
    with pytest.raises(UnavailableError, match="even on new data: panic: no space"):
        EtcdData(replace(config, etcd_executable=executable)).read_position()


def test_missing_certificate_is_a_fault_of_the_machine(config, tmp_path):
    EtcdData(config).check_machine()
    config = replace(config, tls=replace(config.tls, certificate=tmp_path / "absent.pem"))
    with pytest.raises(InputError, match=r"absent\.pem"):
        EtcdData(config).check_machine()


@pytest.mark.parametrize(
    "failure",
    [
        "kill -KILL $$",
        "echo 'SIGQUIT: quit' >&2; exit 2",
        "echo 'fatal error: runtime: out of memory' >&2; exit 2",
        "echo 'panic: open db: permission denied' >&2; exit 2",
        """echo '{"level":"fatal","error":"write 0.tmp: no space left on device"}' >&2; exit 1""",
    ],
)
def test_signal_or_lack_of_a_resource_leaves_the_position_unknown(config, tmp_path, failure):
    executable, data = tmp_path / "etcd", EtcdData(replace(config, etcd_executable=tmp_path / "etcd"))
    script = f'if [ "$2" = --data-dir={data.directory} ]; then {failure}; fi'
    executable.write_text(f'#!/bin/sh\n{script}\nexec "{find_etcd().path}" "$@"\n')
    executable.chmod(0o700)
    with pytest.raises(UnknownPositionError):
        data.read_position()


@pytest.mark.parametrize(
    ("has_record", "message"),
    [(True, "unsupported storage version"), (False, "invalid downgrade; server version is lower")],
)
def test_crash_of_another_release_of_etcd_leaves_the_position_unknown(config, tmp_path, has_record, message):
    executable, data = tmp_path / "etcd", EtcdData(replace(config, etcd_executable=tmp_path / "etcd"))
    script = f'if [ "$2" = --data-dir={data.directory} ]; then echo "panic: {message}" >&2; exit 2; fi'
    executable.write_text(
        f'#!/bin/sh\necho "etcd Version: 3.4.0"\n{script}\nexec "{find_etcd().path}" "$@"\n'
    )
    executable.chmod(0o700)
    if not has_record:
        (data.directory / "etcd-version").unlink()
    with pytest.raises(UnknownPositionError, match=rf"etcd 3\.4\.0 did not read .*{message}"):
        data.read_position()
