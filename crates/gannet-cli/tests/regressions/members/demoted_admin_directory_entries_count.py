# Bug: access-24
"""OR-7: the directory counts the entries of a device that was lowered from admin to writer, and another admin's reconcile grants them.

--control: the device was a writer of the directory from the start.
"""

import json

from membership import *

root = set_up()
relay = Relay(root)
alice, carol = create_organization(root, relay), Device(root, "carol")
alice.import_rows([f"Carol,,{carol.key},,birds,reader"])
selector = ("--repository", "organization:galloway")
ann = Device(root, "ann")
link = get_link(alice.get_json("invite", "create", selector[1], "--role", "writer" if IS_CONTROL else "admin", "--name", "ann"))
sync_devices(alice)
ann.run("join", link, "--bare")
sync_devices(alice)
alice.run(*selector, "member", "role", "ann", "writer")
sync_devices(alice, ann)
path = next(line.split()[-1] for line in ann.run(*selector, "ls").stdout.decode().splitlines() if "roles/" in line)
entry = ann.run(*selector, "cat", path).stdout.decode()
ann.try_run(*selector, "apply", stdin=json.dumps({"path": path, "text": entry.replace("reader", "admin")}).encode())
sync_devices(ann, alice)
alice.run("organization", "reconcile")
role = alice.get_role(carol, "birds")
report_result("Carol stays a reader", f"role: {role}", role == "reader")
