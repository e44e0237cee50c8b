# Bug: files2-2
"""WD-6: a new, ignored file is committed and sent if it reuses the name and inode of a removed, tracked, ignored file.

The check of the creation time is skipped for a record with untrusted metadata: that of a file that was committed while open,
and every record at the first command after an upgrade. --control closes the first file before its commit.
Requires a file system that reuses inodes, such as ext4, so the script mounts one.
"""

from mount_driver import *

root = create_root(has_mounts=True)
image_path, mount_point = root / "disk.img", root / "disk"
mount_point.mkdir()
subprocess.run(["mkfs.ext4", "-q", image_path, "64m"], check=True, capture_output=True)
subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
mount_points.append(mount_point)
alice, bob = Device(root, "alice"), Device(root, "bob")
alice.directory = mount_point / "work"
url = alice.get_json("init", alice.directory, "--relay", Relay(root).url)["url"]
alice.run_command("member", "add", bob.key)
alice.write_file("example/credentials.env", "PASSWORD=example\n")
alice.write_file("example/readme.txt", "example\n")
alice.write_file("site/readme.txt", "site\n")
old_path, new_path = alice.directory / "example/credentials.env", alice.directory / "site/credentials.env"
with contextlib.nullcontext() if IS_CONTROL else open(old_path, "a"):
    time.sleep(2.5)
    sync_devices(alice)
    alice.write_file(".gannetignore", "*.env\n")
    sync_devices(alice)
bob.run_command("clone", url, bob.directory)
require_condition("example/credentials.env" in bob.list_files(), "example/credentials.env must be tracked")
old_inode = old_path.stat().st_ino
old_path.unlink()
new_path.write_text("PASSWORD=secret\n")
require_condition(new_path.stat().st_ino == old_inode, f"the new file did not reuse inode {old_inode}")
sync_devices(alice, bob)
report_result("site/credentials.env" not in bob.list_files(), "the ignored file stays on Alice's device", f"Bob has {bob.read_files()}")
