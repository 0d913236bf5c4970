import asyncio
from contextlib import closing

import numpy as np
import psutil
import pytest

from joulefed.isolation.calls import LOAD_METHOD_NAME, Call
from joulefed.isolation.loading import load_trainer
from joulefed.isolation.process import TrainerProcess
from joulefed.isolation.trainer import load_isolated_trainer, run_in_trainer_thread
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.trainer import TrainerError, compute_update
from tests.support.faulty_trainer import select_fault
from tests.support.gateway_farm import FAULTY_MODEL, create_readings
from tests.support.waiting import wait_until

TRAINER = load_isolated_trainer(FAULTY_MODEL)
MODEL_SLICE = ModelSlice(np.zeros(1, np.uint32), np.frombuffer(bytes(1024), "<f4").reshape(1, 256))


def run_faulty_job(fault, timeout_s):
    readings = select_fault(create_readings(), fault)
    return run_in_trainer_thread(timeout_s, compute_update, TRAINER, MODEL_SLICE, readings, None)


@pytest.mark.parametrize(
    ("fault", "cause", "keeps_process"),
    [
        ("raise", "raised ZeroDivisionError", True),
        ("exit", "raised SystemExit", True),
        ("hang", "did not return in 0.1 s", True),
        ("native_hang", "did not return in 0.1 s", False),
        ("thread_hang", "did not return in 0.1 s", False),
        ("native_exit", "ended its process with exit code 3", False),
        ("crash", "crashed with signal 11", False),
    ],
)
async def test_fault_costs_one_call_and_names_its_cause(fault, cause, keeps_process):
    process_id = TRAINER.get_process_id()
    with pytest.raises(TrainerError, match=f"train_slice of trainer .*:FaultyTrainer {cause}") as raised:
        await run_faulty_job(fault, 0.1 if "hang" in fault else 60)
    assert fault == "native_exit" or "faulty_trainer.py" in raised.value.__notes__[0]
    assert (TRAINER.get_process_id() == process_id) == keeps_process


async def test_crash_spares_a_concurrent_call_and_cancellation_ends_it():
    process_id = TRAINER.get_process_id()
    idle_count = len(TRAINER._idle_processes)
    stuck_job = asyncio.create_task(run_faulty_job("native_hang", 3600))
    await wait_until(lambda: len(TRAINER._idle_processes) < idle_count)
    with pytest.raises(TrainerError):
        await run_faulty_job("crash", 60)
    assert psutil.pid_exists(process_id)
    assert stuck_job.cancel()
    await wait_until(lambda: not psutil.pid_exists(process_id))


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("has_exec", [False, True])
async def test_crash_of_a_trainer_with_a_worker_process_is_detected_and_ends_the_worker(has_exec):
    worker = psutil.Process(TRAINER.start_worker(has_exec))
    with pytest.raises(TrainerError, match="crashed with signal 11"):
        await run_faulty_job("crash", 20)
    await wait_until(lambda: has_ended(worker))


@pytest.mark.parametrize("trainer", [TRAINER, load_trainer(FAULTY_MODEL)], ids=["isolated", "local"])
def test_update_in_place_gives_the_right_delta(trainer):
    assert (compute_update(trainer, MODEL_SLICE, create_readings(), None).delta == 0.25).all()


async def test_timeout_of_a_trainer_with_a_worker_process_replaces_both():
    worker = psutil.Process(TRAINER.start_worker(True))
    process_id = TRAINER.get_process_id()
    with pytest.raises(TrainerError, match="did not return"):
        await run_faulty_job("hang", 0.1)
    assert not psutil.pid_exists(process_id)
    await wait_until(lambda: has_ended(worker))


def write_module(directory, source):
    """Return a statement that makes `source` importable as `directory.name`."""
    (directory / f"{directory.name}.py").write_text(source)
    return f"import sys; sys.path.append({str(directory)!r})"


SLOW_MODULE = "import time; time.sleep(0.4)"
# With the signal blocked, as in the loader of a large shared library, only the watchdog can act.
SLOW_NATIVE_MODULE = """
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
time.sleep(2.5)
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
"""


@pytest.mark.parametrize(
    ("source", "statement"),
    [
        (SLOW_MODULE, "import {}"),
        (SLOW_MODULE, "import importlib; importlib.import_module('{}')"),
        (SLOW_NATIVE_MODULE, "import {}"),
    ],
    ids=["statement", "import_module", "native"],
)
async def test_import_that_outlasts_the_timeout_completes(tmp_path, source, statement):
    TRAINER.run_source(write_module(tmp_path, source))
    await run_in_trainer_thread(0.3, TRAINER.run_source, statement.format(tmp_path.name))
    TRAINER.run_source(f"import sys; assert {tmp_path.name!r} in sys.modules")


@pytest.mark.parametrize(
    "first_statement", ["import {}", "try: import absent_module\nexcept ImportError: pass"]
)
async def test_timeout_applies_again_after_an_import(tmp_path, first_statement):
    TRAINER.run_source(write_module(tmp_path, ""))
    source = f"{first_statement.format(tmp_path.name)}\nimport time; time.sleep(3600)"
    with pytest.raises(TrainerError, match=r"did not return in 0\.1 s"):
        await run_in_trainer_thread(0.1, TRAINER.run_source, source)


def test_import_that_hangs_ends_its_process(tmp_path):
    source = f"{write_module(tmp_path, 'import time; time.sleep(3600)')}; import {tmp_path.name}"
    with closing(TrainerProcess()) as process:
        assert process.run_call(Call(LOAD_METHOD_NAME, (FAULTY_MODEL,), 60)) is False
        failure = process.run_call(Call("run_source", (source,), 0.2, import_timeout_s=0.3))
        assert failure.cause == "did not finish its imports and return in 0.3 s"
        assert f"{tmp_path.name}.py" in failure.traceback
        assert not process.is_running


async def test_state_that_a_timeout_left_half_initialized_costs_one_more_call():
    with pytest.raises(TrainerError, match="did not return"):
        await run_in_trainer_thread(
            0.1, TRAINER.run_source, "import time; self.network = None; time.sleep(3600)"
        )
    source = "assert vars(self).get('network', 'built')"
    with pytest.raises(TrainerError, match="raised AssertionError"):
        TRAINER.run_source(source)
    assert TRAINER.run_source(source) is None


def test_import_that_raises_replaces_its_process(tmp_path):
    process_id = TRAINER.get_process_id()
    with pytest.raises(TrainerError, match="raised MemoryError"):
        TRAINER.run_source(f"{write_module(tmp_path, 'raise MemoryError')}; import {tmp_path.name}")
    assert TRAINER.get_process_id() != process_id
