# Bug: clients2-7
"""During a conflict, a script reads its own version with `cat`, and applies an edit whose base is the latest operation.

Expected: the colleague's version, which the script never read, stays in the file or in a conflict copy.
--control: the base is the file's `operation_id` from `ls --json`.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (ann, ben) = create_team(root, relay.url, ["ann", "ben"])


def apply_text(device, path, text, **fields):
    line = json.dumps({"path": path, "text": text, **fields})
    return device.get_json("apply", stdin=line.encode())["operation_ids"][0]


apply_text(ann, "notes.txt", "base\n")
for device in (ann, ben, ann, ben):
    device.run("sync")
apply_text(ann, "notes.txt", "ann's observation\n")
# Ben's version has the greater depth, so it is the highest.
for index in range(5):
    apply_text(ben, "notes.txt", f"ben's observation {index}\n")
ben.run("sync")
ann.run("sync")
base = apply_text(ann, "reading.json", "{}")
text = ann.run("cat", "notes.txt").stdout.decode()
require(text == "ann's observation\n", f"cat printed {text!r}, expected this device's version")
if IS_CONTROL:
    base = ann.get_json("ls", "notes.txt")["files"][0]["operation_id"]
line = json.dumps({"path": "notes.txt", "text": text + "ann's addition\n", "base": base})
ann.run("apply", stdin=line.encode(), expected=(0, 1))
ann.run("sync")
ben.run("sync")
contents = {path: ben.read_file(path) for path in ben.get_tree() if path.startswith("notes")}
report_result("Ben's observation in one of his files", contents, any(b"ben's" in text for text in contents.values()))
