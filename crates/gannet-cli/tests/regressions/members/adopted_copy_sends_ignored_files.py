# Bug: private12-2
# Variants: --join
"""A device clones into a copy that lacks the repository's `.gannetignore`, as after `cp -r DIR/*`. The files that it ignores must stay private.

--join uses `join --adopt`. --control copies the `.gannetignore` too.
"""

import shutil

from membership import *

root = set_up()
url, _, alice = create_repository(root, Relay(root), {})
for index in range(10):
    alice.write(f"survey-{index}.bin", generate_bytes(index))
alice.write(".gannetignore", b"*.key\n")
alice.write("private.key", b"private")
alice.run("sync")
bob = Device(root, "bob")
copy_path = bob.root / "birds"
shutil.copytree(alice.directory, copy_path, ignore=shutil.ignore_patterns(".gannet" if IS_CONTROL else ".*"))
if "--join" in sys.argv:
    link = get_link(alice.get_json("invite", "create"))
    alice.run("sync")
    bob.join_invitation(link, "birds", "--adopt")
else:
    alice.run("member", "add", bob.key)
    alice.run("sync")
    bob.run("clone", url, copy_path)
    bob.directory = copy_path
sync_devices(bob, alice)
require(bob.read(".gannetignore") == b"*.key\n", "the .gannetignore did not arrive")
actual = alice.try_run("cat", "private.key").stdout
report_result("the repository has no private.key", actual, actual == b"")
