# Bug: operator-12
"""SI-6: on a compacted device, an increment that renames and edits a file removes the old name and cannot write the new.

--control does not compact.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author, recipient) = create_team(root, relay.url, ["author", "recipient"])
content = os.urandom(3_000_000)
author.write_file("draft.dat", content)
author.run("sync")
author.run("bundle", "create", root / "1.bundle")
recipient.run("bundle", "apply", root / "1.bundle")
recipient.run("sync")
if not IS_CONTROL:
    recipient.run("compact")
relay.stop()

content += b"one more line\n"
(author.directory / "draft.dat").rename(author.directory / "final.dat")
author.write_file("final.dat", content)
author.run("bundle", "create", root / "2.bundle", "--since", root / "1.bundle")
result = recipient.run("bundle", "apply", root / "2.bundle", expected=None)

report_result(
    recipient.read_file("final.dat") == content,
    "the recipient, whose draft.dat is the base, gets final.dat",
    f"its files are {sorted(recipient.get_tree())}; apply {describe_result(result)}",
)
