# Bug: files-17
"""ST-9: `complete` is printed although the commit deferred a growing binary log and a locked database.

Both have data from before the start of the daemon. The daemon is killed at `complete`, as a script ends a call.
--control closes the log and ends the transaction before the daemon starts.
"""

import sqlite3

from network_driver import *

root = set_up()
relay = Relay(root)
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
database = sqlite3.connect(ship.directory / "catch.sqlite", isolation_level=None, timeout=30, check_same_thread=False)
database.executescript("CREATE TABLE haul(mass); INSERT INTO haul VALUES (1); BEGIN EXCLUSIVE; INSERT INTO haul VALUES (2)")


def write_log():
    with open(ship.directory / "gnss.ubx", "ab", buffering=0) as log:
        for _ in range(10 if IS_CONTROL else 150):
            log.write(os.urandom(200))
            time.sleep(0.1)


threading.Thread(target=write_log, daemon=True).start()
commit_timer = threading.Timer(1 if IS_CONTROL else 8, database.commit)
commit_timer.start()
time.sleep(4)
daemon = Daemon(ship)
is_complete = daemon.wait_for_event("complete", 60)
daemon.stop()
office.run("sync", expected=(0, 3))
missing = [path for path in ("catch.sqlite", "gnss.ubx") if not office.read_file(path)]
report_result(
    "at `complete`, the relay has a version of the log and of the database",
    f"`complete` printed: {is_complete}, the relay has no version of {missing}",
    not (is_complete and missing),
)
