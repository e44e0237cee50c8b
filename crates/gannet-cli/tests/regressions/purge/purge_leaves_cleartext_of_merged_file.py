# Bug: access6-3
"""PU-1: after `purge`, and after the sync that applies it elsewhere, the home still has the cleartext of a merged file.

--control: the edits are not concurrent, so nothing is merged.
"""

from membership import *

root = set_up()
_, recovery_home, alice, bob = create_repository(root, Relay(root), {"bob": "writer"})
rows = "id,name\n" + "".join(f"{index},CONFIDENTIAL{index}\n" for index in range(2000))
alice.write("people.csv", rows.encode())
sync_devices(alice, bob)
alice.write("people.csv", (rows + "5000,new\n").encode())
sync_devices(alice, *[bob] * IS_CONTROL)
bob.write("people.csv", bob.read("people.csv").replace(b"\n7,CONFIDENTIAL7\n", b"\n7,corrected\n"))
sync_devices(bob, alice)
require(b"corrected" in alice.read("people.csv") and b"5000,new" in alice.read("people.csv"), "an edit is missing")


def list_cleartext_paths(device):
    return [str(path.relative_to(root)) for path in device.root.rglob("*") if path.is_file() and b"CONFIDENTIAL" in path.read_bytes()]


alice.run("purge", "people.csv", "--recovery-home", recovery_home)
paths = list_cleartext_paths(alice)
sync_devices(alice, bob)
paths += list_cleartext_paths(bob)
report_result("no file has the purged rows", paths, not paths)
