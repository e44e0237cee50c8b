# Bug: merge5-1
"""Alice renames a directory of N GeoPackages that nobody has edited. Bob's sync then takes CPU time in N squared.

It compares the CPU time of that sync with the time of the sync that first checked the files out.
--control: she adds a second directory of N files instead.
"""

import resource

from survey import *

FILE_COUNT = int(os.environ.get("FILE_COUNT", "150"))


def create_databases(device, directory):
    (device.directory / directory).mkdir()
    for index in range(FILE_COUNT):
        with contextlib.closing(sqlite3.connect(device.directory / directory / f"plot_{index}.gpkg")) as connection:
            connection.executescript(
                f"PRAGMA synchronous = OFF; CREATE TABLE plots (name); INSERT INTO plots VALUES ('{directory}-{index}')"
            )


def measure_sync_cpu_s(device):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    device.run("sync")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("readme.txt", b"survey\n"))
    create_databases(alice, "plots")
    alice.run("sync")
    baseline_s = measure_sync_cpu_s(bob)
    if IS_CONTROL:
        create_databases(alice, "archive")
    else:
        (alice.directory / "plots").rename(alice.directory / "archive")
    alice.run("commit", "--allow-mass-deletion")
    alice.run("sync")
    actual_s = measure_sync_cpu_s(bob)
    print(f"{FILE_COUNT} files: {baseline_s:.2f} s of CPU time for the first checkout, {actual_s:.2f} s for the update")
    return actual_s < 4 * baseline_s + 0.5


run_main(main)
