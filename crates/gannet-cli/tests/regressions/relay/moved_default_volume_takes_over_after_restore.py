# Bug: store2-7
# Requires: rsync
"""RE-11: after the default volume was copied to a --volume, a restore serves the outdated copy in DATA/packs and takes no content.

--control deletes DATA/packs after the copy.
"""

import os

from relay_driver import *

root = set_up()
volume, backup = root / "volume", root / "backup"
relay = Relay(root, "relay")
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
author.write_file("before.jpg", os.urandom(200_000))
author.run("sync")
relay.stop()
restore_directory(relay.data / "packs", volume)
if IS_CONTROL:
    shutil.rmtree(relay.data / "packs")
relay.arguments += ["--volume", volume]
if not relay.try_start():
    report_result(True, "no loss", "the relay refused to start")
author.write_file("after.jpg", os.urandom(200_000))
author.run("sync")
back_up_directory(relay.data, backup)
relay.stop()
restore_directory(backup, relay.data)
relay.start()
sync = author.run("sync", "--timeout", 15, expected=None)
reader.run("clone", url, reader.directory, "--timeout", 15, expected=None)
report_result(
    reader.get_tree() == author.get_tree(),
    "a clone gets both files",
    f"{sorted(reader.get_tree())}; offline_volumes is {relay.get_metric('offline_volumes')}; the author's sync: {describe_result(sync)}",
)
