# Bug: merge4-7
# Variants: --returning-device --file-name
# Requires: ogr2ogr
"""A CSV file has an id that the merge of a GeoPackage changes, so Alice and Bob get the question.

Carol receives that file in the same sync as the common version. Her device merges with no question, and the id names another nest.
By default she clones then. --returning-device: she cloned before the GeoPackage existed.
--file-name: the id is in the name of a file.
--control: she has received the common version in an earlier sync.
"""

from survey import *

IS_CLONED_EARLY = IS_CONTROL or "--returning-device" in sys.argv


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("notes.txt", b"notes\n"))
    carol = Device(alice.root.parent, "carol")
    alice.run("member", "add", carol.key, "--name", "carol")
    alice.run("sync")
    if IS_CLONED_EARLY:
        carol.run("clone", alice.url, carol.directory)
    append_features(alice, create_nests("base-1", "base-2"))
    sync_devices(alice, bob, *[carol] * IS_CONTROL)
    append_features(alice, create_nests("alice-1"))
    alice.write("nest_3.txt" if "--file-name" in sys.argv else "samples.csv", b"nest_id\n3\n")
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(alice, bob, alice)
    require(list_conflicts(alice) and list_conflicts(bob), "alice and bob were not asked")
    if not IS_CLONED_EARLY:
        carol.run("clone", alice.url, carol.directory)
    sync_devices(carol, carol)
    conflict_count = len(list_conflicts(carol))
    print(f"expected: 1 conflict\ngot: {conflict_count}, with the nests {query_rows(carol, 'SELECT fid, tag FROM nests')}")
    return conflict_count == 1


run_main(main)
