# Bug: upgrade6-5
# Variants: --pin
# Requires: GANNET_0_3_0
"""UP-2: release 0.3.0 refuses a migrated home with status 1, but only after it has changed it.

`leave --force` has then removed the repository from the home's list.
--pin: `pin` has stored its rule, so the new build fetches no other file above 4 KiB.
--control runs `commit` of 0.3.0, which changes nothing.
"""

import os
import random

from relay_driver import *

root = set_up()
relay = Relay(root)
old_binary = pathlib.Path(os.environ["GANNET_0_3_0"])
url, (colleague, user) = create_team(root, relay.url, ["colleague", "user"], binary=old_binary)
user.binary = BINARY
user.run("sync")
user.binary = old_binary
command = ["commit"] if IS_CONTROL else ["pin", "videos/"] if "--pin" in sys.argv else ["leave", "--force"]
old_result = user.run(*command, expected=(1,))
user.binary = BINARY
colleague.write_file("photo.jpg", random.Random(1).randbytes(50_000))
colleague.run("sync")
result = user.run("sync", expected=None)
report_result(
    user.read_file("photo.jpg") is not None,
    "the refused command changes nothing, so the next sync fetches photo.jpg",
    f"0.3.0: {describe_result(old_result)}; sync: {describe_result(result)}; files={sorted(user.get_tree())}",
)
