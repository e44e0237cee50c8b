# Bug: upgrade6-3
# Requires: GANNET_0_3_0
"""WD-15, UP-1: after the upgrade, `restore . --at` fails for a time at which 0.3.0 showed a merge that the new build refuses.

The merged file has long been edited, so no conflict is listed. The error advises `--choose`, which `restore` lacks,
and no other file of the directory is restored. A new clone restores the same operation.

--control runs the new build from the start.
"""

import os

from relay_driver import *

BASE = b"tag,site,mass\nA,north,1.5\nB,north,2.5\nC,north,3.5\n"

root = set_up()
relay = Relay(root)
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"], binary=binary)
alice.write_file("nests.csv", BASE)
alice.run("sync")
bob.run("sync")
alice.write_file("nests.csv", BASE.replace(b".5", b"500"))
bob.write_file("nests.csv", BASE + b"D,south,4.5\n")
for device in (alice, bob, alice):
    device.run("sync")
alice.write_file("report.txt", b"first draft\n")
alice.run("sync")
(operation_id,) = [file["operation_id"] for file in alice.get_json("ls")["files"] if file["path"] == "report.txt"]
alice.write_file("nests.csv", alice.read_file("nests.csv").replace(b"4.5", b"4500") + b"E,east,5500\n")
alice.write_file("report.txt", b"second draft\n")
alice.run("sync")

alice.binary = BINARY
alice.run("sync")
result = alice.run("restore", ".", "--at", operation_id, expected=None)
report_result(
    result.returncode == 0 and alice.read_file("report.txt") == b"first draft\n",
    "`restore . --at` exits with status 0, and report.txt has the first draft",
    f"report.txt={alice.read_file('report.txt')!r}, {describe_result(result)}",
)
