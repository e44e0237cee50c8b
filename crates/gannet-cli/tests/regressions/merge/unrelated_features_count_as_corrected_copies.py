# Bug: merge4-2
# Requires: ogr2ogr
"""Alice adds a nest and undoes that with `restore --at`. She and Carol then each add another nest, and Bob edits offline.

The two new nests reuse the id of the removed one, so they count as its corrected copies, and the merge is refused.
--control: Alice adds and undoes nothing.
"""

from survey import *


def main():
    devices = alice, bob, carol = start_team(
        ["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2"))
    )
    if not IS_CONTROL:
        operation_id = alice.get_json("ls")["files"][0]["operation_id"]
        append_features(alice, create_nests("mistake"))
        alice.run("commit")
        alice.run("restore", GEOPACKAGE, "--at", operation_id)
    sync_devices(alice, carol)
    append_features(alice, create_nests("alice-1"))
    append_features(carol, create_nests("carol-1"))
    execute_sql(bob, "UPDATE nests SET tag = 'corrected' WHERE fid = 1")
    sync_devices(alice, bob, carol, alice, bob)
    reasons = [conflict["reason"] for device in devices for conflict in list_conflicts(device)]
    print(f"expected: no conflict\ngot: {reasons}")
    return not reasons


run_main(main)
