# Bug: core2-7
"""A compacted device drops a damaged delta of a current file, reports 0 errors, and neither refetches nor commits it again.

The working file is intact, but after the relay loses its data the file reaches no other device, while `sync` exits 0.
--control leaves out `compact`.
"""

import os
import shutil

from damage_driver import IS_CONTROL, Relay, create_team, flip_bit, get_verdict, report_result, set_up

root = set_up()
relay = Relay(root)
url, (ann, bob) = create_team(root, relay.url, ["ann", "bob"])
base = os.urandom(900_000)
bob.write("survey.bin", base)
bob.run("sync")
ann.run("sync")
edited = base[:500] + os.urandom(300) + base[500:]
ann.write("survey.bin", edited)
ann.run("sync")
if not IS_CONTROL:
    ann.run("compact")

# The delta is the last block that was stored.
pack_path = max(ann.home.rglob("*.pack"), key=lambda path: path.stat().st_size)
flip_bit(pack_path, pack_path.stat().st_size - 20)
ann.run("verify", expected=(1,))
ann.run("verify", "--repair", expected=None)
ann.run("sync", expected=None)

relay.stop()
shutil.rmtree(relay.data)
relay.start()
exit_codes = [ann.run("sync", expected=None).returncode for _ in range(3)]
bob.run("sync", expected=None)
report_result(
    "Bob gets the edited file",
    f"Bob has it: {bob.has_content(edited)}; Ann's syncs exit {exit_codes}, status {get_verdict(ann)}",
    bob.has_content(edited),
)
