# Bug: checks-2
"""`purge --keep-current` of a binary file makes a conflict with a concurrent edit, although only one user has edited it.

With --control Alice does not purge.
"""

import random

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
generator = random.Random(1)
content = generator.randbytes(60_000)
for _ in range(2):
    content += generator.randbytes(200)
    bob.write_file("track.bin", content)
    sync_devices(bob, alice)

content += generator.randbytes(200)
bob.write_file("track.bin", content)
if not IS_CONTROL:
    alice.run_command("purge", "track.bin", "--keep-current")
sync_devices(alice, bob, alice, bob)

report_result(
    all(list(device.read_files().values()) == [content] for device in (alice, bob)),
    "both have only Bob's last version",
    f"Alice has {alice.list_files()}, and Bob {bob.list_files()}",
)
