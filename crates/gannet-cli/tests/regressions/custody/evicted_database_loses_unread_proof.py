# Bug: unread9-2
# Variants: --read --killed
# Requires: strace
"""OF-8: Bob evicts and pins an unread update of a database. A program then exports its own rows over the file.

The update counts as read, so the export replaces it with only a notice. --control: no eviction, and the update is kept.
--read: Bob reads the update before the eviction, so the export is an ordinary edit.
--killed: the eviction is killed just before it removes the file.
"""

from survey import *

PATH = "counts.sqlite"


def export_rows(device, label):
    temporary_path = device.root / "export.sqlite"
    with contextlib.closing(sqlite3.connect(temporary_path)) as connection, connection:
        connection.execute("CREATE TABLE counts (id INTEGER PRIMARY KEY, note TEXT)")
        connection.executemany("INSERT INTO counts (note) VALUES (?)", [(f"{label} {index}",) for index in range(20)])
    temporary_path.rename(device.directory / PATH)


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: export_rows(device, "first"))
    (bob.directory / PATH).read_bytes()
    export_rows(alice, "update")
    sync_devices(alice, bob)
    if "--read" in sys.argv:
        (bob.directory / PATH).read_bytes()
    if not IS_CONTROL:
        if "--killed" in sys.argv:
            tracer = ["strace", "-f", "-o", "/dev/null", "-P", bob.directory / ".gannet/staging", "-e", "inject=/^rename:signal=KILL"]
            bob.run("evict", PATH, prefix=tracer, expected=(-9,))
        else:
            bob.run("evict", PATH)
        bob.run("pin", PATH)
        sync_devices(bob)
    export_rows(bob, "save")
    output = format_output(bob.run("sync"))
    sync_devices(alice, bob)
    notes = [query_rows(alice, "SELECT note FROM counts WHERE id = 1", path)[0][0] for path in list_files(alice)]
    if "--read" in sys.argv:
        print(f"expected: only the export\ngot: {notes}; {output}")
        return notes == ["save 0"]
    print(f"expected: a file has Alice's update\ngot: {notes}; {output}")
    return "update 0" in notes


run_main(main)
