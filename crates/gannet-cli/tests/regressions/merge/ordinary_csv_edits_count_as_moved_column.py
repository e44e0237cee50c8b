# Bug: merge2-5
"""Alice records that the eggs of three of five nests hatched, while Bob appends a nest. The file does not merge by itself.

--control: Alice edits one nest.
"""

from survey import *


def encode_table(hatched_count):
    counts = enumerate([2, 1, 2, 3, 1])
    return "nest,site,eggs,chicks\n" + "".join(
        f"N{index},north,0,{count}\n" if index < hatched_count else f"N{index},north,{count},0\n" for index, count in counts
    )


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", encode_table(0).encode()))
    edited, record = encode_table(1 if IS_CONTROL else 3), "N9,south,2,0\n"
    alice.write("nests.csv", edited.encode())
    bob.write("nests.csv", (encode_table(0) + record).encode())
    sync_devices(alice, bob, alice)
    print("expected: no conflict\ngot:", format_output(alice.run("conflicts")))
    return (alice.directory / "nests.csv").read_text() == edited + record


run_main(main)
