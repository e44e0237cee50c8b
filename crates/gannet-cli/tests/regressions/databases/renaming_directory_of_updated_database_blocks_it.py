# Bug: files4-6
# Variants: --killed
"""OF-2, WD-1: after the rename of its directory, a received database that is open in WAL mode is no longer committed.

Removing its link in .gannet/unread changes its ctime, so its own log counts as foreign.
With --killed its application has crashed. --control leaves the colleague's update out.
"""

from mount_driver import *

APPLICATION = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("INSERT INTO points VALUES (3, 'bob')")
print(flush=True)
sys.stdin.read()
"""
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
(alice.directory / "site").mkdir()
run_sql(alice.directory / "site/survey.db", "PRAGMA journal_mode = WAL", "CREATE TABLE points (id INTEGER PRIMARY KEY, name)")
sync_devices(alice, bob)
run_sql(bob.directory / "site/survey.db", "SELECT * FROM points")
if not IS_CONTROL:
    run_sql(alice.directory / "site/survey.db", "INSERT INTO points VALUES (2, 'alice')")
sync_devices(alice, bob)
application = spawn_process(
    [sys.executable, "-c", APPLICATION, bob.directory / "site/survey.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
require_condition(application.stdout.readline(), "the application did not insert its row")
if "--killed" in sys.argv:
    kill_process(application)
# The rename must be later than the log's mtime at any timestamp resolution.
time.sleep(2.2)
(bob.directory / "site").rename(bob.directory / "site-4")
sync_devices(bob, bob, alice, expected=None)
rows = {path: run_sql(alice.directory / path, "SELECT name FROM points WHERE id = 3") for path in alice.list_files()}
actual, expected = (rows, bob.get_status()), ({"site-4/survey.db": [("bob",)]}, ("safe", []))
report_result(actual == expected, expected, actual)
