# Bug: inputs-8
# Requires: sqlite3 strace
"""The super-journal of a transaction over attached databases is committed and synced, though no side file should be (OF-2).

It needs strace, which holds the application before it unlinks the super-journal. With --control the sync follows the commit.
"""

from database_driver import *

root, alice, bob = create_pair()
for name in ("first.db", "second.db"):
    execute_script(alice.directory / name, "CREATE TABLE notes(note)")
sync_devices(alice, bob)
SQL = "ATTACH 'second.db' AS other; BEGIN; INSERT INTO notes VALUES (1); INSERT INTO other.notes VALUES (1); COMMIT"
application = subprocess.Popen(
    ["strace", "-o", os.devnull, "-e", "inject=unlink:delay_enter=7s:when=1", "sqlite3", "first.db", SQL], cwd=alice.directory
)
processes.append(application)
application.wait() if IS_CONTROL else time.sleep(3)
sync_devices(alice, bob)
require(application.wait() == 0, "the transaction failed")
report_result(["first.db", "second.db"], sorted(bob.get_tree()), sorted(bob.get_tree()) == ["first.db", "second.db"])
