# Bug: operator-21
# Requires: rsync
"""UP-6, RE-11: the quick start says that a restored relay "needs nothing more", but it then ignores all restored packs.

--control starts with --repair.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
author.write_file("video.mp4", os.urandom(3_000_000))
author.run("sync")
require(back_up_directory(relay.data, root / "backup") == 0, "rsync failed")
relay.stop()
restore_directory(root / "backup", relay.data)
relay.log_path.unlink()
if relay.try_start(*["--repair"] * IS_CONTROL):
    reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)

has_file, names_repair = reader.get_tree() == author.get_tree(), "repair" in relay.read_log()
report_result(
    has_file or names_repair,
    "the relay serves the restored file, or its log names the repair",
    f"served={has_file}, log names the repair={names_repair}",
)
