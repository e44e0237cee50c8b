# Bug: merge-5
# Requires: ogr2ogr
"""Alice has copied an id from a merged GeoPackage that she still holds, when Bob deletes a confidential nest and purges its versions.

The update changes her id, and her device must not commit the purged content again.
--control: Bob does not purge, and her device asks.
"""

from survey import *


def main():
    bob, alice, carol = start_team(["bob", "alice", "carol"], lambda device: append_features(device, create_nests("base-1", "secret")))
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    append_features(carol, create_nests(*(f"carol-{index}" for index in range(9))))
    sync_devices(bob, alice, carol, bob)
    execute_sql(bob, "DELETE FROM nests WHERE tag = 'secret'")
    sync_devices(bob)
    if not IS_CONTROL:
        bob.run("purge", GEOPACKAGE, "--keep-current")
        sync_devices(bob)
    alice.write("samples.csv", b"nest_id\n5\n")
    sync_devices(alice, bob, alice)
    messages = [operation["message"] for operation in alice.get_json("log", GEOPACKAGE)["operations"]]
    print(f"expected: {'a' if IS_CONTROL else 'no'} commit of the held file\ngot: {messages}")
    return any(message.startswith("Keep the ids") for message in messages) == IS_CONTROL


run_main(main)
