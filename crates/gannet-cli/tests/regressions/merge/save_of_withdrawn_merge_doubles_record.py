# Bug: merge3-12
# Requires: GANNET_0_3_0
"""Release 0.3.0 merges Bob's record in kilograms into Alice's file in grams, and her editor loads that merged file.

After the upgrade the merge is a conflict again, and some program reads the file.
She corrects Bob's record in her buffer and saves, and `resolve --merge` has both forms.
--control: she saves before the upgrade.
"""

import pathlib

import driver
from survey import *

BASE = b"tag,site,mass\nA,north,1.5\nB,north,2.5\nC,north,3.5\n"


def main():
    new_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", BASE))
    alice.write("nests.csv", BASE.replace(b".5", b"500"))
    bob.write("nests.csv", BASE + b"D,south,4.5\n")
    sync_devices(alice, bob, alice)
    buffer = (alice.directory / "nests.csv").read_bytes()
    require(b"1500" in buffer and b"4.5" in buffer, f"expected the merged file, got {buffer!r}")
    driver.BINARY = new_binary
    if not IS_CONTROL:
        sync_devices(alice)
        (alice.directory / "nests.csv").read_bytes()
    alice.write("nests.csv", buffer.replace(b"4.5", b"4500"))
    sync_devices(alice, bob)
    for conflict in list_conflicts(alice):
        choices = [argument for row in conflict["rows"] for argument in ("--choose", f"{row['id']}=1")]
        print(format_output(alice.run("resolve", "nests.csv", "--merge", *choices, expected=(0, 1))))
    records = [line for line in (alice.directory / "nests.csv").read_text().split() if line.startswith("D,")]
    print("expected: ['D,south,4500']\ngot:", records)
    return records == ["D,south,4500"]


run_main(main)
