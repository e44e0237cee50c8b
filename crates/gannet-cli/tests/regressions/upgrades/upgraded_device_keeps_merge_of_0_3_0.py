# Bug: upgrade6-6
# Variants: --executable
# Requires: GANNET_0_3_0
"""MG-1, MG-4: an upgraded device keeps the merged file that release 0.3.0 computed, while a new clone computes another.

Both have the verdict `safe`. Alice converted the line endings, and only the clone has that conversion.
--executable: she set the executable flag instead.
--control runs the new build from the start.
"""

import os

from relay_driver import *

BASE = b"id,site\n2,south\n1,north\n"


def describe_file(device):
    return device.read_file("sites.csv"), bool((device.directory / "sites.csv").stat().st_mode & 0o100)


root = set_up()
relay = Relay(root)
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"], binary=binary)
alice.write_file("sites.csv", BASE)
alice.run("sync")
bob.run("sync")
if "--executable" in sys.argv:
    alice.write_file("sites.csv", BASE + b"3,ledge\n")
    (alice.directory / "sites.csv").chmod(0o755)
else:
    alice.write_file("sites.csv", BASE.replace(b"\n", b"\r\n"))
bob.write_file("sites.csv", b"id,site\n1,north\n2,south\n5,east\n6,west\n")
for device in (alice, bob, alice):
    device.run("sync")

alice.binary = bob.binary = BINARY
carol = add_member(root, alice, "carol")
alice.run("sync")
carol.run("clone", url, carol.directory)
alice.run("sync")
report_result(
    describe_file(alice) == describe_file(carol),
    f"alice has the clone's file and executable flag, {describe_file(carol)}",
    f"{describe_file(alice)}, with the verdict {alice.get_verdict()}",
)
