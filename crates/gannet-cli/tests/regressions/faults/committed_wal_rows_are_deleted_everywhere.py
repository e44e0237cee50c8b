# Bug: power-1
# Requires: mkfs.ext4
"""A commit reads rows from a database's -wal file and never fsyncs that file (BR-2, OF-2, WD-12).

After power loss the database lacks the rows, and the next sync commits that as an edit, for every device.
With --control, the kernel has written the -wal file before the power loss.
"""

import sqlite3
import subprocess
import sys

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, require_set_up, run_main, set_up

APPLICATION = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("PRAGMA synchronous = NORMAL")
for index in range(20):
    connection.execute("INSERT INTO nests (note) VALUES (?)", (f"new {index}",))
print("written", flush=True)
sys.stdin.read()
"""


def count_rows(device):
    """Returns the number of distinct rows in the database and its conflict copies."""
    notes = set()
    for path in device.directory.glob("survey*.sqlite"):
        connection = sqlite3.connect(path)
        notes.update(connection.execute("SELECT note FROM nests"))
        connection.close()
    return len(notes)


def main():
    root = set_up()
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, colleague = driver.Device(disk.path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    database_path = author.directory / "survey.sqlite"
    connection = sqlite3.connect(database_path)
    connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE nests (id INTEGER PRIMARY KEY, note TEXT)")
    connection.executemany("INSERT INTO nests (note) VALUES (?)", [(f"old {index}",) for index in range(100)])
    connection.commit()
    connection.close()
    author.run("sync")
    colleague.write("notes.txt", b"an unrelated file\n")
    colleague.run("sync")
    disk.sync_file_system()

    application = subprocess.Popen([sys.executable, "-c", APPLICATION, database_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    driver.processes.append(application)
    application.stdout.readline()
    author.run("sync")
    print("verdict before the power loss:", author.get_json("status")["verdict"])
    colleague.run("sync")
    require_set_up(count_rows(colleague) == 120, "the colleague did not receive the 20 new rows")
    if IS_CONTROL:
        disk.sync_file_system()
    driver.kill(application)
    disk.lose_power()

    print("rows that the application finds after the restart:", count_rows(author))
    for device in [author, colleague] * 2:
        device.run("sync", expected=None)
    status = colleague.get_json("status")
    print("colleague's verdict:", status["verdict"], "conflicts:", status["conflicts"])
    print("author's rows:", count_rows(author))
    return compare_values("colleague's rows", 120, count_rows(colleague))


run_main(main)
