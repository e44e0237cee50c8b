# Bug: files-13
# Requires: rsync
"""WD-2, OF-2: a database that `rsync --inplace` is overwriting is committed half old and half new. Requires rsync.

The other device's sound database is overwritten with the corrupt one. --control omits --inplace.
"""

import sqlite3

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def run_sql(path, script=""):
    """Returns the result of integrity_check, or the error."""
    connection = sqlite3.connect(path)
    try:
        connection.executescript(script)
        return connection.execute("pragma integrity_check(1)").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return str(error)
    finally:
        connection.close()


run_sql(
    alice.directory / "survey.db",
    "create table points(data); create index by_data on points(data); begin;"
    + "insert into points values (randomblob(300));" * 6000
    + "commit;",
)
sync_devices(alice, bob)
shutil.copy(alice.directory / "survey.db", root / "new.db")
run_sql(root / "new.db", "update points set data = randomblob(290); vacuum;")
copy = spawn_process(
    ["rsync", "--bwlimit=400", f"--temp-dir={root}" if IS_CONTROL else "--inplace", root / "new.db", alice.directory / "survey.db"]
)
time.sleep(3)
exit_status = alice.run_command("sync", expected=(0, 3)).returncode
require_condition(copy.poll() is None, "rsync ended before the sync")
bob.run_command("sync")
copy.wait()
result = run_sql(bob.directory / "survey.db")
report_result(
    result == "ok",
    "the commit defers survey.db, and Bob's copy stays sound",
    f"Alice's sync exited with {exit_status}; Bob's integrity_check: {result!r}, status {bob.get_status()}",
)
