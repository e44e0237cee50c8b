# Bug: known-N
"""OF-8, WD-12: an older database that is copied in place over an unread update supersedes it, unless a commit ran in between.

The access time proves that nothing read the update. But update_database records the staged file's inode, so was_never_read
ignores that time. Case 1: both change one cell. Case 2: Alice deletes most rows, and Bob adds rows.
--control runs one more sync between the update and the copy.
"""

from file_driver import *

# The case's name, Bob's statement, Alice's statement, and a query for Bob's work.
CASES = [
    (
        "same cell",
        "update nests set eggs = 222 where id = 5",
        "update nests set eggs = 111 where id = 5",
        "select 1 from nests where eggs = 222",
    ),
    (
        "most rows deleted",
        "insert into nests(tag, eggs) select 'B' || id, 2 from nests limit 10",
        "delete from nests where id > 30",
        "select 1 from nests where tag like 'B%'",
    ),
]
root = create_root()
relay = Relay(root)
failures = []
for index, (name, bob_statement, alice_statement, query) in enumerate(CASES):
    alice, bob = create_team(root, relay, [f"alice{index}", f"bob{index}"])
    database_path, copy_path = alice.directory / "nests.db", alice.root / "copy.db"
    run_sql(
        database_path,
        "begin",
        "create table nests(id integer primary key, tag, eggs)",
        *(f"insert into nests values (null, 'N{number}', 1)" for number in range(100)),
        "commit",
    )
    sync_devices(alice, bob)
    shutil.copy(database_path, copy_path)
    run_sql(bob.directory / "nests.db", bob_statement)
    sync_devices(bob, alice)
    time.sleep(1)
    if IS_CONTROL:
        sync_devices(alice)
    run_sql(copy_path, alice_statement)
    shutil.copyfile(copy_path, database_path)
    sync_devices(alice, bob)
    if not any(run_sql(bob.directory / path, query) for path in bob.list_files()):
        failures.append(f"{name}: Bob's work is in none of {bob.list_files()}, status {bob.get_status()}")
report_result(not failures, "Bob's work stays, in the file or in a copy", "; ".join(failures) or "that, in both cases")
