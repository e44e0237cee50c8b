# Bug: clients2-9
# Requires: GANNET_WHEEL
"""A Python process applies 3 MB, and a forked worker of `multiprocessing` then opens its own Device and applies 3 MB.

Expected: the worker ends, with or without an error, and `gannet apply` works. It needs the wheel (GANNET_WHEEL).
--control: the parent makes no call before the fork.
"""

import multiprocessing

from harness import *

root = set_up()
gannet = import_bindings()
device = Device(root, "device")
device.run("init", "--bare", "--name", "work")


def apply_file(path):
    content = gannet.FileContent.BYTES(os.urandom(3_000_000))
    gannet.Device(str(device.home)).find_repository("work").apply([gannet.FileWrite(path=path, content=content)], "")


if not IS_CONTROL:
    apply_file("parent.bin")
worker = multiprocessing.get_context("fork").Process(target=apply_file, args=("worker.bin",))
worker.start()
worker.join(20)
command = device.spawn("--repository", "work", "apply", stdin=subprocess.PIPE)
command.stdin.write(json.dumps({"path": "note.txt", "text": "1"}).encode())
command.stdin.close()
has_command_ended, has_worker_ended = wait_until(lambda: command.poll() is not None, 10), not worker.is_alive()
worker.kill()
report_result(
    "both end", f"worker ended: {has_worker_ended}, `gannet apply` ended: {has_command_ended}", has_worker_ended and has_command_ended
)
