# Bug: files3-9
"""ST-2: each retry of a blocked removal counts as another received deletion, even if the files were only renamed.

--control closes the files before the syncs.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in range(10):
    alice.write_file(f"old/{index}.txt", f"content {index}")
sync_devices(alice, bob)
(alice.directory / "old").rename(alice.directory / "new")
sync_devices(alice)
with open(bob.directory / "old/0.txt", "a") as file:
    if IS_CONTROL:
        file.close()
    output = "\n".join(bob.run_command("sync").text for _ in range(12))
notices = [notice["message"] for notice in bob.get_json("status", expected=None)["notices"]]
report_result("Received the deletion" not in output + str(notices), "no notice, since nothing was deleted", notices or output[-300:])
