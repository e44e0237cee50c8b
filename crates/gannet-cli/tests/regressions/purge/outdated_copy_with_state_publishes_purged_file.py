# Bug: adopt12-2
"""A new member clones into an outdated copy of a colleague's directory, which includes `.gannet/`.
Files that were updated, deleted or purged since must not return, and there must be no conflict.

--control leaves `.gannet/` out of the copy.
"""

import shutil

from membership import *

root = set_up()
url, _, alice = create_repository(root, Relay(root), {})
for index in range(10):
    alice.write(f"survey-{index}.bin", generate_bytes(index))
alice.run("sync")
bob = Device(root, "bob")
shutil.copytree(alice.directory, bob.directory, ignore=shutil.ignore_patterns(".gannet") if IS_CONTROL else None)
alice.write("survey-0.bin", generate_bytes(10))
(alice.directory / "survey-1.bin").unlink()
alice.run("commit")
alice.run("purge", "survey-2.bin")
alice.run("member", "add", bob.key)
alice.run("sync")
expected = alice.get_tree()
bob.run("clone", url, bob.directory)
sync_devices(bob, alice)
actual = sorted(alice.get_tree().keys() - expected.keys())
report_result("the files that have returned: []", actual, alice.get_tree() == expected)
