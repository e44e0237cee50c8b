# Bug: merging-2
# Requires: ogr2ogr
"""Carol does not select the CSV file that has Alice's ids. Her device merges the GeoPackage, while the others ask.

--control: she selects all files.
"""

import random

from survey import *


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    if not IS_CONTROL:
        carol.run("unpin", "lab/")
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    (alice.directory / "lab").mkdir()
    alice.write("lab/samples.csv", f"nest_id,sequence\n3,{random.Random(0).randbytes(8000).hex()}\n".encode())
    sync_devices(alice, bob, alice, carol, carol)
    require((carol.directory / "lab/samples.csv").exists() == IS_CONTROL, "the selection has no effect")
    conflicts = [[conflict["rows"] for conflict in list_conflicts(device)] for device in (alice, bob, carol)]
    print("expected: one question on every device\ngot:", *conflicts, sep="\n")
    return bool(conflicts[0]) and conflicts == [conflicts[0]] * 3


run_main(main)
