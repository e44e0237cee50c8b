# Bug: known-A6b
# Variants: --purge-first
"""PU-1, PU-6: the `restore --deleted-since` that a notice advises for unrelated deletions also brings back a purged file.

Carol deletes 30 photos by mistake, and Alice then purges landowners.pdf. Bob runs the command that his status advises.
The purged file returns on every device, and no output says that a purge was undone.
--purge-first purges before Carol's deletion, which shares the purge's notice. --control leaves out the file and its purge.
"""

import re
import shlex

from file_driver import *

IS_PURGE_FIRST = "--purge-first" in sys.argv
root = create_root()
alice, bob, carol = create_team(root, Relay(root), ["alice", "bob", "carol"])
for index in range(30):
    alice.write_file(f"photos/{index}.jpg", os.urandom(6000))
for index in range(40):
    alice.write_file(f"notes/{index}.txt", f"note {index}\n")
if not IS_CONTROL:
    alice.write_file("landowners.pdf", os.urandom(20_000))
sync_devices(alice, bob, carol)


def purge_file():
    if not IS_CONTROL:
        alice.run_command("purge", "landowners.pdf")
    sync_devices(alice, bob, carol)


if IS_PURGE_FIRST:
    purge_file()
shutil.rmtree(carol.directory / "photos")
sync_devices(carol, bob, alice)
if not IS_PURGE_FIRST:
    purge_file()
status_text = bob.run_command("status", expected=None).text
print(f"Bob's status:\n{status_text}")
advice = re.search(r"gannet (restore [^`\n]*--deleted-since \w+[^`\n]*)", status_text)
require_condition(advice, "the status advises no `restore --deleted-since`")
restore = bob.run_command(*shlex.split(advice[1]), expected=None)
print(f"{advice[0]}: {restore.text}")
sync_devices(bob)
alice_text = alice.run_command("sync", expected=None).text + "\n" + alice.run_command("status", expected=None).text
print(f"Alice's sync and status:\n{alice_text}")
sync_devices(carol)
holders = [device.name for device in (alice, bob, carol) if device.read_file("landowners.pdf")]
report_result(
    not holders and bob.read_file("photos/0.jpg") is not None,
    "the photos are back, and landowners.pdf stays purged",
    f"landowners.pdf is on {holders}; Alice's status {alice.get_status()}, "
    f"her `release list`: {alice.run_command('release', 'list').text!r}",
)
