# Bug: files2-10
"""OF-2: half of a transaction is committed and sent if the application lost its locks and has journal_mode MEMORY or OFF.

docs/open-files.md promises a commit "between transactions" for an application that lost its locks in rollback mode.
--control uses journal_mode DELETE.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
path = alice.directory / "survey.db"
run_sql(
    path,
    "CREATE TABLE counts(id INTEGER PRIMARY KEY, value, padding)",
    "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c LIMIT 400) INSERT INTO counts SELECT n, 0, randomblob(900) FROM c",
)
sync_devices(alice, bob)
connection = sqlite3.connect(path, isolation_level=None)
connection.executescript(f"PRAGMA cache_size = 5; PRAGMA journal_mode = {'DELETE' if IS_CONTROL else 'MEMORY'}")
connection.execute("BEGIN")
connection.execute("UPDATE counts SET value = 1")
# Closing any descriptor of the file releases the POSIX locks of this process.
path.open("rb").close()
sync_devices(alice, bob, expected=(0, 3))
changed_count = run_sql(bob.directory / "survey.db", "SELECT sum(value) FROM counts")[0][0]
connection.execute("ROLLBACK")
report_result(changed_count == 0, "Bob has no row of the unfinished transaction", f"he has {changed_count} of its 400 rows")
