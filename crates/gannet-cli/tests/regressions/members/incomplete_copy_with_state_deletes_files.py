# Bug: adopt12-1
# Variants: --join
"""A new member clones into an interrupted copy of a colleague's directory, which includes `.gannet/`. One file is missing and one is truncated.
Both must stay whole on the colleague's device.

--join uses `join --adopt`. --control leaves `.gannet/` out of the copy.
"""

import shutil

from membership import *

root = set_up()
url, _, alice = create_repository(root, Relay(root), {})
for index in range(10):
    alice.write(f"survey-{index}.bin", generate_bytes(index))
alice.run("sync")
bob = Device(root, "bob")
copy_path = bob.root / "birds"
shutil.copytree(alice.directory, copy_path, ignore=shutil.ignore_patterns(".gannet") if IS_CONTROL else None)
(copy_path / "survey-9.bin").unlink()
os.truncate(copy_path / "survey-8.bin", 8192)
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
actual = [index for index in range(10) if not alice.has_content(generate_bytes(index))]
report_result("the indexes of the files that the colleague has lost: []", (actual, alice.get_json("status")["verdict"]), not actual)
