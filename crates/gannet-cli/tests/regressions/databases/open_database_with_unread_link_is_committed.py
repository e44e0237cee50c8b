# Bug: known-B11
"""OF-2: removing the link of a database that was unread changes its ctime, which must not make its log look foreign.

Alice opens the update in WAL mode and writes. The link must be gone once she has closed the database.
--control closes the database before the sync.
"""

from file_driver import *

root = create_root(has_mounts=True)
mount_tmpfs(root / "alice", "size=600m,relatime")
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
path = alice.directory / "nests.db"
run_sql(path, "pragma journal_mode = wal", "create table nests(id integer primary key, tag)", "insert into nests values (1, 'a')")
sync_devices(alice, bob)
run_sql(bob.directory / "nests.db", "insert into nests values (2, 'b')")
sync_devices(bob, alice)
link_counts = [path.stat().st_nlink]
connection = sqlite3.connect(path, isolation_level=None)
for key in (3, 4):
    connection.execute("insert into nests values (?, 'a')", (key,))
    if IS_CONTROL and key == 4:
        connection.close()
    sync_devices(alice, bob)
keys = [key for (key,) in run_sql(bob.directory / "nests.db", "select id from nests")]
connection.close()
sync_devices(alice, bob)
link_counts.append(path.stat().st_nlink)
actual = (keys, link_counts, bob.list_files(), alice.get_status())
expected = ([1, 2, 3, 4], [2, 1], ["nests.db"], ("safe", []))
report_result(actual == expected, expected, actual)
