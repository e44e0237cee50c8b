# Bug: operator2-1
# Requires: GANNET_0_2_0 GANNET_0_4_0
"""UP-1, OF-8: after an upgrade, a save by rename replaces an unread update that 0.2.0 wrote, with no conflict.

Both releases keep that update if they run the whole sequence. GANNET_0_2_0 is the executable of 0.2.0.

--control upgrades before the update arrives.
"""

import os

from relay_driver import *

root = set_up()
old_binary = pathlib.Path(os.environ["GANNET_0_2_0"])
require(old_binary.exists(), f"GANNET_0_2_0={old_binary} does not exist")
# A tmpfs records access times, whatever the mount options of the temporary directory.
mount_tmpfs(root / "devices", "100m")
relay = Relay(root, binary=pathlib.Path(os.environ["GANNET_0_4_0"]))
url, (colleague, user) = create_team(root / "devices", relay.url, ["colleague", "user"], binary=old_binary)
original, update, save = (os.urandom(20_000) for _ in range(3))
colleague.write_file("model.bin", original)
colleague.run("sync")
user.run("sync")
require(user.read_file("model.bin") == original, "the original version did not arrive")
if IS_CONTROL:
    user.binary = BINARY
colleague.write_file("model.bin", update)
colleague.run("sync")
user.run("sync")

user.binary = colleague.binary = BINARY
user.write_file("model.bin.tmp", save)
(user.directory / "model.bin.tmp").rename(user.directory / "model.bin")
user.run("sync")
colleague.run("sync")
tree = colleague.get_tree()
report_result(
    hashlib.sha256(update).hexdigest() in tree.values(),
    "the colleague's update stays, in the file or a copy",
    f"the colleague has {sorted(tree)}, with the verdict {colleague.get_verdict()}",
)
