"""Help, and the one-line report of invalid input."""

import io
import json
import os
import struct
import subprocess
import sys
import zipfile

import numpy as np
import pytest

from joulefed.cli.main import MAX_MESSAGE_LENGTH, main
from joulefed.config import MAX_CONFIG_BYTES


@pytest.fixture
def run_main(monkeypatch, capsys, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")

    def run_arguments(*arguments):
        monkeypatch.setattr(sys, "argv", ["joulefed", *arguments])
        with pytest.raises(SystemExit) as exit_info:
            main()
        return exit_info.value.code or 0, *capsys.readouterr()

    return run_arguments


def check_refusal(result, expected_cause):
    exit_code, stdout, stderr = result
    assert (exit_code, stdout) == (2, "")
    assert stderr.removesuffix("\n").isprintable()
    assert len(stderr) < MAX_MESSAGE_LENGTH + 100
    assert expected_cause in stderr


@pytest.mark.parametrize(
    ("arguments", "expected_cause"),
    [
        (["statsu"], "statsu"),
        (["model", "bogus"], "bogus"),
        (["status"], "--config"),
        (["--", "status"], "--config"),
        (["simulate", "--bogus"], "--bogus"),
        (["simulate", "--rounds", "x"], "--rounds"),
        (["simulate", "--policy", "x"], "incremental"),
        (["plan", "a\nb.csv"], "a\\nb.csv"),
    ],
)
def test_usage_error_is_one_line(run_main, arguments, expected_cause):
    check_refusal(run_main(*arguments), expected_cause)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [([], "List ended rounds"), (["model"], "rollback"), (["--version"], "joulefed 0.")],
)
def test_help_and_version_are_printed(run_main, arguments, expected_text):
    exit_code, stdout, _ = run_main(*arguments)
    assert exit_code == 0
    assert expected_text in stdout


@pytest.mark.parametrize(("words", "unused_name"), [([], "aiohttp"), (["rounds"], "structlog")])
def test_command_imports_no_slow_package_that_it_does_not_use(words, unused_name):
    command = [sys.executable, "-X", "importtime", "-m", "joulefed", *words, "--help"]
    imports = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "typer" in imports
    assert "numpy" not in imports
    assert unused_name not in imports


def test_failed_write_to_standard_output_is_one_line():
    descriptor = os.open("/dev/full", os.O_WRONLY)
    command = [sys.executable, "-m", "joulefed", "--version"]
    result = subprocess.run(command, stdout=descriptor, stderr=subprocess.PIPE, text=True)
    os.close(descriptor)
    assert (result.returncode, result.stderr) == (1, "error: [Errno 28] No space left on device\n")


INVALID_TOML = {
    "nested too deeply": "a = " + "[" * 10_000,
    "limit of 32 parts": "a . 'b'." * 50_000 + "c = 1",
    "digits": "seed = " + "9" * 5000,
    "limit of 4 MiB": "#" * (MAX_CONFIG_BYTES + 1),
    "unknown field": "k" * 10_000 + " = 1",
    "a\\nb\\x1b": '"a\\nb\\u001b" = 1',
}


@pytest.mark.parametrize("expected_cause", INVALID_TOML)
def test_invalid_toml_is_refused(run_main, tmp_path, expected_cause):
    (tmp_path / "bad.toml").write_text(INVALID_TOML[expected_cause])
    check_refusal(run_main("simulate", "bad.toml"), expected_cause)


@pytest.mark.parametrize("value", ["5", '"a\\u0000"'])
def test_invalid_path_is_refused(run_main, tmp_path, value):
    (tmp_path / "bad.toml").write_text(f"tls.key = {value}")
    check_refusal(run_main("status", "--config", "bad.toml"), "Expected a path")


@pytest.mark.parametrize("defect", ["header", "comment", "encryption", "compression"])
def test_invalid_npz_is_refused(run_main, tmp_path, defect):
    buffer = io.BytesIO()
    np.save(buffer, np.zeros((4, 4), np.float32))
    data = buffer.getvalue().replace(b"}", b"(") if defect == "header" else buffer.getvalue()
    with zipfile.ZipFile(tmp_path / "bad.npz", "w") as archive:
        archive.writestr("weights.npy", data)
        archive.comment = b"[" * 60_000 if defect == "comment" else b""
        archive.infolist()[0].flag_bits |= defect == "encryption"
        archive.infolist()[0].compress_type = 99 if defect == "compression" else zipfile.ZIP_STORED
    check_refusal(run_main("model", "predict", "readings.csv", "--model", "bad.npz"), "bad.npz")


def test_safetensors_dtype_unknown_to_numpy_is_refused(run_main, tmp_path):
    header = json.dumps({"weights": {"dtype": "F8_E4M3", "shape": [2, 4], "data_offsets": [0, 8]}}).encode()
    (tmp_path / "bad.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + bytes(8))
    check_refusal(run_main("model", "predict", "readings.csv", "--model", "bad.safetensors"), "F8_E4M3")


@pytest.mark.parametrize(
    ("arguments", "expected_cause"),
    [
        (["resume", "--after", "inf"], "open_after_s"),
        (["explain", "s1\udcff"], "s1\\udcff"),
        (["settings", "\udcff=1"], "\\udcff"),
    ],
)
def test_value_that_encoding_would_alter_is_refused(run_main, arguments, expected_cause):
    run_main("cluster", "init", "cluster", "--sensors", "5", "--replica", "127.0.0.1")
    check_refusal(run_main(*arguments, "--config", "cluster/clients/operator/client.toml"), expected_cause)
