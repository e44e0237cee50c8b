# Bug: clients-12
# Requires: GANNET_WHEEL sqlite3
"""LI-7: `apply` with a local file reads a database that its own process has open, which releases the locks of that process.

The version lacks the rows in the write-ahead log. The next reader in another process deletes that log, so the
transactions that the application commits afterwards are gone when it is killed.
Needs GANNET_WHEEL. --control applies a backup of the database.
"""

import sqlite3
import sys

from network_driver import *

gannet = import_bindings()
if "--application" in sys.argv:
    home, path = sys.argv[2:4]
    [repository] = gannet.Device(home).list_repositories()
    database = sqlite3.connect(path, isolation_level=None)
    database.executescript("CREATE TABLE sighting(id); PRAGMA journal_mode=WAL; INSERT INTO sighting VALUES (1)")
    source_path = path + ".backup" if IS_CONTROL else path
    if IS_CONTROL:
        database.execute("VACUUM INTO ?", [source_path])
    with contextlib.suppress(gannet.GannetError):
        content = gannet.FileContent.LOCAL_FILE(source_path)
        repository.apply([gannet.FileWrite(path="sightings.sqlite", content=content)], "Backup")
        repository.export_file("sightings.sqlite", path + ".version")
    subprocess.run(["sqlite3", path, "SELECT count(*) FROM sighting"], check=True, capture_output=True)
    database.execute("INSERT INTO sighting VALUES (2)")
    atexit._run_exitfuncs()
    os.kill(os.getpid(), signal.SIGKILL)

root = set_up()
tablet = Device(root, "tablet")
tablet.run("init", tablet.directory)
path = root / "sightings.sqlite"
result = subprocess.run([sys.executable, __file__, "--application", tablet.home, path, *sys.argv[1:]])
require(result.returncode == -signal.SIGKILL, "the application failed")
version_row_count, row_count = (
    sqlite3.connect(file).execute("SELECT count(*) FROM sighting").fetchone()[0] if os.path.exists(file) else None
    for file in (f"{path}.version", path)
)
report_result(
    "a refusal or a version with 1 row, and 2 committed rows in the database",
    f"{version_row_count} rows in the version, {row_count} in the database",
    version_row_count in (None, 1) and row_count == 2,
)
