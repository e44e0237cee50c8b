# Bug: operator-10
# Variants: --damaged-pack
"""HI-5, DL-4: after a device loses its block index, `verify` finds no error and an unpushed edit is never uploaded.

--damaged-pack corrupts the index, truncates the pack and runs `verify --repair`, with the same result.
--control truncates the pack and leaves the index intact.
"""

import os
import sys

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author, reader) = create_team(root, relay.url, ["author", "reader"])
content = os.urandom(500_000)
author.write_file("survey.dat", content)
author.run("sync")
content += os.urandom(5000)
author.write_file("survey.dat", content)
author.run("commit")

index_paths = list(author.home.glob("blocks/blocks.sqlite*"))
if IS_CONTROL or "--damaged-pack" in sys.argv:
    for path in author.home.glob("blocks/packs/*.pack"):
        os.truncate(path, path.stat().st_size - 3000)
    for path in [] if IS_CONTROL else index_paths:
        path.write_bytes(os.urandom(path.stat().st_size))
    author.run("verify", "--repair", expected=None)
else:
    for path in index_paths:
        path.unlink()

exit_statuses = [author.run("sync", expected=None).returncode for _ in range(3)]
verification = author.run("verify", expected=None)
reader.run("sync", expected=None)
has_arrived = reader.read_file("survey.dat") == content
report_result(
    has_arrived or verification.returncode == 1,
    "the committed edit reaches the other member, or `verify` reports the damage",
    f"arrived={has_arrived}; the author's syncs exit {exit_statuses}, its status is {author.get_verdict()}, "
    f"and verify {describe_result(verification)}",
)
