"""A user's trainer whose fault is selected by the newest temperature of the readings."""

import os
import resource
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from joulefed.learning.disease import create_trainer
from joulefed.learning.series import Readings
from joulefed.learning.trainer import TrainedSlice


def _hang_in_native_code():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    time.sleep(3600)


def _crash():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.raise_signal(signal.SIGSEGV)


FAULTS = {
    "raise": lambda: 1 / 0,
    "exit": sys.exit,
    "hang": lambda: time.sleep(3600),
    "native_hang": _hang_in_native_code,
    "native_exit": lambda: os._exit(3),
    "crash": _crash,
    "surrogate": lambda: sys.exit(os.fsdecode(b"m\xfcller.csv")),
    "thread_hang": lambda: ThreadPoolExecutor(1).submit(time.sleep, 3600).result(),
}


def select_fault(readings, fault):
    values = readings.values.copy()
    values[-1, 0] = -1 - list(FAULTS).index(fault)
    return Readings(readings.times_s, values)


def _trigger_fault(readings):
    if (temperature_c := readings.values[-1, 0]) < 0:
        list(FAULTS.values())[-1 - int(temperature_c)]()


class FaultyTrainer:
    def __init__(self, layout):
        self._trainer = create_trainer(layout)

    def __getattr__(self, name):
        return getattr(self._trainer, name)

    def get_process_id(self):
        return os.getpid()

    def run_source(self, source):
        exec(source, {"self": self})

    def start_worker(self, has_exec):
        """Return the id of a child process that sleeps for a minute."""
        if has_exec:
            return os.posix_spawnp("sleep", ["sleep", "60"], os.environ)
        if (process_id := os.fork()) == 0:
            time.sleep(60)
            os._exit(0)
        return process_id

    def train_slice(self, model_slice, readings, observations):
        _trigger_fault(readings)
        np.add(model_slice.values, 0.25, out=model_slice.values)
        return TrainedSlice(model_slice.values, 1)

    def predict_values(self, model_slice, readings, times_s):
        _trigger_fault(readings)
        return self._trainer.predict_values(model_slice, readings, times_s)
