# Bug: remainders-3
"""PU-1, ST-5: the removal of an admin cancels its approved purge after the content was erased. The file returns to the tree,
and every sync exits 3 although no replica has the content.
The content is never uploaded, so the result does not depend on when the relay erases.

--control: the remover syncs before the removal.
"""

from membership import *

root = set_up()
_, recovery_home, alice, ann, bob = create_repository(root, Relay(root), {"ann": "admin", "bob": "writer"})
bob.write("people.bin", generate_bytes(1))
for device in (bob, ann, alice):
    device.run("sync", "--no-content")
ann.run("purge", "people.bin", "--recovery-home", recovery_home)
for device in (ann, bob, bob, *([alice] if IS_CONTROL else [])):
    device.run("sync", "--no-content")
alice.run("member", "remove", "ann")
sync_devices(*[alice, bob] * 3)
status = bob.get_json("status")
actual = (bob.try_run("sync").returncode, status["verdict"], [problem["kind"] for problem in status["problems"]])
report_result("`sync` exits 0, and no file waits for content", actual, actual[0] == 0 and "waiting_for_content" not in actual[2])
