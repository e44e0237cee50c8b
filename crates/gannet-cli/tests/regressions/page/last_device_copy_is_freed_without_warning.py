# Bug: page2-10
# Variants: --command
# Requires: chromium
"""Bob frees a file whose author has freed it too. Nothing says that the relay has the only copy.

--command uses `gannet evict`. --control: the author keeps it, so there is no warning.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
alice.write_file("birds/nest.jpg", generate_bytes(0, 50_000))
for device in (alice, bob):
    device.sync_all()
if not IS_CONTROL:
    alice.run_command("-C", "birds", "evict", "nest.jpg", "--trust-relay")
for device in (alice, bob):
    device.sync_all()
if has_option("--command"):
    text = bob.run_command("-C", "birds", "evict", "nest.jpg", "--dry-run").text
else:
    bob.start_daemon()
    browser = Browser(bob, repository="birds", screen="files")
    browser.activate_control("Free space: nest.jpg")
    text = browser.read_dialog()
report_result(("the only copy" in text) != IS_CONTROL, f"a warning: {not IS_CONTROL}", text)
