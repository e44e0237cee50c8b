"""The driver of the area `known`, with a `mount_tmpfs` that takes a size, and `pause_process`."""

import contextlib
import pathlib
import signal
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))
from known import harness as known_harness
from known.harness import *


def mount_tmpfs(path, size_mib):
    known_harness.mount_tmpfs(path, f"size={size_mib}m")


@contextlib.contextmanager
def pause_process(process):
    """Stops all threads of the child `process` during the block, so that it reads the block's file events together."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)
