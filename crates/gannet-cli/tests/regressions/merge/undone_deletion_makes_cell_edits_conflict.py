# Bug: merge4-9
# Variants: --message
# Requires: ogr2ogr
"""Alice edits a GeoPackage, deletes it, restores it, and changes one cell. Bob changes another cell of that row offline.

The restore changed no id, but her row counts as replaced, so the merge is refused.
--message: she commits an edit with a message that starts with "Restore " instead.
--control: she does not delete and restore the file.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2", eggs=0, note="dry")))
    append_features(alice, create_nests("alice-1"))
    alice.run("commit")
    if "--message" in sys.argv and not IS_CONTROL:
        append_features(alice, create_nests("alice-2"))
        alice.run("commit", "-m", "Restore the lost nest")
    elif not IS_CONTROL:
        (alice.directory / GEOPACKAGE).unlink()
        alice.run("commit")
        alice.run("restore", GEOPACKAGE)
    execute_sql(alice, "UPDATE nests SET eggs = 2 WHERE fid = 1")
    execute_sql(bob, "UPDATE nests SET note = 'wet' WHERE fid = 1")
    sync_devices(alice, bob, alice)
    result = [conflict["reason"] for conflict in list_conflicts(alice)], query_rows(alice, "SELECT eggs, note FROM nests WHERE fid = 1")
    print(f"expected: no conflict, and (2, 'wet')\ngot: {result}")
    return result == ([], [(2, "wet")])


run_main(main)
