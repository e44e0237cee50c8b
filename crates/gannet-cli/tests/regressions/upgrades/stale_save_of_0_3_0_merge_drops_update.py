# Bug: upgrade6-4
# Variants: --converted
# Requires: GANNET_0_3_0
"""OF-8, UP-1: Bob's editor loads a CSV file that release 0.3.0 has merged. Alice's next record arrives, and Bob upgrades.

His stale save then drops her record on every device, with only a notice. Each release alone keeps it.
The merged versions include one that converted the line endings, so the new build merges them into other bytes.
--converted: one of them converted a column's units, so the new build refuses their merge.
--control runs the new build from the start.
"""

import os

from relay_driver import *

BASE, UPDATE = b"tag,site,mass\nB,north,2.5\nA,ledge,1.5\nC,north,3.5\n", b"E,east,5500"


def sync_devices(*devices):
    for device in devices:
        device.run("sync")


root = set_up()
relay = Relay(root)
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"], binary=binary)
alice.write_file("nests.csv", BASE)
sync_devices(alice, bob)
if "--converted" in sys.argv and not IS_CONTROL:
    alice.write_file("nests.csv", BASE.replace(b".5", b"500"))
    bob.write_file("nests.csv", BASE + b"D,south,4.5\n")
else:
    alice.write_file("nests.csv", BASE.replace(b"\n", b"\r\n"))
    bob.write_file("nests.csv", b"tag,site,mass\nA,ledge,1.5\nB,north,2.5\nC,north,3.5\nD,south,4.5\n")
sync_devices(alice, bob, alice)
require(sorted(bob.get_tree()) == ["nests.csv"], "the versions were not merged")
buffer = bob.read_file("nests.csv")
alice.write_file("nests.csv", alice.read_file("nests.csv") + UPDATE + (b"\r\n" if b"\r" in buffer else b"\n"))
sync_devices(alice, bob)

alice.binary = bob.binary = BINARY
sync_devices(bob)
# This read ends the proof by the access time, as that of a backup or an indexer does.
require(UPDATE in bob.read_file("nests.csv"), "the update did not arrive")
bob.write_file("nests.csv", buffer.replace(b"ledge", b"stack"))
result = bob.run("sync")
sync_devices(alice)
contents = [alice.read_file(path) for path in alice.get_tree()]
report_result(
    any(UPDATE in content for content in contents),
    f"{UPDATE!r} stays, in the file or a copy",
    f"alice has {contents}; {describe_result(result)}",
)
