# Bug: power6-12
# Requires: cc
"""`init` that fails on a full disk forgets the repository but leaves its marker, so that no command works in the directory (LM-1, UP-6).

The repeated `init` says that the directory is a working directory, and `status` that the home lacks its repository.
The script fails the writes below the directory from each call on in turn. With --control, none fails.
"""

import itertools

from power_disk import IS_CONTROL, build_fault_library, driver, run_main, set_up


def main():
    root = set_up()
    library_path = build_fault_library(root)
    for index in itertools.count():
        device = driver.Device(root, f"device{index}")
        device.write("notes.txt", b"notes\n")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={device.directory}/", "FAULT_KIND=enospc", f"FAULT_INDEX={index}"]
        if device.run("init", prefix=[] if IS_CONTROL else ["env", *fault], expected=None).returncode == 0:
            return True
        repeated, commit = device.run("init", expected=None), device.run("commit", expected=None)
        if commit.returncode:
            print(f"full disk from call {index}: expected the repeated `init` and a commit to work, got:")
            print(repeated.stderr.decode(), commit.stderr.decode())
            return False


run_main(main)
