# Bug: operator2-6
"""RE-1: with a volume and its copy both configured, a plain restart drops acknowledged blocks.

A relay that refuses that configuration passes.

--control gives the relay an empty second volume instead of a copy.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root, "relay", "--volume", root / "small")
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
author.write_file("before.jpg", os.urandom(2_000_000))
author.run("sync")
relay.stop()
if not IS_CONTROL:
    restore_directory(root / "small", root / "large")
relay.arguments += ["--volume", root / "large"]
if not relay.try_start():
    report_result(True, "no lost block", "the relay refuses the configuration")
author.write_file("after.jpg", os.urandom(2_000_000))
author.run("sync")
require(author.get_verdict()[0] == "safe", f"the author's verdict is {author.get_verdict()}")
relay.stop()
relay.start()
result = reader.run("clone", url, reader.directory, "--timeout", 15, expected=None)
report_result(
    reader.get_tree() == author.get_tree(), "a clone gets both held files", f"{sorted(reader.get_tree())}; {describe_result(result)}"
)
