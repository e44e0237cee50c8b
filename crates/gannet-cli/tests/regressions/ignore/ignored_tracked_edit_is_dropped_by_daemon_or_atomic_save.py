# Bug: files2-8
# Variants: --daemon
"""WD-6, ST-1: an edit of a tracked, ignored file is still never committed if its directory is renamed, and the status is `safe`.

This is files-7 with a save by rename, or with --daemon an in-place save under a daemon. --control does not rename the directory.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/sonde.raw", "first\n")
alice.write_file("site/notes.txt", "notes\n")
sync_devices(alice)
alice.write_file(".gannetignore", "*.raw\n")
sync_devices(alice, bob)
if "--daemon" in sys.argv:
    alice.start_daemon()
    require_condition(wait_until(lambda: alice.count_events("complete"), 20), "the daemon printed no `complete` within 20 s")
    alice.write_file("site/sonde.raw", "edited\n")
else:
    save_by_rename(alice.directory / "site/sonde.raw", b"edited\n")
if not IS_CONTROL:
    os.rename(alice.directory / "site", alice.directory / "site-4")
if "--daemon" in sys.argv:
    time.sleep(8)
sync_devices(alice, alice, bob)
report_result(
    b"edited\n" in bob.read_files().values() or alice.get_status()[0] != "safe",
    "Bob has the edit, or Alice's verdict is not `safe`",
    f"Bob has {bob.read_files()}; Alice's status is {alice.get_status()}",
)
