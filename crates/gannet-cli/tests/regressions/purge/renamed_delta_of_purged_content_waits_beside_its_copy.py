# Bug: theft-1
# Variants: --purged-copy
"""PU-5: a member renames a delta of purged content, delivers the operation without blocks, and is removed. The delta's author has
meanwhile replaced and erased it. The new path stays pending permanently, although the copy at the old path has its digest.

--control: the rename is delivered with its blocks.
--purged-copy: Alice purges the copy too, on her device only, so no device may restore the new path from it.
"""

import time
import urllib.request

from membership import *

METRICS_ADDRESS = "127.0.0.1:9100"


def get_relay_block_bytes():
    with urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics", timeout=60) as response:
        return sum(float(line.split()[-1]) for line in response if line.startswith(b"gannet_block_bytes"))


root = set_up()
relay = Relay(root, "relay", "--metrics", METRICS_ADDRESS)
url, recovery_home, alice, bob, carol, sam = create_repository(root, relay, {"bob": "writer", "carol": "writer", "sam": "writer"})
base = generate_bytes(0).hex("\n", 20).encode() + b"\n"
edited = base + b"an edit by Bob\n"
alice.write("notes.txt", base)
sync_devices(alice, bob)
bob.write("notes.txt", edited)
sync_devices(bob, sam)
require(sam.read("notes.txt") == edited, "Sam did not get the edit")
(sam.directory / "notes.txt").rename(sam.directory / "renamed.txt")
server, peer_url = carol.serve()
sam.run("sync", peer_url, *([] if IS_CONTROL else ["--no-content"]))
server.terminate()
server.wait()
require(carol.get_json("log", "renamed.txt")["operations"], "Carol did not get the rename")

alice.run("purge", "notes.txt", "--recovery-home", recovery_home)
sync_devices(alice, bob, alice, bob)
# The base and the copy take 44 kB each.
deadline = time.monotonic() + 120
while get_relay_block_bytes() > 60_000:
    require(time.monotonic() < deadline, "the relay did not erase the delta and its base")
    time.sleep(0.1)
sync_devices(carol, alice)
if not IS_CONTROL:
    sync_devices(bob, carol, alice)
    require(alice.read("renamed.txt") is None, "renamed.txt was replaced while its author could still deliver it")
is_copy_purged = "--purged-copy" in sys.argv and not IS_CONTROL
if is_copy_purged:
    alice.run("purge", "notes.txt")
alice.run("member", "remove", "sam")
sync_devices(*[alice, bob, carol] * 4)
if is_copy_purged:
    holders = [device.name for device in (alice, bob, carol) if device.read("renamed.txt") is not None]
    report_result("no device has renamed.txt", str(holders), not holders)
require(alice.read("notes.txt") == edited, "the copy at the old path is absent")
require(b"renamed.txt" in alice.run("ls").stdout, "the removal excludes the rename")
results = [
    (device.sync_all().returncode, device.read("renamed.txt") == edited, device.get_json("conflicts")["conflicts"])
    for device in (alice, bob, carol)
]
report_result("each sync exits 0, with renamed.txt and no conflict", str(results), results == [(0, True, [])] * 3)
