# Bug: access-11
# Variants: --offline-author
"""PU-6, PU-7, ST-1: the admin who ran `purge --keep-current` is removed. The erased original becomes current, nobody commits
the copy again, and no device that lacks the file ever gets it, although its author is online.

--offline-author: only the relay can supply the copy.
--control: the removing admin syncs first.
"""

import time

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, carol = create_repository(root, relay, {"ann": "admin", "carol": "writer"})
base = generate_bytes(0).hex("\n", 20).encode() + b"\n"
carol.write("notes.txt", base + b"CONFIDENTIAL\n")
sync_devices(carol)
carol.write("notes.txt", base + b"current\n")
sync_devices(carol, ann)
ann.run("purge", "notes.txt", "--keep-current", "--recovery-home", recovery_home)
sync_devices(ann, carol, ann)
time.sleep(3)  # The relay erases in the background.
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "remove", "ann")
sync_devices(*([alice] if "--offline-author" in sys.argv else [alice, carol]) * 4)
exit_status, has_file = alice.sync_all().returncode, alice.read("notes.txt") == base + b"current\n"
report_result(
    "Alice gets the current notes.txt",
    f"has the file: {has_file}, her sync exits {exit_status}, the author's verdict after 4 syncs: {carol.get_json('status')['verdict']}",
    has_file,
)
