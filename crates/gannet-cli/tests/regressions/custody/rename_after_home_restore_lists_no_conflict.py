# Bug: files2-5
"""WD-13: after a home restore, a rename or deletion against a colleague's concurrent edit is listed on no device.

The sync defers the deletion until after its checkout, which writes the colleague's version under the old name.
--control does not restore the home.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
backup_path = root / "backup"
shutil.copytree(alice.home, backup_path)
alice.write_file("draft.csv", "id,value\n1,a\n")
sync_devices(alice, bob)
bob.write_file("draft.csv", "id,value\n1,a\n2,b\n")
sync_devices(bob)
if not IS_CONTROL:
    shutil.rmtree(alice.home)
    shutil.copytree(backup_path, alice.home)
os.rename(alice.directory / "draft.csv", alice.directory / "final.csv")
sync_devices(alice, bob, alice, bob)
report_result(
    all(device.list_conflicts() for device in (alice, bob)),
    "both devices list the edit of draft.csv against its rename",
    f"files {bob.list_files()}, statuses {alice.get_status()} and {bob.get_status()}",
)
