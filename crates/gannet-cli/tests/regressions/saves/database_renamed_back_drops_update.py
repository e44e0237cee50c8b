# Bug: known-B11
"""WD-12, OF-8: a database that is copied out, edited and renamed back supersedes an unread update with no conflict.

The manual says "An older copy of the database is copied or renamed over an update: both are kept". A database gets no link
in .gannet/unread/, so a rename discards the proof. Case 1: both change one cell. Case 2: Alice deletes most rows, and Bob adds rows.
--control copies the file back in place.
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
    sync_devices(alice)  # Avoids the bug of database_copied_over_unread_update_drops_it.py.
    run_sql(copy_path, alice_statement)
    (shutil.copyfile if IS_CONTROL else os.rename)(copy_path, database_path)
    sync_devices(alice, bob)
    if not any(run_sql(bob.directory / path, query) for path in bob.list_files()):
        failures.append(f"{name}: Bob's work is in none of {bob.list_files()}, status {bob.get_status()}")
report_result(not failures, "Bob's work stays, in the file or in a copy", "; ".join(failures) or "that, in both cases")
