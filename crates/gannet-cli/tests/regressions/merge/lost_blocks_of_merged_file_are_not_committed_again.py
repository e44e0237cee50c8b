# Bug: merge-27
# Requires: ogr2ogr
"""Disk damage destroys the blocks of Alice's unpushed version, while her working file is a merge that has its rows.

She never commits the file again, so Bob's syncs exit 3 and he never gets her rows.
--control: she does not apply Bob's bundle, so her file is no merged view, and her rows reach him.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(bob, create_nests("bob-1"))
    bob.run("bundle", "create", bob.root / "bundle")
    append_features(alice, create_nests("alice-1"))
    alice.run("commit")
    if not IS_CONTROL:
        alice.run("bundle", "apply", bob.root / "bundle")
    packs = list(alice.home.rglob("*.pack"))
    require(packs, "the home has no pack file")
    for pack in packs:
        pack.write_bytes(bytes(pack.stat().st_size))
    bob.run("sync")
    print("verify --repair: exit", alice.run("verify", "--repair", expected=None).returncode)
    statuses = [device.run("sync", expected=None).returncode for device in [alice, bob] * 3]
    tags = sorted({tag for path in list_files(bob) for (tag,) in query_rows(bob, "SELECT tag FROM nests", path)})
    print("expected on bob: alice-1")
    print("got on bob:", tags, "exit statuses of the syncs:", statuses)
    return "alice-1" in tags


run_main(main)
