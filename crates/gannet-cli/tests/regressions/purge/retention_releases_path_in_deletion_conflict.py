# Bug: access-18
"""PU-4: retention releases the earlier versions of a path that `conflicts` lists as an edit against a deletion.

--control: the conflict is between two edits.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
for seed in range(3):
    alice.write("survey.bin", generate_bytes(seed))
    sync_devices(alice, bob, carol)
bob.write("survey.bin", generate_bytes(10))
if IS_CONTROL:
    carol.write("survey.bin", generate_bytes(11))
else:
    (carol.directory / "survey.bin").unlink()
sync_devices(bob, carol, alice)
require(b"survey.bin" in alice.run("conflicts").stdout, "survey.bin is not in conflict")
released_count = alice.get_json("retention", "set", "--versions", 1)["versions_released"]
report_result("versions_released=0", f"versions_released={released_count}", released_count == 0)
