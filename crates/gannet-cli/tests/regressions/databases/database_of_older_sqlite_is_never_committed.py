# Bug: files2-3
"""OF-2, OF-3: a database is neither committed nor updated while an application with an SQLite older than 3.31 writes to it.

Those releases take the usual locks, but open the file without O_NOFOLLOW. The application here clears that flag through
the VFS's xSetSystemCall, or is the real shell in $OLD_SQLITE3. --control leaves the flag set.
"""

from mount_driver import *

APPLICATION = """
import ctypes, ctypes.util, os, sqlite3, sys
if sys.argv[2] == "clear":
    class Vfs(ctypes.Structure):
        _fields_ = [("sizes", ctypes.c_int * 3), ("pointers", ctypes.c_void_p * 16), ("set_system_call", ctypes.c_void_p)]
    library = ctypes.CDLL(getattr(sys.modules["_sqlite3"], "__file__", None))
    library.sqlite3_vfs_find.restype = ctypes.POINTER(Vfs)
    vfs, libc = library.sqlite3_vfs_find(None), ctypes.CDLL(None)
    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_int, ctypes.c_int)
    def open_file(path, flags, mode):
        descriptor = libc.open(path, flags & ~os.O_NOFOLLOW, mode)
        # Many builds of those releases use lseek instead of pread.
        libc.lseek(descriptor, ctypes.c_long(4096), os.SEEK_SET)
        return descriptor
    set_system_call = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p)(vfs.contents.set_system_call)
    assert set_system_call(vfs, b"open", open_file) == 0
connection = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=30)
for statement in sys.stdin:
    connection.execute(statement)
"""


def count_rows(device):
    return run_sql(device.directory / "log.db", "SELECT count(*) FROM readings")[0][0]


def insert_rows():
    with contextlib.suppress(BrokenPipeError):
        while True:
            application.stdin.write("INSERT INTO readings(value) VALUES (1);\n")
            time.sleep(0.3)


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
path = alice.directory / "log.db"
run_sql(path, "CREATE TABLE readings(id INTEGER PRIMARY KEY, value)")
sync_devices(alice, bob)
command = [sys.executable, "-c", APPLICATION, path, "keep" if IS_CONTROL else "clear"]
if "OLD_SQLITE3" in os.environ and not IS_CONTROL:
    command = [os.environ["OLD_SQLITE3"], "-cmd", ".timeout 30000", path]
application = spawn_process(command, stdin=subprocess.PIPE, text=True, bufsize=1)
threading.Thread(target=insert_rows, daemon=True).start()
require_condition(wait_until(lambda: count_rows(alice) > 2, 20), "the application wrote no rows within 20 s")
for _ in range(5):
    output = alice.run_command("sync", expected=(0, 3)).text
    time.sleep(1)
sync_devices(bob)
report_result(
    count_rows(bob) > 2, "Bob has Alice's committed rows", f"he has {count_rows(bob)} of {count_rows(alice)}; her sync said {output!r}"
)
