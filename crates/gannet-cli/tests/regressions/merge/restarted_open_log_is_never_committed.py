# Bug: restore2-5
"""OF-7: a logger that truncates a received file and keeps it open gets no version until it closes the file or outgrows the old one.

--control: the last version of the file was saved on the logger's device.
"""

import time

from survey import *

HEADER = b"time,sensor,value\n"


def format_rows(sensor, count):
    return "".join(f"{index},{sensor},{sensor}-{index}\n" for index in range(count)).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("log.csv", HEADER + format_rows("first", 300)))
    author = alice if IS_CONTROL else bob
    author.write("log.csv", HEADER + format_rows("first", 300) + format_rows("second", 20))
    sync_devices(bob, alice, bob)
    require(b"second" in (alice.directory / "log.csv").read_bytes(), "the update did not arrive")
    with open(alice.directory / "log.csv", "wb", buffering=0) as log:
        log.write(HEADER)
        for index in range(5):
            log.write(format_rows(f"run{index}", 10))
            time.sleep(3)
            result = alice.run("sync", expected=(0, 3))
            bob.run("sync")
            if any(b"run0" in (bob.directory / path).read_bytes() for path in list_files(bob)):
                return True
        print("no row reached Bob after 5 syncs; the last:", format_output(result))
    return False


run_main(main)
