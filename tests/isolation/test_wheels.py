import io
import random
import zipfile

import pytest

from joulefed.deployment.trainer_packages import parse_trainer_file
from joulefed.errors import InputError
from joulefed.isolation.wheels import MAX_FILE_COUNT, MAX_UNPACKED_BYTES, Wheel, build_wheel
from joulefed.protocol.packages import MAX_PACKAGE_BYTES, compute_package_digest
from tests.support.packages import create_wheel

TRAINER_SOURCE = "class {}:\n    def train_slice(self): ...\n"


def test_same_source_gives_the_same_digest_on_any_machine():
    assert compute_package_digest(build_wheel("model", b"pass")).startswith("7f1994e52f09c5da")
    assert build_wheel("model", b"pass ") != build_wheel("model", b"pass")


@pytest.mark.parametrize(
    "path", ["../outside.py", "/outside.py", "a/../../outside.py", "a//b.py", "a/" * 40 + "b"]
)
def test_path_outside_the_directory_is_refused(path):
    with pytest.raises(InputError, match="not below its root"):
        Wheel(create_wheel({path: ""}))


@pytest.mark.parametrize(
    ("files", "metadata", "message"),
    [
        ({"a": "", "a/b": ""}, "", "both a file and a directory"),
        ({"a" * 300: ""}, "", "too long"),
        ({}, "Requires-Dist: numpy; os_name ~= 'abc'\n", "not a valid wheel"),
    ],
)
def test_wheel_that_could_not_be_installed_is_refused(files, metadata, message):
    with pytest.raises(InputError, match=message):
        Wheel(create_wheel(files, metadata))


def test_oversized_wheels_are_refused():
    with pytest.raises(InputError, match=f"limit of {MAX_PACKAGE_BYTES}"):
        Wheel(
            create_wheel(
                {"table": random.Random(0).randbytes(MAX_PACKAGE_BYTES)}, compression=zipfile.ZIP_STORED
            )
        )
    with pytest.raises(InputError, match=f"limit is {MAX_UNPACKED_BYTES}"):
        Wheel(create_wheel({"table": bytes(MAX_UNPACKED_BYTES)}))
    with pytest.raises(InputError, match=f"limit is {MAX_FILE_COUNT}"):
        Wheel(create_wheel(dict.fromkeys(map(str, range(MAX_FILE_COUNT)), "")))


def test_damaged_wheel_is_refused_or_read():
    data = create_wheel({"model.py": "pass\n" * 20}, "Requires-Dist: numpy>=2\n")
    generator = random.Random(1)
    refusal_count = 0
    for _ in range(2000):
        damaged = bytearray(data)
        damaged[generator.randrange(len(data))] = generator.randrange(256)
        try:
            Wheel(bytes(damaged))
        except InputError:
            refusal_count += 1
    assert refusal_count > 500
    empty = io.BytesIO()
    zipfile.ZipFile(empty, "w").close()
    with pytest.raises(InputError, match="METADATA"):
        Wheel(empty.getvalue())


@pytest.mark.parametrize(
    ("metadata", "cause"),
    [
        ("Requires-Dist: NumPy>=2\nRequires-Dist: absent-library; extra == 'plots'\n", None),
        ("Requires-Dist: absent-library\n", "absent-library, which is not installed"),
        ("Requires-Dist: numpy<1\n", "numpy<1, and 2"),
        ("Requires-Python: <3\n", "Python <3"),
    ],
)
def test_unmet_requirement_is_named(metadata, cause):
    description = Wheel(create_wheel({}, metadata)).find_unmet_requirement()
    assert description is None if cause is None else cause in description


def test_unpacking_restores_changed_files_and_removes_added_ones(tmp_path):
    wheel = Wheel(create_wheel({"package/model.py": "original"}))
    wheel.unpack_files(tmp_path)
    for name in ("package/model.py", "added.py"):
        (tmp_path / name).write_text("changed")
        wheel.unpack_files(tmp_path)
        assert (tmp_path / "package/model.py").read_text() == "original"
        assert not (tmp_path / "added.py").exists()


def test_trainer_option_finds_the_factory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "one.py").write_text(TRAINER_SOURCE.format("First"))
    (tmp_path / "derived.py").write_text(TRAINER_SOURCE.format("Base") + "class Tuned(Base): ...")
    (tmp_path / "broken.py").write_text("def")
    (tmp_path / "my-model.py").write_text("")
    files = {"models/__init__.py": TRAINER_SOURCE.format("A"), "models/second.py": TRAINER_SOURCE.format("B")}
    (tmp_path / "two.whl").write_bytes(create_wheel(files))
    assert parse_trainer_file("module:factory") is None
    for option, expected in {
        "one.py": "one:First",
        "./one.py:create": "one:create",
        "two.whl:B": "models.second:B",
        "two.whl:models:A": "models:A",
    }.items():
        assert parse_trainer_file(option).trainer == expected
    for option, message in {
        "two.whl": r"has models:A, models.second:B: pass --trainer two.whl:\[MODULE:\]FACTORY",
        "two.whl:os:system": "no module 'os'",
        "derived.py": "has derived:Base, derived:Tuned",
        "absent.py": "absent.py",
        "broken.py": "invalid syntax",
        "my-model.py": "not the name of a module",
    }.items():
        with pytest.raises(InputError, match=message):
            parse_trainer_file(option)
