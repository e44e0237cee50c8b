# Bug: merge3-5
# Requires: ogr2ogr
"""Alice edits a 5 kB CSV file, receives Bob's nests, and then adds an id of the merged GeoPackage to that CSV file.

Bob never fetches the superseded CSV version, so only his device refuses the merge. There the id names another nest.
--control: Bob syncs once between Alice's two edits of the CSV file.
"""

import random

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1", "alice-2", "alice-3"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    rng = random.Random(1)
    records = "nest_id,sample\n" + "".join(f"1,{rng.randbytes(12).hex()}\n" for _ in range(200))
    alice.write("samples.csv", records.encode())
    sync_devices(bob, alice)
    if IS_CONTROL:
        sync_devices(bob)
    ((fid,),) = query_rows(alice, "SELECT fid FROM nests WHERE tag = 'alice-1'")
    alice.write("samples.csv", f"{records}{fid},feather from alice-1\n".encode())
    sync_devices(alice, bob, alice, bob)
    require(not list_conflicts(alice), "expected the merged file on Alice's device")
    expected, actual = (dict(query_rows(device, "SELECT fid, tag FROM nests")) for device in (alice, bob))
    print(f"expected on bob: {expected}\ngot: {actual}\n{format_output(bob.run('conflicts'))}")
    return actual == expected


run_main(main)
