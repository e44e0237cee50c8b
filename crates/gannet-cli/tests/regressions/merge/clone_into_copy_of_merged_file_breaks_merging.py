# Bug: merge-11
# Variants: --earlier-view
# Requires: ogr2ogr
"""A new member clones into a byte-identical copy of a directory whose GeoPackage is a merged view.

The clone commits it as an unrelated file. Every device then has a conflict that `resolve --merge` refuses,
and the others' later edits no longer merge.
--control: the surveyors take turns, so the copied file is no merged view.
--earlier-view: Alice edits the file between the copy and the clone.
"""

import shutil

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    for device in (alice, bob):
        if IS_CONTROL:
            device.run("sync")
        append_features(device, create_nests(f"{device.root.name}-1"))
        device.run("sync")
    carol = Device(alice.root.parent, "carol")
    alice.run("member", "add", carol.key, "--name", "carol")
    alice.run("sync")
    shutil.copytree(alice.directory, carol.directory, ignore=shutil.ignore_patterns(".gannet"))
    later_tags = ["alice-3"] if "--earlier-view" in sys.argv else []
    if later_tags:
        append_features(alice, create_nests(*later_tags))
        alice.run("sync")
    print("clone:", format_output(carol.run("clone", alice.url, carol.directory)).splitlines()[0])
    for device in (alice, bob):
        append_features(device, create_nests(f"{device.root.name}-2"))
    sync_devices(*[carol, alice, bob] * 2)
    expected, is_correct = ["alice-1", "alice-2", *later_tags, "base-1", "base-2", "bob-1", "bob-2"], True
    print("expected:", expected, "and no conflict")
    for device in (alice, bob, carol):
        tags = sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests"))
        print(f"got on {device.root.name}:", tags, [conflict["reason"] for conflict in list_conflicts(device)])
        is_correct &= tags == expected and not list_conflicts(device)
    if not is_correct:
        print("resolve --merge:", format_output(alice.run("resolve", GEOPACKAGE, "--merge", expected=None)))
    return is_correct


run_main(main)
