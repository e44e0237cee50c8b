# Bug: inputs-2
"""An update deletes the write-ahead log of an open database, and the later commits of the application are lost (OF-2, OF-3, ST-1).

The application has copied its directory as a backup, and closing those descriptors released its POSIX locks.
With --control it makes no backup.
"""

import sys

from database_driver import *

APPLICATION_SOURCE = """
import shutil, sqlite3, sys
connection = sqlite3.connect("data/survey.db", isolation_level=None)
for line in sys.stdin:
    if line.startswith("backup "):
        shutil.copytree("data", line.split(maxsplit=1)[1].strip())
    else:
        connection.execute("INSERT INTO notes(note) VALUES (?)", (line.strip(),))
    print("done", flush=True)
"""


def send_command(line):
    application.stdin.write(line + "\n")
    application.stdin.flush()
    require(application.stdout.readline() == "done\n", f"the application failed at {line!r}")


root, alice, bob = create_pair()
(alice.directory / "data").mkdir()
execute_script(alice.directory / "data/survey.db", "PRAGMA journal_mode = WAL; CREATE TABLE notes(id INTEGER PRIMARY KEY, note)")
application = subprocess.Popen(
    [sys.executable, "-c", APPLICATION_SOURCE], cwd=alice.directory, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
processes.append(application)
send_command("alice-1")
if not IS_CONTROL:
    send_command(f"backup {root / 'backup'}")
sync_devices(alice, bob)
execute_script(bob.directory / "data/survey.db", "INSERT INTO notes(note) VALUES ('bob-1')")
sync_devices(bob, alice)
print("files after the update:", sorted(os.listdir(alice.directory / "data")))
send_command("alice-2")
sync_devices(alice, bob)
verdict = alice.get_json("status")["verdict"]
kill(application)
sync_devices(alice, bob, alice)
paths = [path for device in (alice, bob) for path in (device.directory / "data").glob("*.db")]
notes = sorted({row[0] for path in paths for row in query_rows(path, "SELECT note FROM notes")})
expected = ["alice-1", "alice-2", "bob-1"]
report_result(f"{expected} after the application is killed", f"{notes}; the verdict before the kill was {verdict}", notes == expected)
