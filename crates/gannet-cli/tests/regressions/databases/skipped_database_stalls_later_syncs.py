# Bug: daemon2-5
"""ST-9: a save of another file makes the daemon print `complete` although a database is still skipped because of its log.

`complete` must follow once the database has its name again and is closed. --control renames nothing, and expects `complete` at once.
"""

import sqlite3

from network_driver import *

root = set_up()
_, (alice, bob) = create_team(root, Relay(root).url, ["alice", "bob"])
path = alice.directory / "nests.gpkg"
database = sqlite3.connect(path, isolation_level=None)
database.executescript(
    "pragma journal_mode=wal; create table nests(name); insert into nests values ('first'); pragma wal_checkpoint(truncate)"
)
alice.run("sync")
database.execute("insert into nests values ('second')")
new_path = path if IS_CONTROL else path.rename(alice.directory / "survey.gpkg")
daemon = Daemon(alice)
require(daemon.wait_for_event("synced", 45), "the daemon did not sync")
save_time = time.monotonic()
alice.write_file("notes.txt", b"3 nests\n")
has_event = daemon.wait_for_event("complete" if IS_CONTROL else "stalled", 45, save_time)
has_completed_early = not IS_CONTROL and bool(daemon.list_event_times("complete"))
rename_time = save_time if IS_CONTROL else time.monotonic()
new_path.rename(path)
database.close()
has_completed = daemon.wait_for_event("complete", 45, rename_time)
daemon.stop()
bob.run("sync")
rows = [row[0] for copy in bob.directory.glob("*.gpkg") for row in sqlite3.connect(copy).execute("select name from nests")]
report_result(
    "`stalled`, and after the second rename `complete` with both rows on the relay",
    f"rows on the relay: {rows}, events: {[line for _, line in daemon.lines if 'event' in line]}",
    has_event and not has_completed_early and has_completed and rows == ["first", "second"],
)
