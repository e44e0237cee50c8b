# Bug: stall14-1
# Variants: --restore
"""Bob commits the current version of a file again, by a rename, while Alice purges the file. That version is a delta, so Bob replaces it.
Its root then has one purged and one replaced reference. The relay erases it after its grace period, and each device that
has not approved the purge reports it as unsent until `release approve`.

With --restore Bob's second commit is a `restore` of that version, under the same name. With --control he commits nothing.
"""

from relay_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob, carol) = create_team(root, relay.url, ["alice", "bob", "carol"])
first = os.urandom(300_000)
second = first[:1000] + b"edited" + first[1006:]
for content in (first, second):
    alice.write_file("a.bin", content)
    for device in (alice, bob, carol):
        device.run("sync")
if "--restore" in sys.argv and not IS_CONTROL:
    (bob.directory / "a.bin").unlink()
    bob.run("commit", "--allow-mass-deletion")
    bob.run("restore", "a.bin")
elif not IS_CONTROL:
    (bob.directory / "a.bin").rename(bob.directory / "b.bin")
bob.run("commit")
alice.run("purge", "a.bin")
for device in (alice, bob, bob, carol, alice):
    device.run("sync", expected=(0, 3))
stored_bytes = relay.get_metric("block_bytes")
relay.stop()
relay.start("--release-grace", "1s")
require(wait_until(lambda: relay.get_metric("block_bytes") < stored_bytes, 60), "the relay has erased no block after 60 s")
problems = []
for device in (bob, carol):
    device.run("sync", expected=(0, 3))
    # Whether the restored file conflicts with the deletion varies between runs.
    problems.append([kind for kind in device.get_verdict()[1] if kind != "conflict"])
report_result(problems == [["pending_purge"]] * 2, "pending_purge and no not_held, on both devices", problems)
