# Bug: merge3-1
# Variants: --third-device
# Requires: ogr2ogr
"""Alice copies an id of the merged GeoPackage into `nest_id` of a CSV file. Bob, who is still offline, adds nests.

The next merge gives that id to another nest, and nobody is asked.
--third-device: Carol adds those nests. --control: nobody adds them.
"""

from survey import *


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1", "alice-2"))
    append_features(bob, create_nests("bob-1"))
    sync_devices(bob, alice)
    ((fid,),) = query_rows(alice, "SELECT fid FROM nests WHERE tag = 'bob-1'")
    alice.write("samples.csv", f"nest_id,sample\n{fid},feather from bob-1\n".encode())
    sync_devices(alice)
    author = carol if "--third-device" in sys.argv else bob
    if not IS_CONTROL:
        append_features(author, create_nests("late-1", "late-2", "late-3", "late-4"))
    sync_devices(author, alice, bob, carol)
    tags = dict(query_rows(alice, "SELECT fid, tag FROM nests"))
    print(f"expected: a question, or nest {fid} is bob-1\ngot: {tags}\n{format_output(alice.run('conflicts'))}")
    return bool(list_conflicts(alice)) or tags.get(fid) == "bob-1"


run_main(main)
