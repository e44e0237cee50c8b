# Bug: operator-2
# Variants: --quota
"""RE-11: a relay whose volume outlasts its data directory keeps and mirrors the content, once a member has refilled the history.

--quota fills the repository's quota. --control keeps the data directory.
"""

import os
import shutil
import sys

sys.dont_write_bytecode = True
from relay_driver import *

root = set_up()
relay = Relay(root, "relay", "--volume", root / "volume", *["--repository-quota", "3MB"] * ("--quota" in sys.argv))
url, (author, member) = create_team(root, relay.url, ["author", "member"])
reader = add_member(root, author, "reader")
content = os.urandom(2_500_000)
author.write_file("survey.dat", content)
author.run("sync")
member.run("sync", "--no-content")
shutil.rmtree(author.root)
block_bytes = relay.get_metric("block_bytes")
relay.stop()
if not IS_CONTROL:
    shutil.rmtree(relay.data)
relay.start()
member.run("sync", "--no-content")

mirror = Relay(root, "mirror", "--mirror", relay.url)
wait_until(lambda: mirror.get_metric("block_bytes") == block_bytes, 30)
reader.run("clone", build_repository_url(mirror.url, get_repository_id(url)), reader.directory, "--timeout", 30, expected=None)
report_result(
    reader.read_file("survey.dat") == content,
    "a member clones survey.dat from a new mirror",
    f"of {block_bytes} bytes, the relay has {relay.get_metric('block_bytes')} and the mirror {mirror.get_metric('block_bytes')}",
)
