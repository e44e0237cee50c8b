# Bug: clients2-9
# Variants: --inherited --reopened
# Requires: GANNET_WHEEL
"""A Python process applies 3 MB, and a forked worker of `multiprocessing` then opens its own Device and applies 3 MB.

Expected: the worker's call succeeds, and `gannet apply` works. It needs the wheel (GANNET_WHEEL).
If the parent keeps its Repository, the call must be refused, on that object (--inherited) and on a new one (--reopened).
--control: the parent makes no call before the fork.
"""

import multiprocessing

from network_driver import *

root = set_up()
gannet = import_bindings()
device = Device(root, "device")
device.run("init", "--bare", "--name", "work")


def open_repository():
    return gannet.Device(str(device.home)).find_repository("work")


def apply_file(repository, path):
    repository.apply([gannet.FileWrite(path=path, content=gannet.FileContent.BYTES(os.urandom(3_000_000)))], "")


def run_worker():
    try:
        apply_file(repository if repository and "--inherited" in sys.argv else open_repository(), "worker.bin")
    except gannet.GannetError.Failed as error:
        os._exit(REFUSED_STATUS if "forked" in str(error) else 1)


REFUSED_STATUS, repository = 7, None
if not IS_CONTROL:
    repository = open_repository()
    apply_file(repository, "parent.bin")
    if not {"--inherited", "--reopened"} & set(sys.argv):
        repository = None
worker = multiprocessing.get_context("fork").Process(target=run_worker)
worker.start()
worker.join(40)
command = device.spawn("--repository", "work", "apply", stdin=subprocess.PIPE)
command.stdin.write(json.dumps({"path": "note.txt", "text": "1"}).encode())
command.stdin.close()
has_command_ended, worker_status = wait_until(lambda: command.poll() is not None, 40), worker.exitcode
worker.kill()
expected = (REFUSED_STATUS if repository else 0, True)
report_result(
    f"worker status, `gannet apply` ended: {expected}", (worker_status, has_command_ended), (worker_status, has_command_ended) == expected
)
