# Bug: page2-11
# Requires: chromium
"""A reader edits a file. Its row says "Held by relay", although the edit is only here.

--control edits nothing.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob", "reader")
alice.write_file("birds/notes.txt", "412 pairs")
for device in (alice, bob):
    device.sync_all()
if not IS_CONTROL:
    bob.write_file("birds/notes.txt", "413 pairs, and one chick")
bob.start_daemon()
text = Browser(bob, repository="birds", screen="files").wait_for_text("notes.txt")
is_correct = ("Held by relay" in text) == IS_CONTROL and ("only on this device" in text) != IS_CONTROL
report_result(is_correct, f"the row says that the edit is only here: {not IS_CONTROL}", text)
