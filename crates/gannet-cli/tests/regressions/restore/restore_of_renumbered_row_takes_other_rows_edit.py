# Bug: views-1
# Requires: ogr2ogr
"""After a restore to a version from before a merge, a correction of one feature lands on another with its former id (MG-1).

Alice and Bob each add a feature with fid 3, and the merge renumbers Bob's. He restores his own version, while Alice corrects
hers. Any question is answered for Alice. With --control Bob does not restore.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("n1", "n2", stage="new")))
    append_features(alice, create_nests("alice", "alice2", stage="eggs"))
    append_features(bob, create_nests("bob", stage="chicks"))
    operation_id = bob.get_json("commit")["operation_ids"][0]
    sync_devices(alice, bob, alice)
    bob.run("resolve", GEOPACKAGE)
    sync_devices(bob, alice)
    require(query_rows(bob, "SELECT tag FROM nests WHERE fid = 3") == [("alice",)], "the merge renumbered Alice's feature")
    if not IS_CONTROL:
        bob.run("restore", GEOPACKAGE, "--at", operation_id)
    execute_sql(alice, "UPDATE nests SET stage = 'failed' WHERE tag = 'alice'")
    sync_devices(alice, bob)
    if list_conflicts(bob):
        print(format_output(bob.run("conflicts")))
        print(format_output(bob.run("resolve", GEOPACKAGE, "--merge", "--prefer", "alice", expected=None)))
    rows = query_rows(bob, "SELECT tag, stage FROM nests")
    print(rows)
    return ("bob", "failed") not in rows


run_main(main)
