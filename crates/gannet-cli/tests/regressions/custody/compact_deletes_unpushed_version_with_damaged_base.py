# Bug: core2-6
"""`compact` deletes the intact, unpushed delta of a version whose base is damaged here, and ends the report of the loss.

The relay holds the base, so the next sync would have completed the version. --control leaves out `compact`.
"""

import os

from damage_driver import IS_CONTROL, Relay, create_team, flip_bit, get_verdict, report_result, require, set_up

root = set_up()
relay = Relay(root)
url, (ann,) = create_team(root, relay.url, ["ann"])
base = os.urandom(900_000)
ann.write("survey.bin", base)
ann.run("sync")
pack_path = max(ann.home.rglob("*.pack"), key=lambda path: path.stat().st_size)
damaged_offset = pack_path.stat().st_size // 2
relay.stop()

edited = base[:1000] + os.urandom(3000) + base[1000:]
ann.write("survey.bin", edited)
operation_id = ann.get_json("commit")["operation_ids"][0]
ann.write("survey.bin", os.urandom(900_000))
ann.run("commit")
flip_bit(pack_path, damaged_offset)
ann.run("verify", expected=(1,))
require("lost" in get_verdict(ann)[1], "status does not report the damage")
if not IS_CONTROL:
    ann.run("compact", expected=None)

relay.start()
ann.run("verify", "--repair", expected=None)
for _ in range(3):
    ann.run("sync", expected=None)
    result = ann.run("cat", "survey.bin", "--at", operation_id, expected=None)
report_result(
    "cat prints the edited version",
    f"cat exits {result.returncode}, verify exits {ann.run('verify', expected=None).returncode}, status {get_verdict(ann)}",
    result.stdout == edited,
)
