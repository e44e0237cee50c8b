# Bug: operator2-17
# Requires: GANNET_0_2_0
"""PU-5, UP-3: the edits of a 0.2.0 device to a file whose purge it did not know of never reach the relay.

GANNET_0_2_0 is the executable of 0.2.0.

--control runs that device on the current release.
"""

import os

from harness import *

root = set_up()
old_binary = pathlib.Path(os.environ["GANNET_0_2_0"])
require(old_binary.exists(), f"GANNET_0_2_0={old_binary} does not exist")
relay, recovery = Relay(root), Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
writer = Device(root, "writer", BINARY if IS_CONTROL else old_binary)
admin.run("member", "add", writer.key)
content = os.urandom(300_000)
admin.write_file("survey.bin", content)
admin.run("sync")
writer.run("clone", url, writer.directory)
admin.run("purge", "survey.bin", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: relay.get_metric("block_bytes") == 0, 20), "the relay did not apply the purge")
for _ in range(3):
    content += os.urandom(500)
    writer.write_file("survey.bin", content)
    result = writer.run("sync", "--timeout", 6, expected=None)
    admin.run("sync", "--timeout", 6, expected=None)
report_result(admin.read_file("survey.bin") == content, "the writer's edits reach the admin", describe_result(result))
