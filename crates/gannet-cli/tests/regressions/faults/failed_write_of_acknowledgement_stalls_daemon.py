# Bug: power6-11
# Requires: cc
"""After one failed write of the block index, a connected daemon never reports its content as held (DA-5, DA-7, ST-9).

The relay has the content, but the acknowledgement is not stored, and the daemon neither logs that nor asks again.
The script fails each write and fsync of blocks.sqlite-wal in turn. With --control, none fails.
"""

import itertools
import random
import subprocess
import time

from power_disk import IS_CONTROL, build_fault_library, create_team, driver, require_set_up, run_main, set_up

TIMEOUT_S = 120


def main():
    root = set_up()
    library_path, relay, author = build_fault_library(root), driver.Relay(root), driver.Device(root, "author")
    create_team(relay.url, [author])
    for index in itertools.count():
        author.write(f"{index}.bin", random.Random(index).randbytes(20_000))
        author.run("commit")
        options, log_path = author.get_options(), root / f"calls{index}"
        options["env"] |= {
            "LD_PRELOAD": str(library_path),
            "FAULT_PATH": "/blocks.sqlite-wal",
            "FAULT_LOG": str(log_path),
        }
        options["env"] |= {} if IS_CONTROL else {"FAULT_KIND": "eio", "FAULT_INDEX": str(index)}
        with open(root / "daemon.log", "w") as log:
            daemon = driver.spawn(["daemon", "--no-status-page"], stdout=subprocess.DEVNULL, stderr=log, **options)
        deadline = time.monotonic() + 3 * TIMEOUT_S
        while daemon.poll() is None and "daemon started" not in (root / "daemon.log").read_text():
            require_set_up(time.monotonic() < deadline, "the daemon did not start")
            time.sleep(0.1)
        deadline = time.monotonic() + TIMEOUT_S
        # A daemon that exits after the error is correct.
        while daemon.poll() is None and (status := author.get_json("status"))["verdict"] != "safe":
            if time.monotonic() > deadline:
                problems = [problem["kind"] for problem in status["problems"]]
                print(f"call {index} failed: expected the verdict safe within {TIMEOUT_S} s, got {status['verdict']} {problems}")
                print((root / "daemon.log").read_text())
                return False
            time.sleep(0.3)
        driver.kill(daemon)
        if IS_CONTROL or len(log_path.read_text().splitlines()) <= index:
            return True


run_main(main)
