# Bug: core-2
"""`pin PATTERN` right after `evict PATTERN` never brings the files back, and the status is `safe`.

--control runs a sync between the two commands.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
bob.run("pin", "maps/")
for index in range(3):
    alice.write(f"maps/sheet-{index}.bin", os.urandom(200_000))
converge([alice, bob])

bob.run("evict", "maps/")
require(not bob.get_tree(), "evict left files")
if IS_CONTROL:
    bob.run("sync")
bob.run("pin", "maps/")
exit_codes = [bob.run("sync", expected=None).returncode for _ in range(2)]
alice.write("notes.txt", b"an unrelated change")
alice.run("sync")
exit_codes += [bob.run(*command, expected=None).returncode for command in (["sync"], ["verify", "--repair"], ["sync"])]
paths = sorted(path for path in bob.get_tree() if path.startswith("maps/"))
report_result(
    "the 3 pinned files are in the working directory", f"files {paths}, exit codes {exit_codes}, status {get_verdict(bob)}", len(paths) == 3
)
