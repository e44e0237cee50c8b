# Bug: power-8
# Requires: cc mkfs.ext4
"""After power loss during the checkpoint of its own update, Gannet takes the -wal file for another database's (OF-3, OF-5).

The database then gets no update until a user opens and closes it. With --control, the same kill has no power loss.
"""

import sqlite3
import time

from power_disk import IS_CONTROL, Disk, build_fault_library, compare_values, create_team, driver, require_set_up, run_main, set_up


def insert_rows(device, row_count):
    """Returns the number of rows afterwards."""
    connection = sqlite3.connect(device.directory / "survey.db")
    connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS nests (id INTEGER PRIMARY KEY, note TEXT)")
    connection.executemany("INSERT INTO nests (note) VALUES (hex(randomblob(100)))", [()] * row_count)
    connection.commit()
    (total_count,) = connection.execute("SELECT count(*) FROM nests").fetchone()
    connection.close()
    return total_count


def main():
    root = set_up()
    disk, relay, log_path = Disk(root, "disk"), driver.Relay(root), root / "calls.log"
    author, office = driver.Device(root, "author"), driver.Device(disk.path, "office")
    create_team(relay.url, [author, office])
    prefix = ["env", f"LD_PRELOAD={build_fault_library(root)}", "FAULT_PATH=survey.db", "FAULT_SYNC_ONLY=1", f"FAULT_LOG={log_path}"]
    for _ in range(2):
        insert_rows(author, 100)
        author.run("sync")
        log_path.write_text("")
        office.run("sync", prefix=prefix)
    indexes = [line.split()[0] for line in log_path.read_text().splitlines() if line.endswith("survey.db")]
    require_set_up(indexes, "an update made no fsync of survey.db")

    # The trigger needs a tick of the file system's clock between the writes of the log and of the database.
    for _ in range(6):
        insert_rows(author, 100)
        author.run("sync")
        disk.sync_file_system()
        office.run("sync", prefix=[*prefix, "FAULT_KIND=kill", f"FAULT_INDEX={indexes[0]}"], expected=None)
        if not IS_CONTROL:
            disk.lose_power(commits_journal=True)
        office.run("sync", expected=None)

    expected = insert_rows(author, 100)
    author.run("sync")
    for _ in range(3):
        result = office.run("sync", expected=None)
        time.sleep(1)
    print(f"third sync exited {result.returncode}: {result.stderr.decode().strip()}")
    return compare_values("rows after three syncs", expected, insert_rows(office, 0))


run_main(main)
