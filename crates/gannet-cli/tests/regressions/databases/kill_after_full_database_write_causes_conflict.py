# Bug: known-B14
# Variants: --incremental-vacuum --auto-vacuum-change
# Requires: strace
"""OF-9, MG-1: after a kill that follows a write of all pages, the next edit is committed on the earlier version.

Requires strace, which only delays the return from the unlink that commits the update. Bob's version is smaller, so all pages
are written. Alice sees his row and corrects it, so the two take turns. The manual states this case.
--control makes Bob's version no smaller, so that the killed update is a patch.
--incremental-vacuum: Bob's version has incremental auto-vacuum and free pages.
--auto-vacuum-change: it also ends full auto-vacuum, so SQLite's backup writes it. Their controls have no auto-vacuum.
"""

import re
import signal

from file_driver import *

root = create_root()
is_mode_changed = "--auto-vacuum-change" in sys.argv
has_free_pages = "--incremental-vacuum" in sys.argv or is_mode_changed
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
run_sql(
    alice.directory / "nests.db",
    *([f"pragma auto_vacuum = {'full' if is_mode_changed else 'incremental'}"] if has_free_pages and not IS_CONTROL else []),
    "begin",
    "create table nests(id integer primary key, tag, eggs)",
    *(f"insert into nests values (null, 'N{number}', 1)" for number in range(100)),
    "create table scratch(data)",
    "insert into scratch values (randomblob(200000))",
    "delete from scratch",
    "commit",
)
sync_devices(alice, bob)
run_sql(
    bob.directory / "nests.db",
    "insert into nests values (null, 'B1', 1), (null, 'B2', 1)",
    *(
        ["pragma auto_vacuum = incremental", "insert into scratch values (randomblob(200000))", "delete from scratch"]
        if is_mode_changed
        else []
    ),
    *([] if IS_CONTROL or has_free_pages else ["vacuum"]),
)
sync_devices(bob)

trace_path = root / "sync.trace"
trace_path.touch()
sync = spawn_process(
    [
        "strace",
        "-f",
        "-qq",
        "-o",
        trace_path,
        "-e",
        "trace=unlink",
        "-e",
        "inject=unlink:delay_exit=3000000",
        "-P",
        alice.directory.resolve() / "nests.db-journal",
        BINARY,
        "sync",
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
    **alice.get_options(),
)
require_condition(wait_until(lambda: "= 0" in trace_path.read_text(), 40), "the sync did not unlink nests.db-journal within 40 s")
os.kill(int(re.match(r"\d+", trace_path.read_text())[0]), signal.SIGKILL)
sync.wait()

require_condition(
    run_sql(alice.directory / "nests.db", "update nests set eggs = 2 where tag = 'B1' returning id"), "Bob's row did not arrive"
)
sync_devices(alice, bob)
rows = run_sql(bob.directory / "nests.db", "select tag, eggs from nests where tag like 'B%'")
report_result(
    not bob.list_conflicts() and rows == [("B1", 2), ("B2", 1)],
    "Bob gets the correction, with no conflict",
    f"Bob has {rows} in nests.db, files {bob.list_files()}, status {bob.get_status()}",
)
