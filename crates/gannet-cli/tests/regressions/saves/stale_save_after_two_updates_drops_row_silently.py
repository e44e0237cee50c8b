# Bug: restore2-2
"""OF-8: a stale save from between two updates drops the second update's row, with no notice.

Alice's editor loads the file after Bob's first row. His second row arrives, and she saves a row that differs from it in one cell.
--control: the first row is in the initial version, so there is one update and the save gets a notice.
"""

from survey import *

BASE = b"date,site,species\n2027-06-01,north,gannet\n2027-06-02,south,shag\n"
FIRST_ROW, SECOND_ROW, ALICE_ROW = b"2027-06-03,east,skua\n", b"2027-06-04,north,puffin\n", b"2027-06-04,north,tern\n"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("birds.csv", BASE + (FIRST_ROW if IS_CONTROL else b"")))
    path = alice.directory / "birds.csv"
    if not IS_CONTROL:
        bob.write("birds.csv", BASE + FIRST_ROW)
        sync_devices(bob, alice)
    editor_buffer = path.read_bytes()
    bob.write("birds.csv", BASE + FIRST_ROW + SECOND_ROW)
    sync_devices(bob, alice)
    # Any read, such as an indexer's, ends the proof by access time.
    require(SECOND_ROW in path.read_bytes(), "the second update did not arrive")
    path.write_bytes(editor_buffer + ALICE_ROW)
    sync_devices(alice, bob, alice)
    has_row = any(SECOND_ROW in (bob.directory / name).read_bytes() for name in list_files(bob))
    notices = alice.get_json("status")["notices"]
    print(f"expected Bob's row or a notice; got has_row={has_row}, notices={notices}")
    return has_row or "birds.csv" in str(notices)


run_main(main)
