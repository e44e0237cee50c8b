# Bug: daemon2-8
"""While one file is not held, as on an operations-only relay, the daemon examines every file of the repository after each save.

The script compares the daemon's CPU time for 15 small saves before and after that file exists.
--control writes a file of up to 4 KiB instead, which is held with its operation.
"""

from network_driver import *

FILE_COUNT, SAVE_COUNT, MAX_RATIO = 10_000, 15, 3
root = set_up()
_, (alice,) = create_team(root, Relay(root).url, ["alice"])
for index in range(FILE_COUNT):
    alice.write_file(f"photos/{index}.jpg", os.urandom(4200))
alice.run("sync")
alice.run("remote", "set", get_remote_name(alice), "--operations-only")
daemon = Daemon(alice)
require(daemon.wait_for_event("complete", 30), "the daemon did not complete")


def save_file(path, content):
    start_time = time.monotonic()
    alice.write_file(path, content)
    require(daemon.wait_for_event("synced", 30, start_time), f"{path} was not synced")


def measure_cpu_time():
    initial_cpu_s = daemon.get_usage()["cpu_s"]
    for _ in range(SAVE_COUNT):
        save_file("notes.txt", os.urandom(8))
    return daemon.get_usage()["cpu_s"] - initial_cpu_s


held_cpu_s = measure_cpu_time()
save_file("chart.tif", os.urandom(4000 if IS_CONTROL else 50_000))
unheld_cpu_s = measure_cpu_time()
report_result(
    f"at most {MAX_RATIO} times the CPU time",
    f"{held_cpu_s:.2f} s before, {unheld_cpu_s:.2f} s after",
    unheld_cpu_s <= MAX_RATIO * max(held_cpu_s, 0.1),
)
