# Bug: upgrade6-7
# Requires: GANNET_0_2_0 GANNET_0_4_0 strace
"""UP-1, OF-8: the first command after an upgrade from 0.2.0 is killed while it converts the link of an unread update.

A save by rename then replaces that update with no conflict and no notice, as in operator2-1.

--control does not kill the command.
"""

import os
import random

from relay_driver import *

root = set_up()
# A tmpfs records access times, whatever the mount options of the temporary directory.
mount_tmpfs(root / "devices", "100m")
relay = Relay(root, binary=pathlib.Path(os.environ["GANNET_0_4_0"]))
url, (colleague, user) = create_team(root / "devices", relay.url, ["colleague", "user"], binary=pathlib.Path(os.environ["GANNET_0_2_0"]))
original, update, save = (random.Random(seed).randbytes(20_000) for seed in range(3))
colleague.write_file("model.bin", original)
colleague.run("sync")
user.run("sync")
require(user.read_file("model.bin") == original, "the original version did not arrive")
colleague.write_file("model.bin", update)
colleague.run("sync")
user.run("sync")

user.binary = colleague.binary = BINARY
tracer = ["strace", "-f", "-o", os.devnull, "-e", "trace=link,linkat", "-e", "inject=link,linkat:signal=KILL"]
user.run("commit", prefix=() if IS_CONTROL else tracer, expected=(0, -9, 137))
user.write_file("model.bin.tmp", save)
(user.directory / "model.bin.tmp").rename(user.directory / "model.bin")
result = user.run("sync")
colleague.run("sync")
tree = colleague.get_tree()
report_result(
    hashlib.sha256(update).hexdigest() in tree.values(),
    "the colleague's update stays, in the file or a copy",
    f"the colleague has {sorted(tree)}, with the verdict {colleague.get_verdict()}; {describe_result(result)}",
)
