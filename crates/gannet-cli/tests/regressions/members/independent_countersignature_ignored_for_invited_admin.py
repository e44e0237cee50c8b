# Bug: access-33
"""PU-1, PU-2: an admin that the recovery key added is documented as independent, but its countersignature has no effect
if the purging admin joined by an invitation. Both admins' `release list` is empty.

--control: the purging admin was added by key.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, carol = create_repository(root, relay, {"carol": "writer"})
carol.write("people.bin", generate_bytes(1))
sync_devices(carol, alice)
operation = get_head(carol, "people.bin")
ann, zed = Device(root, "ann"), Device(root, "zed")
alice.run("member", "add", zed.key, "--role", "admin", "--recovery-home", recovery_home)
if IS_CONTROL:
    alice.run("member", "add", ann.key, "--role", "admin")
    sync_devices(alice)
    ann.run("clone", url, ann.directory)
else:
    link = get_link(alice.get_json("invite", "create", "--role", "admin", "--name", "ann"))
    sync_devices(alice)
    ann.join_invitation(link, "birds")
ann.run("purge", "people.bin")
sync_devices(ann)
zed.run("clone", url, zed.directory)
approval = zed.run("release", "approve", "--all")
sync_devices(zed, carol, ann)
is_readable = carol.try_run("cat", "people.bin", "--at", operation).stdout == generate_bytes(1)
listings = [device.get_json("release", "list") for device in (ann, zed)]
releases = [listing["releases"] + listing.get("local_approvals", []) for listing in listings]
report_result(
    "Carol's device erases the content, or each admin's `release list` shows the release and its approval says that it is local",
    f"readable on Carol's device: {is_readable}, the admins' lists: {releases}",
    not is_readable or (all(releases) and b"on this device only" in approval.stderr),
)
