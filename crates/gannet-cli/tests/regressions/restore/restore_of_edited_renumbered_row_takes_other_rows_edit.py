# Bug: store4-4
# Variants: --edit-after-restore
# Requires: ogr2ogr
"""After a restore to a version from before a merge, a correction of one feature lands on another with its former id (MG-1).

Alice and Bob each add a feature with fid 3, and the merge renumbers Bob's. He edits his feature, and undoes that by restoring
his own version, while Alice corrects hers. Any question is answered for Alice. With --edit-after-restore he edits it after the restore.
With --control he does not edit it.
"""

from survey import *

IS_EDIT_AFTER_RESTORE = "--edit-after-restore" in sys.argv
BOB_EDIT = "UPDATE nests SET observer = 'bob2' WHERE tag = 'bob'"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("n1", "n2", stage="new", observer="x")))
    append_features(alice, create_nests("alice", "alice2", stage="eggs", observer="alice"))
    append_features(bob, create_nests("bob", stage="chicks", observer="bob"))
    operation_id = bob.get_json("commit")["operation_ids"][0]
    sync_devices(alice, bob, alice)
    if not IS_CONTROL and not IS_EDIT_AFTER_RESTORE:
        execute_sql(bob, BOB_EDIT)
    else:
        bob.run("resolve", GEOPACKAGE)
    sync_devices(bob, alice)
    require(query_rows(bob, "SELECT tag FROM nests WHERE fid = 3") == [("alice",)], "the merge renumbered Alice's feature")
    bob.run("restore", GEOPACKAGE, "--at", operation_id)
    if not IS_CONTROL and IS_EDIT_AFTER_RESTORE:
        execute_sql(bob, BOB_EDIT)
    execute_sql(alice, "UPDATE nests SET stage = 'failed' WHERE tag = 'alice'")
    sync_devices(alice, bob)
    if list_conflicts(bob):
        print(format_output(bob.run("conflicts")))
        print(format_output(bob.run("resolve", GEOPACKAGE, "--merge", "--prefer", "alice", expected=None)))
    rows = query_rows(bob, "SELECT tag, stage FROM nests")
    print(rows)
    return ("bob", "failed") not in rows


run_main(main)
