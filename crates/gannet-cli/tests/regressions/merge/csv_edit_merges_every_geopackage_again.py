# Bug: merge2-3
# Requires: ogr2ogr
"""Each sync that changes any CSV file merges every GeoPackage again whose merge changed an id.

It compares the CPU time of a sync of one small CSV edit with that of one small text edit.
--control: both edits are to text files.
"""

import shutil

from survey import *

FILE_COUNT, FEATURE_COUNT = 10, 20_000


def append_to_all(device, features):
    append_features(device, features, path="site-0.gpkg")
    for index in range(1, FILE_COUNT):
        shutil.copy(device.directory / "site-0.gpkg", device.directory / f"site-{index}.gpkg")


def measure_sync(device, path):
    """Returns the least CPU time of three syncs, each after a new record in `path`."""
    durations_s = []
    for count in range(1, 4):
        device.write(path, b"hour,wind\n" + b"".join(b"%d,5\n" % hour for hour in range(count)))
        start_s = sum(os.times()[2:4])
        device.run("sync")
        durations_s.append(sum(os.times()[2:4]) - start_s)
    return min(durations_s)


def main():
    base = create_nests(*(f"base-{index}" for index in range(FEATURE_COUNT)))
    alice, bob = start_team(["alice", "bob"], lambda device: append_to_all(device, base))
    append_to_all(alice, create_nests("alice-1"))
    append_to_all(bob, create_nests("bob-1"))
    sync_devices(bob, alice, alice)
    require(len(list_files(alice)) == FILE_COUNT and not list_conflicts(alice), "the GeoPackages did not merge")
    text_s, table_s = measure_sync(alice, "notes.txt"), measure_sync(alice, "weather.txt" if IS_CONTROL else "weather.csv")
    print(f"expected: similar CPU times\ngot: {text_s:.2f} s for the text file, {table_s:.2f} s for the table")
    return table_s < 5 * text_s + 0.3


run_main(main)
