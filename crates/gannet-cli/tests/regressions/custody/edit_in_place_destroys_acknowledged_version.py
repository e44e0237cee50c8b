# Bug: media14-4
# Variants: --tmpfs --after-eviction --truncate
# Requires: mkfs.btrfs
"""Bob edits a received photograph in place and restores its modification time. He still tells Alice that he holds the earlier version,
so her `evict --trust-device` drops the last copy outside the relay, which is gone.

Bob is on Btrfs, or with --tmpfs on a file system without clones. With --after-eviction he edits it once she has relied on his copy.
With --truncate he truncates it instead. With --control he leaves it as it is.
"""

from file_driver import *


def edit_photograph():
    path = bob.directory / "a.jpg"
    before = path.stat()
    if IS_CONTROL:
        return
    with open(path, "r+b") as file:
        file.seek(1_500_000)
        file.truncate() if "--truncate" in sys.argv else file.write(b"edited")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


root = create_root(has_mounts=True)
mount_tmpfs(root / "bob", "size=256m") if "--tmpfs" in sys.argv else mount_btrfs(root / "bob")
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
content = os.urandom(3_000_000)
alice.write_file("a.jpg", content)
sync_devices(alice, bob)
kill_process(relay.process)
if "--after-eviction" not in sys.argv:
    edit_photograph()
server = spawn_process([BINARY, "--home", bob.home, "serve", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True)
alice.run_command("sync", server.stdout.readline().strip(), expected=(0, 3))
alice.run_command("evict", "a.jpg", "--trust-device")
require_condition(alice.read_file("a.jpg") is None, "Alice's evict has kept a.jpg")
kill_process(server)
if "--after-eviction" in sys.argv:
    edit_photograph()
result = bob.run_command("cat", "a.jpg", expected=None)
report_result(result.stdout == content, "Bob holds the version that he acknowledged", f"{len(result.stdout)} bytes; {result.stderr!r}")
