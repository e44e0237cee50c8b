"""Kills 0.3.0 at each call of SYSCALL while it updates a database, adds a row, upgrades, and checks that no row is lost.

Usage: upgrade_kill_sweep.py JOURNAL_MODE SYSCALL... Requires strace and $GANNET_0_3_0. Exit status: 1 if a row is lost.
"""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from survey import *

# isort: split
import driver

current_binary, old_binary = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])


def insert_row(device, path, tag):
    with contextlib.closing(sqlite3.connect(device.directory / path, isolation_level=None)) as connection:
        connection.executescript(
            f"PRAGMA journal_mode={sys.argv[1]}; CREATE TABLE IF NOT EXISTS t(tag, data); INSERT INTO t VALUES('{tag}', randomblob(9000))"
        )


driver.BINARY = old_binary
root = set_up()
relay, loss_count, kill_count, conflict_count = Relay(root), 0, 0, 0
for syscall in sys.argv[2:]:
    for call_index in range(1, 16):
        driver.BINARY = old_binary
        (directory := root / f"{syscall}{call_index}").mkdir()
        _, (alice, bob) = driver.create_team(directory, relay.url, ["alice", "bob"])
        insert_row(alice, "d.sqlite", "base")
        sync_devices(alice, bob)
        insert_row(alice, "d.sqlite", "alice")
        sync_devices(alice)
        prefix = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={syscall}", "-e", f"inject={syscall}:signal=KILL:when={call_index}"]
        if bob.run("sync", prefix=prefix, expected=None).returncode == 0:
            break
        kill_count += 1
        insert_row(bob, "d.sqlite", "bob")
        is_updated = ("alice",) in query_rows(bob, "SELECT tag FROM t", "d.sqlite")
        driver.BINARY = current_binary
        sync_devices(bob, alice, bob)
        paths = [path for path in list_files(alice) if path.endswith(".sqlite")]
        tags = {tag for path in paths for (tag,) in query_rows(alice, "SELECT tag FROM t", path)}
        loss_count += len(tags) != 3
        conflict_count += is_updated and len(paths) > 1
        if len(tags) != 3 or is_updated and len(paths) > 1:
            print(syscall, call_index, f"{is_updated=}", tags, paths)
print(f"{kill_count=} {loss_count=} needless {conflict_count=}")
sys.exit(loss_count > 0)
