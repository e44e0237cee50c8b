# Bug: theft-2
"""PU-7: a removal revives an erased version, and a writer commits its copy again. A new member must get the file from the relay
as soon as that writer's sync has exited with status 0, without a further sync.

--control: the removing admin syncs first, so nothing is revived.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, carol, dave = create_repository(root, relay, {"ann": "admin", "carol": "writer", "dave": "writer"})
newcomer = Device(root, "newcomer")
alice.run("member", "add", newcomer.key, "--name", "newcomer", "--role", "reader")
sync_devices(alice)
base = generate_bytes(0).hex("\n", 20).encode() + b"\n"
current = base + b"current\n"
carol.write("notes.txt", base + b"CONFIDENTIAL\n")
sync_devices(carol)
carol.write("notes.txt", current)
sync_devices(carol, ann)
ann.run("purge", "notes.txt", "--keep-current", "--recovery-home", recovery_home)
sync_devices(ann, carol, ann)
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "remove", "ann")
alice.run("sync", "--no-content")
# Dave has neither the original nor the copy, so he must fetch the copy, commit it and upload it.
dave.run("sync")
require(dave.read("notes.txt") == current, "Dave did not get the file")
exit_status = newcomer.try_run("clone", url, newcomer.directory).returncode
has_file = newcomer.read("notes.txt") == current
has_equal_history = newcomer.run("export-history").stdout == dave.run("export-history").stdout
report_result(
    "the new member gets Dave's history and notes.txt",
    f"has the history: {has_equal_history}, has the file: {has_file}, the clone exits {exit_status}",
    has_equal_history and has_file and exit_status == 0,
)
