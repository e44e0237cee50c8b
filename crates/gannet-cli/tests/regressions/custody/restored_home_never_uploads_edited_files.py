# Bug: core-1
"""A home is restored after a commit's operation reached the relay and before its content did.

The working files are intact, yet an edited file (a delta) and a database are never uploaded, and every sync exits 0.
--control leaves the restore out.
"""

import sqlite3

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
content = os.urandom(3_000_000)
alice.write("survey.bin", content)
converge([alice, bob])
restore_directory(alice.home, root / "backup")

content += b"one more day of work"
alice.write("survey.bin", content)
with sqlite3.connect(alice.directory / "samples.sqlite") as database:
    database.execute("CREATE TABLE samples AS SELECT randomblob(100000) AS value")
database.close()
# An interrupted sync or a remote with --operations-only leaves the same state.
alice.run("sync", "--no-content")
if not IS_CONTROL:
    restore_directory(root / "backup", alice.home)

commands = [["sync"], ["sync"], ["verify", "--repair"], ["commit"], ["sync"], ["sync"]]
exit_codes = [alice.run(*command, expected=None).returncode for command in commands]
bob.run("sync", expected=(0, 3))
pending_paths = bob.get_json("status")["pending_paths"]
report_result(
    "bob gets both files, which alice's working directory has",
    f"alice's exit codes {exit_codes}, status {get_verdict(alice)}; bob waits for {pending_paths}",
    not pending_paths and bob.has_content(content),
)
