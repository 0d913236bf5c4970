"""A process that imports PyTorch once, and forks the trainer processes that share its memory.

It never runs a user's code or sees a farm's data, so processes of any trainer can start from it.
"""

import gc
import importlib
import os
import socket
import struct
import sys
from contextlib import suppress

import numpy as np

MESSAGE = struct.Struct("=q")  # A request is FORK_REQUEST, or the id of a process to wait for.
FORK_REQUEST = 0


def serve_forks(control_descriptor: int) -> list[int]:
    """Return only in a new process, with the arguments of `serve_calls`."""
    with suppress(Exception):  # The trainer's own import reports it.
        torch = importlib.import_module("torch")
        # The first optimizer imports this. It may look for a GPU, which a forked process then cannot use.
        if not torch.backends.cuda.is_built() or os.environ.get("CUDA_VISIBLE_DEVICES") == "":
            importlib.import_module("torch._dynamo")
    gc.collect()
    gc.freeze()  # A collection would write to every object, and so copy its page.
    with socket.socket(fileno=control_descriptor) as control:
        while True:
            request, descriptors, _, _ = socket.recv_fds(control, MESSAGE.size, 3)
            if not request:
                os._exit(0)
            (process_id,) = MESSAGE.unpack(request)
            if process_id != FORK_REQUEST:
                control.sendall(MESSAGE.pack(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])))
                continue
            process_id = os.fork()
            if process_id == 0:
                _prepare_process(descriptors.pop())
                return descriptors
            with suppress(OSError):  # Both set it, so that the group exists before either goes on.
                os.setpgid(process_id, process_id)
            for descriptor in descriptors:
                os.close(descriptor)
            control.sendall(MESSAGE.pack(process_id))


def _prepare_process(output_descriptor: int) -> None:
    os.setpgid(0, 0)
    os.dup2(output_descriptor, 1)
    os.dup2(output_descriptor, 2)
    os.close(output_descriptor)
    np.random.seed()  # Otherwise all processes would draw the same numbers.
    if "torch" in sys.modules:
        sys.modules["torch"].seed()
