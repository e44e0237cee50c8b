# Bug: clients2-7
"""A script reads its own version of a CSV file, the merge with a colleague's appears, and the script applies with a later base.

Expected: the colleague's row stays in the file.
--control: the base is the file's `operation_id` from `ls --json`.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (ann, ben) = create_team(root, relay.url, ["ann", "ben"])


def apply_text(device, path, text):
    return device.get_json("apply", stdin=json.dumps({"path": path, "text": text}).encode())["operation_ids"][0]


apply_text(ann, "counts.csv", "id,species\n1,gannet\n")
for device in (ann, ben):
    device.run("sync")
text = "id,species\n1,gannet\n2,tern\n"
own_version = apply_text(ann, "counts.csv", text)
apply_text(ben, "counts.csv", "id,species\n1,gannet\n3,shag\n")
for device in (ben, ann):
    device.run("sync")
later_operation = apply_text(ann, "reading.json", "{}")
line = {"path": "counts.csv", "text": text + "4,skua\n", "base": own_version if IS_CONTROL else later_operation}
ann.run("apply", stdin=json.dumps(line).encode(), expected=(0, 1))
for device in (ann, ben):
    device.run("sync")
report_result("Ben's row in counts.csv", ben.read_file("counts.csv"), b"3,shag" in ben.read_file("counts.csv"))
