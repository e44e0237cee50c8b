# Bug: access-1
"""PU-1, PU-6: `purge --keep-current` commits a superseded version again, so the content to be purged reappears in every directory.

--control: the admin syncs before the removal, so that no edit is excluded.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
base = generate_bytes(0).hex("\n", 20).encode() + b"\n"
alice.write("notes.txt", base)
sync_devices(alice)
alice.write("notes.txt", base + b"CONFIDENTIAL\n")
sync_devices(alice, bob)
bob.write("notes.txt", base + b"CONFIDENTIAL\nbob\n")
sync_devices(bob, carol)
carol.write("notes.txt", base + b"bob\ncarol\n")
sync_devices(carol)
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "remove", "bob")
sync_devices(alice, carol)
require(list(alice.get_tree()) == ["notes.txt"] and b"CONFIDENTIAL" not in alice.read("notes.txt"), "unexpected tree")
alice.run("purge", "notes.txt", "--keep-current", "--recovery-home", recovery_home)
sync_devices(alice, carol, alice)
paths = [f"{device.root.name}:{path}" for device in (alice, carol) for path in device.get_tree() if b"CONFIDENTIAL" in device.read(path)]
report_result("no working file has the purged line", f"files with the purged line: {paths}", not paths)
