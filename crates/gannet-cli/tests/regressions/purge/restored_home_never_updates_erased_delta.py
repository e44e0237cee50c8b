# Bug: access3-12
# Variants: --keep-current --retention
"""PU-1, WD-11, BR-1: after a home restore, a working file whose version is an erased delta is never deleted or updated.

Bob has Alice's second version, which his home's backup lacks. Alice purges the file. --keep-current and --retention
erase that version after two rewrites. --control: the home is not restored.
"""

import time

from membership import *

root = set_up()
relay, base = Relay(root), generate_bytes(1, 100_000)
url, recovery_home, alice, bob = create_repository(root, relay, {"bob": "writer"})
alice.write("people.bin", base)
sync_devices(alice, bob)
restore_directory(bob.home, root / "backup")
alice.write("people.bin", base + b"second")
sync_devices(alice, bob)
keeps_current, uses_retention = "--keep-current" in sys.argv, "--retention" in sys.argv
for seed in (2, 3) * (keeps_current or uses_retention):
    alice.write("people.bin", generate_bytes(seed))
    sync_devices(alice)
if uses_retention:
    alice.run("retention", "set", "--versions", 1)
    alice.run("release", "approve", "--all", "--recovery-home", recovery_home)
else:
    alice.run("purge", "people.bin", *["--keep-current"] * keeps_current, "--recovery-home", recovery_home)
sync_devices(alice)
deadline = time.monotonic() + 40
while sum(path.stat().st_blocks * 512 for path in relay.data.rglob("*.pack")) >= len(base):
    require(time.monotonic() < deadline, "the relay did not erase the first version")
    time.sleep(0.2)
if not IS_CONTROL:
    restore_directory(root / "backup", bob.home)
sync_devices(*[bob, alice] * 3)
problems = [(problem["kind"], problem["files"][0]["detail"]) for problem in bob.get_json("status")["problems"] if problem["files"]]
report_result(
    "Bob's directory equals Alice's",
    f"Bob has the erased version: {bob.has_content(base + b'second')}, sync exits {bob.sync_all().returncode}, problems: {problems}",
    bob.get_tree() == alice.get_tree(),
)
