# Bug: merge-15
"""Alice adds a column to a TSV file while Bob appends records. The merge changes the text of Bob's cells.

--control: Alice appends a record instead.
"""

from survey import *

BASE = "id\tsite\tpairs\n1\tnorth\t3\n"
SITES = {"2": '"Old Man" stack', "3": "55°12'30\"N"}


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("sites.tsv", BASE.encode()))
    alice.write("sites.tsv", (BASE + "9\tsouth\t1\n" if IS_CONTROL else "id\tsite\tpairs\tnote\n1\tnorth\t3\twindy\n").encode())
    bob.write("sites.tsv", (BASE + "".join(f"{key}\t{site}\t5\n" for key, site in SITES.items())).encode())
    sync_devices(alice, bob, alice)
    records = [line.split("\t") for line in (bob.directory / "sites.tsv").read_text("utf-8").splitlines()]
    actual = {record[0]: record[1] for record in records if record[0] in SITES}
    print("expected:", *SITES.values(), sep="\n  ")
    print("got on bob:", *actual.values(), sep="\n  ")
    return actual == SITES


run_main(main)
