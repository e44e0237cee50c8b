# Bug: operator2-15
"""HI-6: after an offline `verify --repair`, the next sync commits a colleague's unedited files again.

A file that the colleague has deleted returns on every device, and one that the colleague has edited is in conflict.

--control repairs while the relay is reachable.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (colleague, user) = create_team(root, relay.url, ["colleague", "user"])
user.run("sync")
log_path = user.home / "history/history.log"
start_offset = log_path.stat().st_size
for name in ["deleted.bin", "edited.bin"]:
    colleague.write_file(name, os.urandom(3000))
colleague.run("sync")
user.run("sync")
(colleague.directory / "deleted.bin").unlink()
colleague.write_file("edited.bin", b"corrected")
colleague.run("sync")
expected_tree = colleague.get_tree()

log = bytearray(log_path.read_bytes())
log[start_offset + 2000] ^= 1
log_path.write_bytes(log)
if not IS_CONTROL:
    relay.stop()
result = user.run("verify", "--repair", expected=(0, 3))
require(b"Repaired" in result.stdout, f"the repair found no damage: {describe_result(result)}")
if not IS_CONTROL:
    relay.start()
for device in [user, user, colleague]:
    device.run("sync")
report_result(colleague.get_tree() == expected_tree, sorted(expected_tree), sorted(colleague.get_tree()))
