# Bug: files-23
"""OF-6: `resolve --keep` of an edited copy of a shapefile brings back the spatial index that the edit deleted.

Queries through that index omit features. --control keeps the index in the edit.
"""

from mount_driver import *

EXTENSIONS = ("dbf", "qix", "shp", "shx")


def write_set(device, stem, label):
    for extension in EXTENSIONS:
        device.write_file(f"{stem}.{extension}", f"{extension} of {label}")


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
write_set(alice, "roads", "the base")
sync_devices(alice, bob)
write_set(alice, "roads", "alice")
write_set(bob, "roads", "bob")
sync_devices(alice, bob, alice)
(copy_path,) = [path for path in alice.list_files() if ".conflict-" in path and path.endswith(".shp")]
write_set(alice, copy_path[:-4], "the edit")
if not IS_CONTROL:
    (alice.directory / f"{copy_path[:-4]}.qix").unlink()
alice.run_command("resolve", "roads.shp", "--keep", copy_path)
sync_devices(alice, bob)
expected = {f"roads.{extension}": f"{extension} of the edit".encode() for extension in EXTENSIONS if IS_CONTROL or extension != "qix"}
report_result(bob.read_files() == expected, expected, bob.read_files())
