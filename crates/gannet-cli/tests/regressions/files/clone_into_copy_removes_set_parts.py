# Bug: files-11
"""OF-6, WD-3: a clone into a copy in which a feature was added removes the .prj from a colleague's own shapefile.

`resolve`, which keeps the colleague's set, then deletes that part on every device.
--control makes the edit after the clone.
"""

from mount_driver import *

PATHS = [f"roads.{extension}" for extension in ("dbf", "prj", "shp", "shx")]


def add_feature(device):
    for path in ("roads.shp", "roads.shx", "roads.dbf"):
        device.write_file(path, device.read_file(path) + b", new feature")


root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
bob = Device(root, "bob")
for path in PATHS:
    alice.write_file(path, f"content of {path}")
alice.run_command("member", "add", bob.key)
alice.run_command("sync")
shutil.copytree(alice.directory, bob.directory, ignore=shutil.ignore_patterns(".gannet"))
if not IS_CONTROL:
    add_feature(bob)
bob.run_command("clone", alice.repository_url, bob.directory)
if IS_CONTROL:
    add_feature(bob)
sync_devices(bob, alice)
paths_in_conflict = alice.list_files()
alice.run_command("resolve", "roads.shp", expected=None)
sync_devices(alice, bob)
report_result(
    set(PATHS) <= set(paths_in_conflict) and set(PATHS) <= set(bob.list_files()),
    f"{PATHS} on Alice's device, and on Bob's after resolve",
    f"Alice has {paths_in_conflict}; after resolve Bob has {bob.list_files()}, status {bob.get_status()}",
)
