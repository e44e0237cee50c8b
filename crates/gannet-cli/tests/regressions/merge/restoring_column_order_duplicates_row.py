# Bug: merge-23
"""Users take turns: Bob reorders the columns and adds a record, and Alice restores the order. The record is doubled.

--control: she keeps his order.
"""

from survey import *


def write_records(device, tags, is_swapped):
    records = [["tag", "species"]] + [[tag, "gannet"] for tag in tags]
    device.write("counts.csv", "".join(",".join(record[::-1] if is_swapped else record) + "\n" for record in records).encode())


def main():
    tags = ["base-1", "base-2", "base-3"]
    alice, bob = start_team(["alice", "bob"], lambda device: write_records(device, tags, False))
    write_records(bob, [*tags, "bob-1"], True)
    sync_devices(bob, alice)
    require("bob-1" in (alice.directory / "counts.csv").read_text(), "Alice lacks the record")
    write_records(alice, [*tags, "bob-1", "alice-1"], IS_CONTROL)
    sync_devices(alice, bob)
    content = (bob.directory / "counts.csv").read_text()
    print("expected: bob-1 once")
    print("got on bob:", content.split(), "conflicts:", len(list_conflicts(bob)))
    return content.count("bob-1") == 1 and not list_conflicts(bob)


run_main(main)
