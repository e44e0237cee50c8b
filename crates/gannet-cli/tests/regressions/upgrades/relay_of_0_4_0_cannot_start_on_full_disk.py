# Bug: store2-6
# Requires: GANNET_0_4_0
"""RE-1: a relay whose data is from 0.4.0 does not start on a full disk, on which 0.4.0 starts and serves.

--control writes the data with the new build.
"""

import os

from relay_driver import *

root = set_up()
mount_tmpfs(root / "disk", "400m")
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_4_0"])
relay = Relay(root / "disk", "relay", binary=binary)
relay.log_path = root / "relay.log"
url, (author,) = create_team(root, relay.url, ["author"], binary=binary)
reader = add_member(root, author, "reader")
author.write_file("photo.jpg", os.urandom(2_000_000))
author.run("sync")
relay.stop()
subprocess.run(["dd", "if=/dev/zero", f"of={root / 'disk/filler'}", "bs=1M"], capture_output=True)
relay.binary = BINARY
if not relay.try_start():
    report_result(False, "the relay starts", relay.read_log().splitlines()[-1])
reader.run("clone", url, reader.directory, "--timeout", 15, expected=None)
report_result(reader.get_tree() == author.get_tree(), "a clone gets the file", f"{len(reader.get_tree())} files")
