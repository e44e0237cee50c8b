# Bug: merge2-2
"""Bob corrects two cells of a record, and appends one that is like its old form. Alice and Carol only append.

Alice edits the merge of her version and Bob's. Carol's offline version can then never be merged.
--control: Bob's new record is unlike the others.
"""

from survey import *

HEADER = "date,site,eggs,chicks\n01-01,west,9,9\n"


def append_records(device, records):
    path = device.directory / "nests.csv"
    path.write_text(path.read_text() + "".join(record + "\n" for record in records))


def main():
    alice, bob, carol = start_team(
        ["alice", "bob", "carol"], lambda device: device.write("nests.csv", (HEADER + "01-02,north,3,0\n").encode())
    )
    bob_records = ["01-02,north,1,2", "01-03,east,7,7" if IS_CONTROL else "01-03,north,3,0"]
    alice_records, carol_records = [f"01-04,alice-{index},5,5" for index in range(5)], ["01-05,carol,6,6"]
    bob.write("nests.csv", HEADER.encode())
    append_records(bob, bob_records)
    append_records(alice, alice_records[:-1])
    append_records(carol, carol_records)
    sync_devices(bob, alice)
    require(not list_conflicts(alice), "the first merge is a conflict")
    append_records(alice, alice_records[-1:])
    sync_devices(alice, carol, alice)
    conflict_count = len(list_conflicts(alice))
    if conflict_count:
        print(format_output(alice.run("resolve", "nests.csv", "--merge", expected=None)))
    actual = (alice.directory / "nests.csv").read_text().splitlines()[2:]
    print("expected: all records and no conflict\ngot:", actual, "conflicts:", conflict_count)
    return conflict_count == 0 and sorted(actual) == sorted(bob_records + alice_records + carol_records)


run_main(main)
