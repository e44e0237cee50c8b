# Bug: store2-5
"""RE-10: mirror_pending_repositories never reaches 0 if the old relay has a dropped repository, so the move's last step never applies.

--control drops nothing.
"""

import os

from relay_driver import *

root = set_up()
old_relay = Relay(root, "old")
kept_url, (author,) = create_team(root, old_relay.url, ["author"])
dropped_url, (other,) = create_team(root, old_relay.url, ["other"])
author.write_file("photo.jpg", os.urandom(200_000))
author.run("sync")
if not IS_CONTROL:
    old_relay.run_command("drop", get_repository_id(dropped_url))
new_relay = Relay(root, "new", "--mirror", old_relay.url)
require(wait_until(lambda: new_relay.get_metric("block_bytes") >= 200_000, 20), "the mirror got no content")
is_finished = wait_until(lambda: new_relay.get_metric("mirror_pending_repositories") == 0, 15)
report_result(
    is_finished,
    "mirror_pending_repositories becomes 0 once every served repository is mirrored",
    f"it is {new_relay.get_metric('mirror_pending_repositories')}",
)
