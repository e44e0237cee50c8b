# Bug: files3-3
# Variants: --deleted-since
"""OF-6, WD-15: a shapefile that was deleted on a device with a restored home is restored as its .shp alone.

--deleted-since restores what was deleted since the last save. --control syncs between the restore of the home and the deletion.
"""

from mount_driver import *

PATHS = ["roads.dbf", "roads.shp", "roads.shx"]
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
shutil.copytree(bob.home, root / "backup")
for version in range(4):
    for path in PATHS:
        alice.write_file(path, f"version {version} of {path}")
    sync_devices(alice)
sync_devices(bob)
last_save_id = alice.get_json("log", "-n", "1")["operations"][0]["id"]
expected = alice.read_files()
require_condition(bob.read_files() == expected, "bob lacks the set")
shutil.rmtree(bob.home)
(root / "backup").rename(bob.home)
if IS_CONTROL:
    sync_devices(bob)
for path in PATHS:
    (bob.directory / path).unlink()
sync_devices(bob, alice)
require_condition(alice.list_files() == [], f"alice still has {alice.list_files()}")
result = alice.run_command("restore", *([".", "--deleted-since", last_save_id] if "--deleted-since" in sys.argv else ["roads.shp"]))
report_result(alice.read_files() == expected, PATHS, f"{alice.list_files()}, {result.text!r}")
