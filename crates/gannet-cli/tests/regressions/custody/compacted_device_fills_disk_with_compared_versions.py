# Bug: files4-4
# Variants: --small-disk
"""CU-7, WD-17: a compacted device that only reads one 20 MiB file fills a 150 MiB disk with its earlier versions.

`compact` frees nothing, and the updates stop. --control does not read the file between the updates.
With --small-disk, of 75 MiB, storing the replaced version leaves no room for the first update.
"""

from mount_driver import *

FILE_BYTES = 20 << 20
root = create_root(has_mounts=True)
mount_tmpfs(root / "bob", 75 if "--small-disk" in sys.argv else 150)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for _ in range(8):
    content = os.urandom(FILE_BYTES)
    alice.write_file("chart.bin", content)
    sync_devices(alice)
    for _ in range(2):
        result = bob.run_command("sync", expected=None)
        compaction = bob.run_command("compact")
    if not IS_CONTROL:
        bob.read_file("chart.bin")
is_current = bob.read_file("chart.bin") == content
report_result(
    is_current and result.returncode == 0,
    "the last version after `compact` and `sync`",
    f"is_current={is_current}, compact: {compaction.text}, sync: {result.text[-300:]}",
)
