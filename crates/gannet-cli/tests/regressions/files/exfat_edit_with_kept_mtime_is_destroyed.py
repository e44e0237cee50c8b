# Bug: known-B12
# Requires: mkfs.exfat mount.exfat-fuse
"""WD-8, ST-1: on exFAT, an edit that keeps size and mtime is not committed, and a write of all database pages destroys it.

Requires exfat-fuse. Bob corrects a value in place and restores the mtime, as `touch -r` or a tool's "preserve dates" option
does. Alice then extends one database, shrinks one and deletes one. The manual states this case.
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
alice.write_file("notes.txt", "species: UNCHECKED\n")
for path in DATABASE_PATHS:
    run_sql(
        alice.directory / path,
        "create table nests(species)",
        "insert into nests values ('UNCHECKED')",
        "create table photos(data)",
        "insert into photos values (randomblob(100000))",
    )
sync_devices(alice)
bob.run_command("clone", alice.repository_url, bob.directory)
time.sleep(4)  # Metadata is trusted only once it is older than the file system's timestamp granularity.
sync_devices(bob)

for path in ["notes.txt", *DATABASE_PATHS]:
    target = bob.directory / path
    stat = target.stat()
    if path in DATABASE_PATHS:
        run_sql(target, "update nests set species = 'CORRECTED'")
    else:
        with open(target, "r+b") as file:
            file.write(b"species: CORRECTED\n")
    if not IS_CONTROL:
        os.utime(target, ns=(stat.st_atime_ns, stat.st_mtime_ns))
sync_devices(bob)
status = bob.get_status()
run_sql(alice.directory / "updated.db", "insert into photos values ('new')")
run_sql(alice.directory / "rewritten.db", "delete from photos", "vacuum")
(alice.directory / "deleted.db").unlink()
sync_devices(alice, bob, bob, alice, expected=None)

files = bob.read_files()
lost_paths = [
    path for path in DATABASE_PATHS if not any(name.startswith(path[:-3]) and b"CORRECTED" in content for name, content in files.items())
]
is_text_shared = b"CORRECTED" in alice.read_file("notes.txt")
report_result(
    not lost_paths and is_text_shared,
    "every correction is committed and survives",
    f"status after the edits {status}; notes.txt reached Alice: {is_text_shared}; destroyed in {lost_paths}; "
    f"final status {bob.get_status()}",
)
