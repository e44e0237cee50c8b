# Bug: input6-7
# Variants: --wal
"""A colleague's empty directory has the name of a database's side file. Every checkout then fails, also after its deletion."""

from database_driver import *

root = set_up()
alice, bob, carol = create_team(root, Relay(root).url, ["alice", "bob", "carol"])[1]
execute_script(alice.directory / "base.sqlite", "CREATE TABLE samples (value); INSERT INTO samples VALUES (1);")
sync_devices(alice, bob, carol)
directory = bob.directory / ("base.sqlite-" + ("other" if IS_CONTROL else "wal" if "--wal" in sys.argv else "journal"))
directory.mkdir()
sync_devices(bob, alice)
execute_script(carol.directory / "base.sqlite", "INSERT INTO samples VALUES (2);")
carol.write("other.txt", b"other")
sync_devices(carol, alice)
has_other_file = alice.has_content(b"other")
directory.rmdir()
sync_devices(bob, alice)
result = alice.run("sync", expected=None)
rows = query_rows(alice.directory / "base.sqlite", "SELECT value FROM samples")
report_result(
    "other.txt arrives at once, and the database after the directory's deletion",
    f"other.txt arrived: {has_other_file}, rows {rows}, last sync exits {result.returncode}: {result.stderr[-250:]!r}",
    has_other_file and rows == [(1,), (2,)],
)
