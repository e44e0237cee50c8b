# Bug: merge-2
# Requires: ogr2ogr
"""`restore --at OPERATION` gives one surveyor's version, although the file had everyone's rows at that operation.

`cat --at` and `diff --at` give the same wrong answer.
--control: the surveyors take turns, so the file is no merged view.
"""

from survey import *


def read_tags(device):
    return sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests"))


def main():
    devices = alice, _bob, _carol = start_team(
        ["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2"))
    )
    for device in devices:
        if IS_CONTROL:
            device.run("sync")
        append_features(device, create_nests(f"{device.root.name}-1", f"{device.root.name}-2"))
        device.run("sync")
    sync_devices(*devices)
    expected = read_tags(alice)
    require(len(expected) == 8, f"not merged: {expected}")
    alice.write("notes.txt", b"All nests are in.\n")
    operation = alice.get_json("commit")["operation_ids"][0]
    print("diff --at the latest operation, with no edit since:", format_output(alice.run("diff", "--at", operation)))
    execute_sql(alice, "UPDATE nests SET tag = 'mistake'")
    alice.run("sync")
    result = alice.run("restore", GEOPACKAGE, "--at", operation, expected=None)
    print("restore --at:", format_output(result))
    if result.returncode != 0:
        return True
    sync_devices(*devices, *devices)
    print("expected:", expected)
    for device in devices:
        print(f"got on {device.root.name}:", read_tags(device), list_files(device), "conflicts:", list_conflicts(device))
    return all(read_tags(device) == expected for device in devices)


run_main(main)
