# Bug: merge2-9
"""An admin runs `purge --keep-current` on a merged CSV file, and a concurrent removal of that admin excludes the purge's commit.

The merged versions are current again, but erased. Nobody commits the merge again, so no device that lacks the file gets it.
--control: the two edits are consecutive, so the file is no merge.
"""

import time

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, bob, carol = create_repository(root, relay, {"ann": "admin", "bob": "writer", "carol": "writer"})
bob.write("counts.csv", ("id,value\n" + "".join(f"{index},{generate_bytes(index, 8).hex()}\n" for index in range(600))).encode())
sync_devices(bob, carol)
bob.write("counts.csv", bob.read("counts.csv") + b"901,bob\n")
if IS_CONTROL:
    sync_devices(bob, carol)
carol.write("counts.csv", carol.read("counts.csv") + b"902,carol\n")
sync_devices(bob, carol, bob, ann)
expected = ann.read("counts.csv")
require(expected.count(b"\n") == 603 and bob.read("counts.csv") == expected, "the edits did not merge")
ann.run("purge", "counts.csv", "--keep-current", "--recovery-home", recovery_home)
sync_devices(ann, bob, carol, ann)
time.sleep(3)  # The relay erases in the background.
alice.run("member", "remove", "ann")
sync_devices(*[alice, bob, carol] * 4)
exit_status, has_file = alice.sync_all().returncode, alice.read("counts.csv") == expected
problems = [problem["kind"] for problem in bob.get_json("status", expected=None)["problems"]]
report_result("Alice gets counts.csv", f"has the file: {has_file}, her sync exits {exit_status}, Bob's problems: {problems}", has_file)
