# Bug: restore2-3
"""After two users delete one directory concurrently and its N files are created again, each `status` and `sync` takes time in N squared.

It compares the CPU time of `status` with that before the deletion. --control: only one user deletes the directory.
"""

import resource
import shutil

from survey import *

FILE_COUNT = int(os.environ.get("FILE_COUNT", "1000"))


def create_files(device):
    for index in range(FILE_COUNT):
        device.write(f"exports/plot-{index}.txt", b"plot %d\n" % index)


def measure_status_cpu_s(device):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    device.run("status")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    baseline_s = measure_status_cpu_s(alice)
    for device in [alice] if IS_CONTROL else [alice, bob]:
        shutil.rmtree(device.directory / "exports")
        device.run("commit", "--allow-mass-deletion")
    sync_devices(bob, alice)
    create_files(alice)
    alice.run("sync")
    actual_s = measure_status_cpu_s(alice)
    print(f"status of {FILE_COUNT} files: {baseline_s:.2f} s of CPU time before, {actual_s:.2f} s after")
    return actual_s < 5 * baseline_s + 0.3


run_main(main)
