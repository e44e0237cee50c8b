# Bug: operator-5
"""RE-7: a relay declines a dropped repository's content from its mirror, and takes it again after `--undo`.

--control drops nothing.
"""

import os
import sys

sys.dont_write_bytecode = True
from relay_driver import *

root = set_up()
relay = Relay(root)
mirror = Relay(root, "mirror", "--mirror", relay.url)
url, (author,) = create_team(root, relay.url, ["author"])


def add_file(path):
    """Returns the relay's block_bytes once it holds the file at `path`."""
    author.write_file(path, os.urandom(500_000))
    author.run("sync")
    return relay.get_metric("block_bytes")


expected_bytes = add_file("first.dat")
require(wait_until(lambda: mirror.get_metric("block_bytes") == expected_bytes, 30), "the mirror got no content")
if not IS_CONTROL:
    mirror.run_command("drop", get_repository_id(url))
expected_bytes = add_file("second.dat")
has_declined = IS_CONTROL or not wait_until(lambda: mirror.get_metric("block_bytes") > 0, 8)
mirror.run_command("drop", get_repository_id(url), "--undo")
wait_until(lambda: mirror.get_metric("block_bytes") == expected_bytes, 60)
block_bytes = mirror.get_metric("block_bytes")
report_result(
    has_declined and block_bytes == expected_bytes,
    f"block_bytes is 0 while the repository is dropped, and {expected_bytes} after --undo",
    f"declined={has_declined}; block_bytes is {block_bytes}",
)
