"""What a delivered trainer can and cannot do. Every file, socket and process here is the test's own."""

import os
import pickle
import shutil
import socket
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil
import pytest
import structlog

from joulefed.isolation.calls import MAX_REPLY_BYTES, RESULT_TAG
from joulefed.isolation.sandbox import Sandbox
from joulefed.isolation.trainer import (
    IsolatedTrainer,
    MissingModuleError,
    SandboxError,
    TrainerCode,
    get_private_trainer,
    run_in_trainer_thread,
)
from joulefed.learning.plausibility import ChannelRange, get_channel_ranges
from joulefed.learning.trainer import TrainerError
from joulefed.protocol.settings import ModelSettings
from tests.support import delivered_trainer
from tests.support.guide_shell import REPOSITORY
from tests.support.waiting import wait_until

SETTINGS = ModelSettings(trainer="delivered_trainer:DeliveredTrainer", parameter_count=16, block_size=8)
DENIED = "raised (PermissionError|FileNotFoundError|OSError)"


class Probe:
    def __init__(self, directory, sandbox):
        self.directory = directory
        self.code_directory = directory / "code"
        self.code_directory.mkdir(exist_ok=True)
        shutil.copy(delivered_trainer.__file__, self.code_directory)
        self.trainer = IsolatedTrainer(SETTINGS, TrainerCode(self.code_directory, sandbox))
        self.close = self.trainer.close

    def run_source(self, source, trainer=None):
        return (trainer or self.trainer)._call_method("run_source", f"import os, socket, sys\n{source}")


@pytest.fixture(scope="module", params=[True, False], ids=["default", "namespace"])
def probe(request, tmp_path_factory):
    with closing(Probe(tmp_path_factory.mktemp("gateway"), Sandbox(uses_landlock=request.param))) as probe:
        try:
            probe.trainer.load_attributes()
        except SandboxError as error:
            if request.param:
                raise
            pytest.skip(str(error))
        yield probe


@pytest.mark.parametrize(
    "source",
    [
        "open(path).read()",
        "open(path, 'a').write('x')",
        "if 'key.pem' not in os.listdir(os.path.dirname(path)): raise FileNotFoundError",
        "os.open(path, os.O_RDONLY | os.O_TRUNC)",
        "os.truncate(path, 0)",
        "os.chmod(path, 0o666)",
        "os.utime(path, (0, 0))",
        "os.unlink(path)",
        "os.rename(path, 'moved')",
        "os.link(path, 'linked')",
        "open(path + '.new', 'w')",
    ],
)
def test_gateway_file_is_out_of_reach(probe, source):
    path = probe.directory / "key.pem"
    path.write_text("secret")
    status = path.stat()
    with pytest.raises(TrainerError, match=DENIED):
        probe.run_source(f"path = {str(path)!r}\n{source}")
    assert path.stat() == status


@pytest.mark.parametrize(
    "source",
    ["open(path, 'w')", "os.open(path, os.O_RDONLY | os.O_TRUNC)", "os.fchmod(os.open(path, 0), 0o777)"],
)
def test_code_is_readable_but_not_writable(probe, source):
    path = probe.code_directory / "delivered_trainer.py"
    with pytest.raises(TrainerError, match=DENIED):
        probe.run_source(f"path = {str(path)!r}\n{source}")
    assert (
        probe.run_source(f"result = open({str(path)!r}).read()")
        == Path(delivered_trainer.__file__).read_text()
    )


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_UNIX])
def test_no_socket_reaches_a_listener(probe, family, kind):
    with socket.socket(family, kind) as listener:
        listener.bind(("127.0.0.1", 0) if family == socket.AF_INET else "")
        if kind == socket.SOCK_STREAM:
            listener.listen()
        method = "connect(" if kind == socket.SOCK_STREAM else "sendto(b'x', "
        for creation in ("socket({}, {})", "socketpair({}, {})[0]"):
            source = f"socket.{creation.format(family.value, kind.value)}.{method}{listener.getsockname()!r})"
            with pytest.raises(TrainerError, match=r"Operation not permitted|not implemented|not supported"):
                probe.run_source(source)


