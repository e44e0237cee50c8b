# Bug: power6-12
# Requires: cc
# Variants: --eio --enospc
"""After an interrupted `init`, the repeated one leaves exactly one repository, in which a commit works (LM-1).

The script kills the command at each of its fsyncs in turn. With --eio that fsync fails, and with --enospc
every fsync from it on. With --control, none is affected.
"""

import itertools
import sys

from power_disk import IS_CONTROL, build_fault_library, driver, run_main, set_up


def main():
    root = set_up()
    library_path = build_fault_library(root)
    kind = next((kind for kind in ("eio", "enospc") if f"--{kind}" in sys.argv), "kill")
    for index in itertools.count():
        device, log_path = driver.Device(root, f"device{index}"), root / f"calls{index}"
        device.write("notes.txt", b"notes\n")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={device.root}/", "FAULT_SYNC_ONLY=1", f"FAULT_LOG={log_path}"]
        fault += [] if IS_CONTROL else [f"FAULT_KIND={kind}", f"FAULT_INDEX={index}"]
        device.run("init", prefix=["env", *fault], expected=None)
        repeated, commit = device.run("init", expected=None), device.run("commit", expected=None)
        repository_count = len(device.get_json("repositories")["repositories"])
        if commit.returncode or repository_count != 1:
            print(f"{kind} at fsync {index}: expected 1 repository and a commit, got {repository_count} and status {commit.returncode}")
            print(repeated.stderr.decode(), commit.stderr.decode())
            return False
        if IS_CONTROL or len(log_path.read_text().splitlines()) <= index:
            return True


run_main(main)
