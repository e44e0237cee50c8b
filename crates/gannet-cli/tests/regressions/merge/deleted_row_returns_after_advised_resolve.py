# Bug: merge-7
# Requires: ogr2ogr
"""Alice deletes the one row that Bob just added. It returns, and the command in the warning does not remove it.

Deleting it a second time brings it back again.
--control: `.gannetmerge` turns automatic merging off, and the same command removes the row.
"""

import re
import shlex

from survey import *

BASE = b"tag,species\nbase-1,gannet\nbase-2,gannet\n"


def create_files(device):
    append_features(device, create_nests("base-1", "base-2"))
    device.write("counts.csv", BASE)
    if IS_CONTROL:
        device.write(".gannetmerge", b"!*\n")


def list_files_with_row(device):
    return [GEOPACKAGE] * len(query_rows(device, "SELECT 1 FROM nests WHERE tag = 'mistake'")) + ["counts.csv"] * (
        b"mistake" in (device.directory / "counts.csv").read_bytes()
    )


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    append_features(bob, create_nests("mistake"))
    bob.write("counts.csv", BASE + b"mistake,dodo\n")
    sync_devices(bob, alice)
    print("expected: no file has the row after the deletion and the advised commands")
    for attempt in range(3):
        execute_sql(alice, "DELETE FROM nests WHERE tag = 'mistake'")
        alice.write("counts.csv", BASE)
        for command in re.findall(r"run `gannet ([^`]*)`", alice.run("sync").stderr.decode()):
            print(f"  advised `gannet {command}`:", format_output(alice.run(*shlex.split(command), expected=None)))
        sync_devices(alice, bob)
        print(
            f"got after deletion {attempt + 1}: the row is in {list_files_with_row(alice)} on alice, and in {list_files_with_row(bob)} on bob"
        )
        if not list_files_with_row(alice) + list_files_with_row(bob):
            return attempt == 0
    return False


run_main(main)