@pytest.mark.parametrize(
    "source",
    [
        "os.kill(process_id, 9)",
        "open(f'/proc/{process_id}/environ').read()",
        "import resource; resource.prlimit(process_id, resource.RLIMIT_NOFILE, (1, 1))",
        "import fcntl; fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, process_id)",
        "os.fork()",
        "os.execv(sys.executable, [sys.executable, '-c', ''])",
        "os.chroot('.')",
    ],
)
def test_other_processes_are_out_of_reach(probe, source):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        with pytest.raises(TrainerError, match=DENIED):
            probe.run_source(f"process_id = {process.pid}\n{source}")
        assert process.poll() is None


def test_libraries_threads_and_temporary_files_work(probe):
    source = """
import asyncio, sqlite3, tempfile, numpy.linalg
with tempfile.TemporaryDirectory() as directory:
    sqlite3.connect(directory + "/cache").execute("create table rows (value)")
result = float(asyncio.run(asyncio.to_thread(numpy.linalg.norm, [3, 4])))
"""
    assert probe.run_source(source) == 5


def test_parent_gets_every_field_of_a_channel_range(probe):
    assert get_channel_ranges(probe.trainer) == {0: ChannelRange(0, 100, saturation=97)}


@pytest.mark.parametrize(
    ("trainer", "layout"),
    [
        ("frost_risk:FrostRiskTrainer", {"parameter_count": 4, "block_size": 4}),
        ("frost_model:FrostTrainer", {"parameter_count": 416, "block_size": 26}),
    ],
)
def test_trial_job_of_an_example_succeeds(trainer, layout):
    code = TrainerCode(REPOSITORY / "examples/frost", Sandbox())
    with closing(IsolatedTrainer(ModelSettings(trainer=trainer, **layout), code)) as isolated:
        assert isolated.run_trial_job() is None


def test_private_processes_share_no_state_or_file_with_the_others(probe):
    private_trainer = get_private_trainer(probe.trainer)
    path = probe.run_source(
        "self.label = 1; open('labels', 'w').close(); result = os.path.abspath('labels')", private_trainer
    )
    assert probe.run_source("result = self.label", private_trainer) == 1
    assert probe.run_source("result = hasattr(self, 'label')") is False
    with pytest.raises(TrainerError, match=DENIED):
        probe.run_source(f"open({path!r})")


def test_process_inherits_no_secret_and_leaves_no_file(tmp_path, monkeypatch):
    monkeypatch.setenv("BROKER_PASSWORD", "secret")
    with closing(Probe(tmp_path, Sandbox())) as probe:
        assert "secret" not in probe.run_source("result = list(os.environ.values())")
        process_id, directory = probe.run_source(
            "open('cache', 'w').close(); result = os.getpid(), os.getcwd()"
        )
        targets = [str(path.readlink()) for path in Path(f"/proc/{process_id}/fd").iterdir()]
        assert {target.partition(":")[0] for target in targets} == {os.devnull, "pipe", "socket"}
    assert not Path(directory).exists()


def test_no_code_runs_if_the_sandbox_would_include_a_private_path(tmp_path):
    with closing(Probe(tmp_path, Sandbox((Path(np.__file__),)))) as probe:
        (probe.code_directory / "delivered_trainer.py").write_text(f"open({str(tmp_path / 'ran')!r}, 'w')")
        with pytest.raises(SandboxError, match="which a trainer must be able to read"):
            probe.trainer.load_attributes()
    assert not (tmp_path / "ran").exists()


