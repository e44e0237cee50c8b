# Bug: access6-5
"""PU-6: a purge by an admin that lacks a content key omits the versions of that epoch, and does not say so.

Ann is added through a peer while Carol starts an epoch and edits the file. --control: Ann has the key, and nothing is omitted.
"""

from membership import *

root = set_up()
url, recovery_home, alice, carol, _ = create_repository(root, Relay(root), {"carol": "admin", "dave": "writer"})
alice.write("people.bin", generate_bytes(1))
sync_devices(alice, carol, alice)
ann = Device(root, "ann")
alice.run("member", "add", ann.key, "--role", "admin")
carol.run("member", "remove", "dave")
carol.write("people.bin", generate_bytes(2))
sync_devices(carol, *[alice, carol, alice] * IS_CONTROL)
server, peer_url = alice.serve()
identifier = url.split("?")[0].split("/")[-1]
ann.run("clone", peer_url if identifier in peer_url else peer_url.replace("?", f"/{identifier}?"), ann.directory)
driver.kill(server)
ann.try_run("sync", url)
result = ann.get_json("purge", "people.bin", "--recovery-home", recovery_home)
actual, expected = result["unexamined_paths"], [] if IS_CONTROL else ["people.bin"]
report_result(f"unexamined_paths: {expected}", actual, actual == expected)
