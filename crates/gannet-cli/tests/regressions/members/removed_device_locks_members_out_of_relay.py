# Bug: input6-1
# Variants: --before-removal --token
"""A reader's grant names the relay's key. Once that grant is beyond a cutoff, no member syncs with the relay again.

`relay_grant.bundle` has that one unbound Grant of mock-reader.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if "--token" not in sys.argv:
    for device in (alice, bob):
        remote = device.get_json("remote", "list")["remotes"][0]
        device.run("remote", "remove", remote["name"])
        device.run("remote", "add", remote["url"].split("&token")[0])
        device.run("sync")
is_early = "--before-removal" in sys.argv
if is_early and not IS_CONTROL:
    alice.apply_bundle("relay_grant")
alice.run("member", "remove", "mock-reader", "--cutoff", "none")
if not is_early:
    alice.run("sync")
    if not IS_CONTROL:
        alice.apply_bundle("relay_grant")
alice.write("notes.txt", b"notes")
result = alice.run("sync", expected=None)
sync_devices(bob)
report_result(
    "sync exits 0 and bob has notes.txt",
    f"status {result.returncode}, bob has {sorted(bob.get_tree())}: {result.stderr[-300:]!r}",
    result.returncode == 0 and bob.has_content(b"notes"),
)
