# Bug: private9-4
# Variants: --edit --damage
"""The stored refusal of an archive must end with its invitation, or with --edit its content. With --damage it is unreadable.

--control syncs no refused version first.
"""

import gzip

from membership import *

root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "reader"})
links = {name: get_link(alice.get_json("invite", "create", "--name", name)) for name in ("Ann", "Ben")}
readings = generate_bytes(1, 1 << 20)
alice.write("notes.gz", gzip.compress("\n".join(links.values()).encode() + b"\n" + readings))
if not IS_CONTROL:
    require(b"invitation link" in alice.sync_all().stderr, "the sync did not refuse notes.gz")
if "--damage" in sys.argv:
    for path in alice.directory.glob(".gannet/refusals/*"):
        path.write_bytes(b"{")
alice.run("invite", "revoke", "Ann")
sync_devices(alice, bob)
is_refused = bob.read("notes.gz") is None
if "--edit" in sys.argv:
    alice.write("notes.gz", gzip.compress(readings))
else:
    alice.run("invite", "revoke", "Ben")
sync_devices(alice, bob)
is_received = bob.read("notes.gz") == alice.read("notes.gz")
report_result("refused while a link is live, and then received", (is_refused, is_received), is_refused and is_received)
