# Bug: files-25
# Requires: strace
"""OF-6: after a kill between the renames of a shapefile's parts, a reader sees parts of two versions until the next command.

--control leaves the kill out.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for content in ("first", "second"):
    sync_devices(bob)
    for extension in ("dbf", "shp", "shx"):
        alice.write_file(f"roads.{extension}", content)
    sync_devices(alice)
prefix = ("strace", "-f", "-o", "/dev/null", "-P", bob.directory, "-e", "inject=renameat2:signal=KILL:when=2")
result = bob.run_command("sync", expected=None, prefix=() if IS_CONTROL else prefix)
require_condition(IS_CONTROL or result.returncode != 0, "the sync was not killed")
files = bob.read_files()
report_result("roads.shp" not in files or len(set(files.values())) == 1, "one version, or no set that can be opened", files)
