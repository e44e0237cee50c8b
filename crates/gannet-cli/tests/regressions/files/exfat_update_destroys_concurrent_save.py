# Bug: known-B3
# Requires: mkfs.exfat mount.exfat-fuse strace
"""WD-8: on exfat-fuse, a save between Gannet's last check and its rename is destroyed, and is in no history.

Requires exfat-fuse and strace. strace only delays the rename, as a preemption would. Case 1: Gannet creates the path.
Case 2: Gannet replaces the file. Both saves are by rename. The manual states both cases. --control uses tmpfs.
"""

import re

from file_driver import *

DELAY_US = 1_500_000
root = create_root(has_mounts=True)
(alice,) = create_team(root, Relay(root), ["alice"])
bob = Device(root, "bob")
mount_tmpfs(root / "card", "size=600m") if IS_CONTROL else mount_exfat(root / "card")
bob.directory = root / "card/work"
alice.run_command("member", "add", bob.key)
alice.write_file("replaced.txt", "first version\n")
sync_devices(alice)
bob.run_command("clone", alice.repository_url, bob.directory)

lost_paths = []
for path in ("created.txt", "replaced.txt"):
    alice.write_file(path, "Alice's version\n")
    sync_devices(alice)
    trace_path, save = root / f"{path}.trace", f"Bob's save of {path}\n".encode()
    trace_path.touch()
    sync = spawn_process(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            trace_path,
            "-e",
            "signal=none",
            "-e",
            "trace=renameat,renameat2",
            "-e",
            f"inject=renameat,renameat2:delay_enter={DELAY_US}",
            BINARY,
            "sync",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        **bob.get_options(),
    )
    # The call that has been entered and installs the file. exfat-fuse rejects every flag of renameat2.
    pattern = re.compile(rf'"{path}"' + (r", RENAME_\w+" if IS_CONTROL else "(, 0)?") + r"\Z")
    if wait_until(lambda: sync.poll() is not None or pattern.search(trace_path.read_text()), 40):
        save_by_rename(bob.directory / path, save)
    sync.wait(COMMAND_TIMEOUT_S)
    sync_devices(bob, alice, expected=(0, 3))
    if save not in bob.read_files().values():
        lost_paths.append(path)
operation_count = sum(operation["author"] == bob.key and bool(operation["changes"]) for operation in bob.get_json("log")["operations"])
report_result(
    not lost_paths,
    "both of Bob's saves stay, in the files or in copies",
    f"lost: {lost_paths}; Bob has {bob.list_files()}, {operation_count} commits, status {bob.get_status()}",
)
