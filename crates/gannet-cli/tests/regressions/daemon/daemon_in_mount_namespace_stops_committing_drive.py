# Bug: files2-1
"""DA-2, DA-3: a daemon in its own mount namespace treats a drive below the root as exchanged after any command's commit.

`ProtectSystem=full` in gannet@.service creates such a namespace, in which the same mount has another unique id.
After one `gannet sync` in a shell and one deletion on the drive, the daemon commits nothing on that drive.
--control runs the daemon in the shell's mount namespace. Requires Linux 6.8 or later.
"""

from mount_driver import *

root = create_root(has_mounts=True)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
mount_tmpfs(alice.directory / "drive", 10)
for index in range(3):
    alice.write_file(f"drive/{index}.txt", f"readings {index}\n")
sync_devices(alice, bob)
prefix = [] if IS_CONTROL else ["unshare", "--mount", "--propagation", "slave"]
with open(alice.log_path, "ab") as log:
    spawn_process([*prefix, BINARY, "daemon", "--events", "--no-discovery"], stdout=log, stderr=log, **alice.get_options())
require_condition(wait_until(lambda: alice.count_events("complete"), 20), "the daemon printed no `complete` within 20 s")
sync_devices(alice)
(alice.directory / "drive/0.txt").unlink()
time.sleep(3)
alice.write_file("drive/new.txt", "new readings\n")
alice.write_file("notes.txt", "a save outside the drive\n")


def has_bob_received(path):
    sync_devices(bob)
    return path in bob.list_files()


require_condition(wait_until(lambda: has_bob_received("notes.txt"), 20), "the daemon did not send notes.txt within 20 s")
report_result(
    wait_until(lambda: has_bob_received("drive/new.txt"), 15),
    "the daemon sends drive/new.txt",
    f"Bob has {bob.list_files()}; Alice's status is {alice.get_status()}",
)
