# Bug: merging-6
# Variants: --two-merges
"""Alice corrects a record in two commits, and adds one that resembles its first form. Bob edits the merge of both commits with his.

Carol had edited the first of those commits, and no command merges her version.
--two-merges: she also corrects that record in the merge of all three versions, so that two recorded lineages contradict each other.
--control: Carol edits the common version.
"""

from survey import *

PATH = "counts.csv"
BASE = "day,site,eggs,chicks\n01-02,north,3,0\n02-01,east,8,8\n02-01,west,9,9\n"


def append_record(device, record):
    device.write(PATH, (device.directory / PATH).read_bytes() + record)


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, BASE.encode()))
    alice.write(PATH, BASE.replace("north,3,0", "north,1,2").encode())
    sync_devices(alice, *([] if IS_CONTROL else [carol]))
    append_record(carol, b"04-01,cliff,4,4\n")
    alice.write(PATH, BASE.replace("north,3,0", "south,1,2\n01-02,north,3,1").encode())
    append_record(bob, b"05-01,isle,5,5\n")
    sync_devices(alice, bob)
    require(not list_conflicts(bob), "the first merge was refused")
    append_record(bob, b"06-01,skerry,6,6\n")
    expected = (alice.directory / PATH).read_text() + "04-01,cliff,4,4\n05-01,isle,5,5\n06-01,skerry,6,6\n"
    if "--two-merges" in sys.argv:
        sync_devices(carol)
        expected = expected.replace("south,1,2", "south,1,7")
        carol.write(PATH, (carol.directory / PATH).read_bytes().replace(b"south,1,2", b"south,1,7"))
    sync_devices(bob, carol)
    if list_conflicts(carol):
        print(format_output(carol.run("resolve", PATH, "--merge", expected=(0, 1))))
    records = sorted((carol.directory / PATH).read_text().split()[1:])
    expected = sorted(expected.split()[1:])
    print(f"expected: {expected}\ngot: {records}")
    return records == expected


run_main(main)
