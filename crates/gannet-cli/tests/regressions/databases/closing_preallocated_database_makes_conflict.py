# Bug: files3-8
# Variants: --open
# Requires: sqlite3
"""OF-2, OF-9: a database that its application grows in chunks (`SQLITE_FCNTL_CHUNK_SIZE`) gets conflicts without concurrent edits.

Closing it after a commit counts as an edit. With --open, an idle connection blocks an update instead.
--control sets no chunk size.
"""

from mount_driver import *


def open_database(device, *statements):
    process = spawn_process(["sqlite3", "-batch", device.directory / "survey.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    lines = [] if IS_CONTROL else [".filectrl chunk_size 1048576"]
    process.stdin.write("\n".join([*lines, *(f"{statement};" for statement in statements), ".print done\n"]))
    process.stdin.flush()
    require_condition("done\n" in iter(process.stdout.readline, ""), "sqlite3 exited")
    return process


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
application = open_database(alice, "PRAGMA journal_mode = WAL", "CREATE TABLE t(v)", "INSERT INTO t VALUES('alice')")
if "--open" in sys.argv:
    application.communicate()
    sync_devices(alice, bob)
    open_database(bob, "SELECT * FROM t")
    open_database(alice, "INSERT INTO t VALUES('second')").communicate()
    sync_devices(alice, bob)
else:
    sync_devices(alice, bob)
    open_database(bob, "INSERT INTO t VALUES('bob')").communicate()
    application.communicate()
    sync_devices(bob, alice, bob)
status = bob.get_json("status", expected=None)
report_result(status["verdict"] == "safe", "safe", f"{bob.get_status()}, {bob.list_files()}, {status['blocked']}")
