# Bug: known-B13
"""OF-5, WD-2: `sync` rolls a crashed application's journal back into another database, and sends the mixture to everyone.

An application is killed during a large UPDATE, whose journal lacks page 1. Alice copies a corrected database with the same
page count over the file. is_journal_paired then compares only page counts. --control gives the copy one more table.
"""

from file_driver import *

ROW_COUNT = 3000
CRASHING_APPLICATION = f"""
import os, signal, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.execute("pragma cache_size = 10")
connection.execute("update points set source = 'tmp' where id <= {ROW_COUNT // 2}")
os.kill(os.getpid(), signal.SIGKILL)
"""
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
database_path, corrected_path = alice.directory / "points.db", alice.root / "corrected.db"
for path, source in ((database_path, "old"), (corrected_path, "new")):
    run_sql(
        path,
        "begin",
        "create table points(id integer primary key, source, data)",
        *[f"insert into points values (null, '{source}', randomblob(200))"] * ROW_COUNT,
        "commit",
    )
if IS_CONTROL:
    run_sql(corrected_path, "create table notes(text)")
sync_devices(alice, bob)
subprocess.run([sys.executable, "-c", CRASHING_APPLICATION, database_path])
require_condition(alice.read_file("points.db-journal"), "the killed application left no journal")
time.sleep(1)
shutil.copyfile(corrected_path, database_path)

sync = alice.run_command("sync", expected=None)
sync_devices(bob)
row_counts = dict(run_sql(bob.directory / "points.db", "select source, count(*) from points group by 1"))
is_unchanged = alice.read_file("points.db") == corrected_path.read_bytes()
report_result(
    len(row_counts) == 1 and is_unchanged,
    "Alice's file is not changed, and Bob has the rows of one database",
    f"sync exited with {sync.returncode}; her file is unchanged: {is_unchanged}; Bob has {row_counts}, "
    f"integrity_check {run_sql(bob.directory / 'points.db', 'pragma integrity_check')}; her status {alice.get_status()}",
)
