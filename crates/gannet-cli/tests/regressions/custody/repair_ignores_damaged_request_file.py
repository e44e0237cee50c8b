# Bug: core2-10
# Variants: --selection
"""One flipped bit in the home's list of requested versions fails every sync, while `verify --repair` reports no error.

--selection: the bit is in the name of a field of the selection, which stays valid JSON.
--control leaves out the flipped bit.
"""

import os
import sys

from damage_driver import IS_CONTROL, Relay, create_team, flip_bit, report_result, require, set_up

root = set_up()
relay = Relay(root)
url, (ann, bob) = create_team(root, relay.url, ["ann", "bob"])
ann.write("survey.bin", os.urandom(90_000))
operation_id = ann.get_json("commit")["operation_ids"][0]
ann.write("survey.bin", os.urandom(90_000))
ann.run("sync")
bob.run("sync")
bob.run("cat", "survey.bin", "--at", operation_id, expected=(3,))
bob.run("sync")
request_paths = list(bob.home.rglob("*.requests"))
require(request_paths, "Bob's home has no requests file")
if "--selection" in sys.argv:
    bob.run("unpin", "*.tif")
    [selection_path] = bob.home.rglob("*.selection")
    if not IS_CONTROL:
        selection_path.write_bytes(selection_path.read_bytes().replace(b"rules", b"ruler"))
elif not IS_CONTROL:
    flip_bit(request_paths[0], 0)

content = os.urandom(900_000)
ann.write("new.bin", content)
ann.run("sync")
exit_codes = [bob.run(*arguments, expected=None).returncode for arguments in (["sync"], ["verify", "--repair"], ["sync"])]
report_result(
    "the sync after the repair exits 0 and brings the new file",
    f"sync, verify --repair and sync exit {exit_codes}; Bob has the file: {bob.has_content(content)}",
    exit_codes[-1] == 0 and bob.has_content(content),
)
