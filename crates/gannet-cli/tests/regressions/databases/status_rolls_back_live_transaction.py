# Bug: inputs-1
# Variants: --gdal --reopen
# Requires: ogr2ogr
"""`gannet status` rolls back the live transaction of an application that holds no POSIX lock (OF-2, WD-8, ST-1).

The application writes on, so the database is malformed, and it is synced with the verdict `safe`.
By default the application uses the `unix-dotfile` VFS. With --gdal it is ogr2ogr with SQLITE_USE_OGR_VFS=YES beside
a daemon. With --reopen it uses the default VFS, and reads the file once, which releases its POSIX locks.
With --control no Gannet process runs during the transaction.
"""

import signal
import sys

from database_driver import *

root, alice, bob = create_pair()
path, row_count = alice.directory / "survey.gpkg", 20_000
if "--gdal" in sys.argv:
    (root / "first.csv").write_text("id,note\n0,base\n")
    subprocess.run(["ogr2ogr", path, root / "first.csv", "-nln", "notes"], check=True)
    (root / "import.csv").write_text("id,note\n" + "".join(f"{index},{'x' * 300}\n" for index in range(20 * row_count)))
    sync_devices(alice, bob)
    daemon = None if IS_CONTROL else alice.spawn("daemon")
    time.sleep(2)
    importer = subprocess.Popen(
        ["ogr2ogr", "--config", "SQLITE_USE_OGR_VFS", "YES", "-append", path, root / "import.csv", "-nln", "notes"],
        stderr=subprocess.DEVNULL,
    )
    processes.append(importer)
    while path.stat().st_size < 4_000_000 and importer.poll() is None:
        time.sleep(0.002)
    # The pause stands for an import that lasts longer than the daemon's delay of 6 s.
    importer.send_signal(signal.SIGSTOP)
    time.sleep(7)
    importer.send_signal(signal.SIGCONT)
    print(f"ogr2ogr exited with status {importer.wait()}")
    if daemon:
        kill(daemon)
    expected_count = 20 * row_count + 1
else:
    execute_script(path, "CREATE TABLE notes(id INTEGER PRIMARY KEY, note); INSERT INTO notes(note) VALUES ('base')")
    sync_devices(alice, bob)
    parameters = "" if "--reopen" in sys.argv else "?vfs=unix-dotfile"
    application = sqlite3.connect(f"file:{path}{parameters}", uri=True, isolation_level=None)
    application.execute("BEGIN")
    application.executemany("INSERT INTO notes(note) VALUES (?)", [("x" * 300,)] * row_count)
    if "--reopen" in sys.argv:
        path.open("rb").close()
    if not IS_CONTROL:
        alice.run("status", expected=None)
    application.executemany("INSERT INTO notes(note) VALUES (?)", [("y" * 300,)] * row_count)
    try:
        application.execute("COMMIT")
    except sqlite3.OperationalError as error:
        print(f"the application's COMMIT failed: {error}")
    application.close()
    expected_count = 2 * row_count + 1
sync_devices(alice, bob)
counts = [query_rows(device.directory / path.name, "SELECT count(*) FROM notes") for device in (alice, bob)]
report_result(
    f"{expected_count} rows on both devices",
    f"{counts}, verdict {alice.get_json('status')['verdict']}",
    counts == [[(expected_count,)]] * 2,
)
