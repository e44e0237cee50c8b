# Bug: files4-2
# Variants: --recorded
"""An admin deletes a file, purges it and puts a clean copy under its name. The commit writes the purged rows again.

With --recorded the path also had a version above 4 KiB, so the history records the purge, and no notice may quote the row.
--control uses another name.
"""

from mount_driver import *

TABLE = "plot,species,count\n" + "".join(f"north-{index},gull,{index * 7}\n" for index in range(5))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
if "--recorded" in sys.argv:
    alice.write_file("counts.csv", os.urandom(20_000))
    sync_devices(alice)
alice.write_file("counts.csv", TABLE)
sync_devices(alice, bob)
bob.write_file("counts.csv", TABLE + "confidential nest site,falcon,1\n")
sync_devices(bob, alice)
require_condition(b"confidential" in alice.read_file("counts.csv"), "alice did not receive the row")
(alice.directory / "counts.csv").unlink()
sync_devices(alice, bob)
alice.run_command("purge", "counts.csv")
alice.write_file("clean.csv" if IS_CONTROL else "counts.csv", TABLE)
sync_devices(alice, bob, expected=None)
paths = [path for path, content in bob.read_files().items() if b"confidential" in content]
if "--recorded" in sys.argv and "confidential" in alice.run_command("status", expected=None).text:
    paths.append("status")
report_result(not paths, "no working file or notice with the purged row", paths)
