# Bug: merge-19
# Requires: ogr2ogr
"""Bob is removed and added again. His rows after the cutoff are in a merged file, and his first sync removes them.

--control: Alice makes no concurrent edit, so his file is no merged view, and his first sync shares the rows.
"""

from survey import *


def read_tags(device):
    return sorted({tag for path in list_files(device) for (tag,) in query_rows(device, "SELECT tag FROM nests", path)})


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    if not IS_CONTROL:
        append_features(alice, create_nests("alice-1"))
        alice.run("sync")
    alice.run("member", "remove", bob.key)
    append_features(bob, create_nests("bob-1"))
    sync_devices(bob, alice)
    bob.run("sync", expected=(1,))
    alice.run("member", "add", bob.key, "--name", "bob")
    alice.run("sync")
    print("bob's first sync:", format_output(bob.run("sync")))
    sync_devices(bob, alice, bob, alice)
    print("expected: bob-1 on both devices")
    for device in (alice, bob):
        print(f"got on {device.root.name}:", read_tags(device), list_files(device))
    return all("bob-1" in read_tags(device) for device in (alice, bob))


run_main(main)
