# Bug: page2-1
# Variants: --deleted --command
# Requires: chromium
"""Two people's rows merge, and a bad edit follows. No entry of the history restores both people's rows.

--deleted deletes the merged file instead. --command uses `restore --at`. --control: they take turns.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
path, base = "birds/counts.csv", "site,count\nAilsa,1\n"
if IS_CONTROL:
    alice.write_file(path, base + "Bass,2\nCopinsay,3\n")
else:
    edit_concurrently(alice, bob, path, base, base + "Bass,2\n", base + "Copinsay,3\n")
merged = alice.read_file(path)
require_condition(b"Bass" in merged and b"Copinsay" in merged, f"the rows did not merge: {merged}")
alice.sync_all()
if has_option("--deleted"):
    (alice.root / path).unlink()
else:
    alice.write_file(path, "site,count\nwrong,0\n")
alice.sync_all()
operations = alice.get_json("-C", "birds", "log", "counts.csv")["operations"]
if has_option("--command") or IS_CONTROL:
    state = operations[1]["id"] if IS_CONTROL else operations[0]["id"] + "^"
    alice.run_command("-C", "birds", "restore", "counts.csv", "--at", state, expected=None)
else:
    alice.start_daemon()
    browser = Browser(alice, repository="birds", screen="history", path="counts.csv")
    text = browser.wait_for_text("Restore this version")
    if "Restore the merged version" not in text or text.count("without the concurrent edits") != 2:
        report_result(False, "the merged version, and a remark on each of its two members", text)
    browser.activate_control("Restore the merged version")
    browser.confirm_dialog()
    browser.wait_for_action()
for device in (alice, bob):
    device.sync_all()
report_result(bob.read_file(path) == merged, merged, bob.read_file(path))
