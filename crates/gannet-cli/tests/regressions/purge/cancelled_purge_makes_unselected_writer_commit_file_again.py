# Bug: access3-9
"""WD-16, OF-9, PU-7: after a removal cancels an unapproved `purge --keep-current`, a writer that has not selected the file
downloads it and commits it again, although nothing was erased. The offline edit of its only editor becomes a conflict.

--control: Ann does not purge.
"""

from membership import *

root = set_up()
relay, base = Relay(root), generate_bytes(1, 2_000_000)
url, recovery_home, alice, ann, bob, carol = create_repository(root, relay, {"ann": "admin", "bob": "writer", "carol": "writer"})
carol.run("unpin", "*.bin")
bob.write("survey.bin", base)
sync_devices(bob)
bob.write("survey.bin", base + b"first")
sync_devices(bob, ann, alice, carol)
if not IS_CONTROL:
    ann.run("purge", "survey.bin", "--keep-current")
sync_devices(ann)
bob.write("survey.bin", base + b"first second")
bob.run("commit")
alice.run("member", "remove", "ann")
sync_devices(alice)
received_bytes = sum(carol.get_json("sync")["bytes_received"] for _ in range(2))
sync_devices(bob)
report_result(
    "Carol receives less than 100 kB, and Bob has only survey.bin",
    f"{received_bytes} bytes, {sorted(bob.get_tree())}",
    received_bytes < 100_000 and list(bob.get_tree()) == ["survey.bin"],
)
