# Bug: storage9-5
"""WD-11: a block of an unpushed version is damaged. The edited file still has all of that version's bytes, but the version is lost.

By default a file of one block gains a first and a last line. With --zeros, a file with a long run of zeros gains only a first line.
--control damages nothing.
"""

import random

from database_driver import *

root, alice, bob = create_pair()
has_zeros = "--zeros" in sys.argv
content = random.Random(1).randbytes(30_000) + bytes(5 << 19 if has_zeros else 0)
alice.write("survey.bin", content)
operation_id = alice.get_json("commit")["operation_ids"][-1]
if not IS_CONTROL:
    with open(max(alice.home.rglob("*.pack"), key=lambda path: path.stat().st_size), "r+b") as pack:
        pack.seek(15_000)
        pack.write(b"damage")
alice.write("survey.bin", b"inserted\n" + content + (b"" if has_zeros else b"appended\n"))
alice.run("commit")
sync_devices(alice, bob)
is_readable = bob.run("cat", "survey.bin", "--at", operation_id, expected=None).stdout == content
report_result("bob can read the earlier version", f"readable: {is_readable}, verdict {alice.get_json('status')['verdict']}", is_readable)
