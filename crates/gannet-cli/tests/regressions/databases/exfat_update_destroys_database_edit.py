# Bug: known-B12
# Requires: mkfs.exfat mount.exfat-fuse
"""WD-8: on exFAT, an update or a deletion must not discard a database edit that kept its size and mtime.

Alice extends one database, shrinks one and deletes one. Each of Bob's corrections must then reach her.
--control lets the mtime change.
"""

from file_driver import *

DATABASE_PATHS = ["updated.db", "rewritten.db", "deleted.db"]
root = create_root(has_mounts=True)
(alice,) = create_team(root, Relay(root), ["alice"])
bob = Device(root, "bob")
mount_exfat(root / "card")
bob.directory = root / "card/work"
alice.run_command("member", "add", bob.key)
for path in DATABASE_PATHS:
    run_sql(
        alice.directory / path, "create table nests as select 'UNCHECKED' as species", "create table photos as select randomblob(100000)"
    )
sync_devices(alice)
bob.run_command("clone", alice.repository_url, bob.directory)
time.sleep(4)  # Metadata is trusted only once it is older than the file system's timestamp granularity.
sync_devices(bob)

for path in DATABASE_PATHS:
    stat = (bob.directory / path).stat()
    run_sql(bob.directory / path, "update nests set species = 'CORRECTED'")
    if not IS_CONTROL:
        os.utime(bob.directory / path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
run_sql(alice.directory / "updated.db", "insert into photos values ('new')")
run_sql(alice.directory / "rewritten.db", "delete from photos", "vacuum")
(alice.directory / "deleted.db").unlink()
sync_devices(alice, bob, bob, alice, expected=None)

files = alice.read_files()
lost_paths = [
    path for path in DATABASE_PATHS if not any(name.startswith(path[:-3]) and b"CORRECTED" in content for name, content in files.items())
]
report_result(not lost_paths, "every correction reaches Alice", f"she lacks those of {lost_paths}; Bob's status {bob.get_status()}")
