# Bug: known-B2
# Variants: --database
"""OF-8: a stale save of a CSV file above 128 MiB drops the rows that an update added, with no conflict.

An indexer reads the update. --database uses an SQLite file, of which Alice copies an edited earlier version back.
--control: the save is made from the update, and must cause no conflict.
"""

from file_driver import *

ROW_COUNT, PADDING = 135_000, "x" * 1000
is_database = "--database" in sys.argv
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
path, copy_path = alice.directory / "dives", alice.root / "copy"
if is_database:
    values = f"with recursive c(n) as (select 1 union all select n + 1 from c limit {ROW_COUNT}) select n, '{PADDING}' from c"
    run_sql(path, "create table dives(fix, note)", f"insert into dives {values}")
else:
    path.write_text("fix,note\n" + "".join(f"{index},{PADDING}\n" for index in range(ROW_COUNT)))
sync_devices(alice, bob)
shutil.copyfile(path, copy_path)
if is_database:
    run_sql(bob.directory / "dives", "insert into dives values (0, 'row of Bob')")
else:
    bob.write_file("dives", bob.read_file("dives").replace(b"\n70000,", b"\n0,row of Bob\n70000,"))
sync_devices(bob, alice)
require_condition(b"row of Bob" in path.read_bytes(), "Bob's row did not arrive")
if IS_CONTROL:
    shutil.copyfile(path, copy_path)
if is_database:
    run_sql(copy_path, "update dives set note = 'edit of Alice' where fix = 90000")
else:
    copy_path.write_bytes(copy_path.read_bytes().replace(b"\n90000,", b"\n90000,edit of Alice"))
shutil.copyfile(copy_path, path)
sync_devices(alice, bob)
files = bob.read_files()
is_kept = all(any(text in content for content in files.values()) for text in (b"row of Bob", b"edit of Alice"))
report_result(is_kept and (len(files) == 1 or not IS_CONTROL), "both edits stay", f"{is_kept=}; Bob has {list(files)}")
