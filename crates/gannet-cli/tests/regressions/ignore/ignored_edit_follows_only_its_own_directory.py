# Bug: files2-8
# Variants: --twice --nested
"""WD-6: a tracked, ignored file is saved by rename, and its directory is renamed. A private file of that name stays private.

The private file is in a directory that is created just after the removal of another one, whose inode it may reuse.
--twice repeats the save and the rename. --nested renames an ancestor. --control saves in place.
"""

from mount_driver import *

suffix = "/data/sonde.raw" if "--nested" in sys.argv else "/sonde.raw"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site-0" + suffix, "first\n")
alice.write_file("removed/sonde.raw", "kept\n")
sync_devices(alice)
alice.write_file(".gannetignore", "*.raw\n")
sync_devices(alice, bob)
shutil.rmtree(alice.directory / "removed")
alice.write_file("private/sonde.raw", "private\n")
for index in range(2 if "--twice" in sys.argv else 1):
    content = f"edit {index}\n".encode()
    (pathlib.Path.write_bytes if IS_CONTROL else save_by_rename)(alice.directory / f"site-{index}{suffix}", content)
    os.rename(alice.directory / f"site-{index}", alice.directory / f"site-{index + 1}")
    sync_devices(alice, bob)
expected = {".gannetignore": b"*.raw\n", "removed/sonde.raw": b"kept\n", f"site-{index + 1}{suffix}": content}
report_result(bob.read_files() == expected, expected, bob.read_files())
