# Bug: storage9-4
# Requires: setpriv
"""WD-2, OF-2, UP-7: with the capabilities of `gannet@root`, a database that another user is overwriting in place is committed corrupt.

`sync` stands for the daemon, which commits with the same code. --control keeps all of root's capabilities.
"""

import contextlib
import sqlite3

from relay_driver import *
from systemd_units import read_unit

USER_ID = 64000


def run_sql(path, script=""):
    """Runs `script`, and returns the result of integrity_check or the error."""
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            connection.executescript(script)
            return connection.execute("pragma integrity_check(1)").fetchone()[0]
        except sqlite3.DatabaseError as error:
            return str(error)


root = set_up()
_, (alice, station) = create_team(root, Relay(root).url, ["alice", "station"])
capabilities = read_unit("gannet@.service")["CapabilityBoundingSet"].lower().replace("cap_", "+").split()
prefix = [] if IS_CONTROL else ["setpriv", "--inh-caps=-all", f"--bounding-set={','.join(['-all', *capabilities])}"]
path, source_path = station.directory / "survey.db", root / "new.db"
inserts = "insert into points values (randomblob(300));" * 6000
run_sql(path, f"create table points(data); create index by_data on points(data); begin; {inserts} commit;")
os.chown(path, USER_ID, USER_ID)
station.run("sync", prefix=prefix)
alice.run("sync")
require(run_sql(alice.directory / "survey.db", "select * from points") == "ok", "alice did not receive the database")
shutil.copy(path, source_path)
run_sql(source_path, "update points set data = randomblob(290); vacuum;")
content = source_path.read_bytes()

# The copy is a `cat` of USER_ID with a write-only descriptor, whose input pauses halfway.
descriptor = os.open(path, os.O_WRONLY)
copy = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=descriptor, user=USER_ID, group=USER_ID, extra_groups=[], cwd="/")
processes.append(copy)
os.close(descriptor)
written = content[: len(content) // 2]
copy.stdin.write(written)
copy.stdin.flush()
# Reading in this process opens no writable descriptor.
require(wait_until(lambda: path.read_bytes().startswith(written), 20), "the copy did not write the first half")
wait_until(lambda: time.time() - path.stat().st_ctime > 3, 20)
result = station.run("sync", prefix=prefix, expected=None)
alice.run("sync", expected=None)
actual = run_sql(alice.directory / "survey.db")
report_result(actual == "ok", "the commit defers survey.db, and alice's copy stays intact", f"{actual!r}; {describe_result(result)}")
