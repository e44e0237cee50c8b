# Bug: files3-2
# Variants: --dbf
"""OF-6: after `evict '*.shp'`, a shapefile that arrives later is checked out without its .shp.

With --dbf the pattern is `*.dbf`: the .dbf never arrives, although `ls` lists it as complete.
--control adds the second shapefile before the eviction.
"""

from mount_driver import *

EXTENSIONS = ("shp", "shx", "dbf")


def write_set(stem):
    for extension in EXTENSIONS:
        alice.write_file(f"{stem}.{extension}", os.urandom(10_000))
    sync_devices(alice, bob)


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
write_set("roads")
if IS_CONTROL:
    write_set("rivers")
bob.run_command("evict", "*.dbf" if "--dbf" in sys.argv else "*.shp")
require_condition(bob.list_files() == [], f"evict left {bob.list_files()}")
if not IS_CONTROL:
    write_set("rivers")
sync_devices(bob, bob)
parts = [path for path in bob.list_files() if path.startswith("rivers.")]
states = {file["path"]: file["state"] for file in bob.get_json("ls")["files"] if file["path"].startswith("rivers.")}
report_result(len(parts) in (0, len(EXTENSIONS)), "all parts or none", f"{parts}, states {states}, status {bob.get_status()}")
