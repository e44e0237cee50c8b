# Bug: purge9-5
# Variants: --copy
"""PU-1: `incomplete_purge` names a path, and purging it again after the content key has arrived does not end it.

Ann is added through a peer while Carol starts an epoch and renames the file. --control: Ann has the key. --copy: Carol copies the file.
"""

from membership import *

root = set_up()
url, recovery_home, alice, carol, _ = create_repository(root, Relay(root), {"carol": "admin", "dave": "writer"})
alice.write("people.bin", generate_bytes(1))
sync_devices(alice, carol, alice)
ann = Device(root, "ann")
alice.run("member", "add", ann.key, "--role", "admin")
carol.run("member", "remove", "dave")
carol.write("moved.bin", generate_bytes(1))
if "--copy" not in sys.argv:
    (carol.directory / "people.bin").unlink()
sync_devices(carol, *[alice, carol, alice] * IS_CONTROL)
server, peer_url = alice.serve()
identifier = url.split("?")[0].split("/")[-1]
ann.run("clone", peer_url if identifier in peer_url else peer_url.replace("?", f"/{identifier}?"), ann.directory)
driver.kill(server)
ann.try_run("sync", url)
for _ in range(3):
    ann.run("purge", "people.bin", "--recovery-home", recovery_home)
    for device in (alice, ann, carol) * 3:
        device.try_run("sync", url)
    require(ann.read("moved.bin") == generate_bytes(1), "Ann did not get the content key")
paths = [blocker["path"] for blocker in ann.get_json("release", "list")["purge_blockers"]]
report_result("after three purges of people.bin, no blocker has that path", str(paths), "people.bin" not in paths)
