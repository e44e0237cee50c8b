"""`file_driver`, with a `mount_tmpfs` that takes a size, and `pause_process`."""

import contextlib
import pathlib
import signal
import sys

import file_driver
from file_driver import *


def mount_tmpfs(path, size_mib):
    file_driver.mount_tmpfs(path, f"size={size_mib}m")


@contextlib.contextmanager
def pause_process(process):
    """Stops all threads of the child `process` during the block, so that it reads the block's file events together."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)
