# Bug: checks-1
"""WD-12: a stale save of an opaque file drops an update that arrived while the editor had the file open for reading,
if any program has read that update.

Release 0.2.0 keeps both versions: this script exits 0 with that binary in GANNET. --control leaves the update unread.
"""

import random

from file_driver import *

root = create_root(has_mounts=True)
mount_tmpfs(root / "alice", "size=600m,relatime")
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
generator = random.Random(1)
first, update, stale_save = (generator.randbytes(10_000) for _ in range(3))

alice.write_file("vault.kdbx", first)
sync_devices(alice, bob)
with open(alice.directory / "vault.kdbx", "rb") as editor_file:
    require_condition(editor_file.read() == first, "the editor did not load the first version")
    bob.write_file("vault.kdbx", update)
    sync_devices(bob, alice)
    if not IS_CONTROL:
        # An indexer or a backup program.
        alice.read_file("vault.kdbx")
    save_by_rename(alice.directory / "vault.kdbx", stale_save)
sync_devices(alice, bob)

contents = bob.read_files().values()
report_result(
    update in contents and stale_save in contents,
    "Bob has his update and Alice's save",
    f"Bob has {bob.list_files()}, and Alice's status is {alice.get_status()}",
)