RESTRICTED_GATEWAY = """
import ctypes, errno, pathlib, sys
from tests.isolation.test_sandbox import Probe, Sandbox, TrainerError
library = ctypes.CDLL("libseccomp.so.2")
library.seccomp_init.restype = ctypes.c_void_p
context = ctypes.c_void_p(library.seccomp_init(0x7FFF0000))
for name in sys.argv[2:]:
    number = library.seccomp_syscall_resolve_name(name.encode())
    assert library.seccomp_rule_add(context, 0x50000 | errno.ENOSYS, number, 0) == 0
assert library.seccomp_load(context) == 0
try:
    Probe(pathlib.Path(sys.argv[1]), Sandbox()).run_source(f"open({sys.argv[1] + '/created'!r}, 'w')")
except TrainerError as error:
    print(type(error).__name__, error)
"""


def test_kernel_without_either_mechanism_runs_nothing(tmp_path):
    command = [sys.executable, "-c", RESTRICTED_GATEWAY, tmp_path, "landlock_create_ruleset", "unshare"]
    output = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    assert output.startswith("SandboxError") and "Landlock" in output and "user namespace" in output
    assert not (tmp_path / "created").exists()


def test_module_with_the_name_of_a_library_is_explained(tmp_path):
    shutil.copy(delivered_trainer.__file__, tmp_path / "numpy.py")
    settings = ModelSettings(trainer="numpy:DeliveredTrainer")
    with pytest.raises(TrainerError, match="rename the trainer's module"):
        IsolatedTrainer(settings, TrainerCode(tmp_path, Sandbox())).load_attributes()


async def test_output_is_logged_with_the_models_name(tmp_path):
    with (
        structlog.testing.capture_logs([structlog.contextvars.merge_contextvars]) as entries,
        structlog.contextvars.bound_contextvars(model="frost"),
        closing(Probe(tmp_path, Sandbox())) as probe,
    ):
        probe.run_source("print('loss\\x1b0.5')")
        await wait_until(lambda: entries)
    assert entries == [{"event": "trainer_output", "line": "loss 0.5", "model": "frost", "log_level": "info"}]


def test_missing_module_is_named(probe):
    with pytest.raises(MissingModuleError, match="imports 'absent_module', which is not installed"):
        probe.run_source("import absent_module")


class FileCreation:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return open, (str(self.path), "w")


def send_raw_bytes(probe, data):
    """Make the trainer write `data` to its parent, and then wait."""
    probe.run_source(
        "import gc, time\n"
        "channel = next(item for item in gc.get_objects() if type(item).__name__ == 'Channel')\n"
        f"channel.connection.sendall({data!r}); import signal; signal.alarm(0); time.sleep(3600)"
    )


def test_reply_is_never_unpickled(probe):
    message = RESULT_TAG + pickle.dumps(FileCreation(probe.directory / "created"))
    with pytest.raises(TrainerError, match="sent an invalid reply"):
        send_raw_bytes(probe, len(message).to_bytes(8, sys.byteorder) + message)
    assert not (probe.directory / "created").exists()


async def test_reply_is_bounded_in_size_and_time(probe):
    with pytest.raises(TrainerError, match=f"the limit is {MAX_REPLY_BYTES}"):
        send_raw_bytes(probe, (2**40).to_bytes(8, sys.byteorder))
    with pytest.raises(TrainerError, match="did not return"):
        await run_in_trainer_thread(0.1, send_raw_bytes, probe, (100).to_bytes(8, sys.byteorder))


def test_torch_processes_share_one_import_but_no_random_state(tmp_path):
    with closing(Probe(tmp_path, Sandbox())) as probe:
        with (probe.code_directory / "delivered_trainer.py").open("a") as file:
            file.write("import safetensors.torch")
        source = "import numpy, torch; result = os.getppid(), torch.rand(1).item(), numpy.random.random()"
        first = probe.run_source(source)
        second = probe.run_source(source, get_private_trainer(probe.trainer))
        assert first[0] == second[0] != os.getpid()
        assert first[1] != second[1] and first[2] != second[2]
        with pytest.raises(TrainerError, match=DENIED):
            probe.run_source(f"open({__file__!r})")
        with pytest.raises(TrainerError, match="crashed with signal 6"):
            probe.run_source("os.abort()")
        assert probe.run_source(source)[0] == first[0]
    assert not psutil.pid_exists(first[0])
