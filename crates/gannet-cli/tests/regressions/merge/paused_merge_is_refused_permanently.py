# Bug: merge-25
# Variants: --throttled
# Requires: ogr2ogr
"""Bob's sync is paused for 35 s (SIGSTOP, as by Ctrl-Z) while it writes a merge.

The timeout is cached as a refusal, so later syncs leave him with a conflict while Alice shows the merged file.
--control: the pause takes 1 s.
--throttled: it is paused 8 times for 4.5 s, as on an overloaded device, and the merge really times out.
"""

import pathlib
import signal
import time

from survey import *

VIEW_TOKEN_LENGTH = 64


def is_writing_merge(device):
    with contextlib.suppress(FileNotFoundError):
        return any(len(path.name) == VIEW_TOKEN_LENGTH for path in device.home.glob("*/*.views/temporary/*"))


def wait_for_cpu_time(process):
    """Returns when `process` has used 2 more clock ticks, or has exited."""

    def get_cpu_ticks():
        return sum(map(int, pathlib.Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    initial_ticks = get_cpu_ticks() if process.poll() is None else 0
    while process.poll() is None and get_cpu_ticks() < initial_ticks + 2:
        time.sleep(0.001)


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1")))
    for device in (alice, bob):
        execute_sql(
            device,
            "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 40000) "
            f"INSERT INTO nests (geom, tag) SELECT (SELECT geom FROM nests WHERE fid = 1), '{device.root.name}' || n FROM numbers",
        )
    alice.run("sync")
    process = bob.spawn("sync")
    while not is_writing_merge(bob):
        require(process.poll() is None, "the sync ended before the pause")
        time.sleep(0.002)
    pauses_s = [1] if IS_CONTROL else [4.5] * 8 if "--throttled" in sys.argv else [35]
    for pause_s in pauses_s:
        process.send_signal(signal.SIGSTOP)
        time.sleep(pause_s)
        process.send_signal(signal.SIGCONT)
        wait_for_cpu_time(process)
    process.wait()
    sync_devices(alice, bob, alice, bob)
    print("expected on both: 80001 rows and no conflict")
    for device in (alice, bob):
        print(
            f"got on {device.root.name}:",
            query_rows(device, "SELECT count(*) FROM nests")[0][0],
            [conflict["reason"] for conflict in list_conflicts(device)],
        )
    return not list_conflicts(alice) + list_conflicts(bob)


run_main(main)
