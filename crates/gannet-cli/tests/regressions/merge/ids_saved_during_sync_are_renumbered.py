# Bug: merge-5
# Variants: --photo --geopackage
# Requires: ogr2ogr
"""MG-6: Alice saves a `nest_id` to a CSV file while a sync is transferring a version whose merge changes that id. Nobody is asked.

--photo: the id is in a file name. --geopackage: it is in another GeoPackage.
--control: she saves an id that the merge keeps, and the same sync must update her database.
"""

import signal
import time

from survey import *


def save_id(device, feature_id):
    if "--photo" in sys.argv:
        device.write(f"nest_{feature_id}.jpg", b"photo")
    elif "--geopackage" in sys.argv:
        append_features(device, create_nests("sample", nest_id=feature_id), layer="samples", path="samples.gpkg")
    else:
        device.write("samples.csv", b"nest_id\n%d\n" % feature_id)


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(bob, create_nests("bob-1", "bob-2"))
    bob.run("sync")
    append_features(alice, create_nests("alice-1"))
    old_listing = alice.get_json("ls")["files"][0]["operation_id"]
    alice.relay.process.send_signal(signal.SIGSTOP)
    process = alice.spawn("sync", "--wait", "--timeout", "120")
    while alice.get_json("ls")["files"][0]["operation_id"] == old_listing:
        require(process.poll() is None, "the sync exited before its commit")
        time.sleep(0.05)
    save_id(alice, 1 if IS_CONTROL else 3)
    alice.relay.process.send_signal(signal.SIGCONT)
    process.wait()
    first_tags = query_rows(alice, "SELECT tag FROM nests WHERE fid > 2")
    sync_devices(alice, bob, alice, bob)
    conflict_counts = [len(list_conflicts(device)) for device in devices]
    print(f"new nests after the first sync: {first_tags}; conflict counts: {conflict_counts}")
    if IS_CONTROL:
        return len(first_tags) == 3 and conflict_counts == [0, 0]
    if conflict_counts != [1, 1] or query_rows(alice, "SELECT tag FROM nests WHERE fid = 3") != [("alice-1",)]:
        return False
    (question,) = list_conflicts(alice)[0]["rows"]
    alice.run("resolve", GEOPACKAGE, "--merge", "--choose", f"{question['id']}=2")
    sync_devices(alice, bob, alice)
    return all(len(query_rows(device, "SELECT tag FROM nests")) == 5 and not list_conflicts(device) for device in devices)


run_main(main)
