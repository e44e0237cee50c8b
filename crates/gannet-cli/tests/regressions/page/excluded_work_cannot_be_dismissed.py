# Bug: page2-8
# Variants: --command
# Requires: chromium
"""A removed laptop edits a file. Every member's page stays red, and each control accepts that edit.

--command uses `member dismiss`. Work that is excluded later must be reported again. --control: the laptop edits nothing.
"""

from page_driver import *

root, relay, alice, bob, carol = create_devices("alice", "bob", "carol")
alice.create_repository("birds", relay)
alice.write_file("birds/notes.txt", "412 pairs")
for device in (bob, carol):
    alice.invite_device(device, "birds", device.name)


def exclude_edit(device):
    if not IS_CONTROL:
        device.write_file("birds/notes.txt", f"by the thief of {device.name}")
        device.sync_all(expected=None)
    alice.run_command("-C", "birds", "member", "remove", device.key)
    alice.sync_all()


def list_excluded_files():
    problems = alice.get_json("-C", "birds", "status", expected=None)["problems"]
    return [file["detail"] for problem in problems if problem["kind"] == "excluded_by_removal" for file in problem["files"]]


exclude_edit(bob)
require_condition(bool(list_excluded_files()) != IS_CONTROL, "the edit is not excluded")
if has_option("--command"):
    alice.run_command("-C", "birds", "member", "dismiss", expected=None)
elif not IS_CONTROL:
    alice.start_daemon()
    browser = Browser(alice, repository="birds")
    text = browser.wait_for_text("Keep this work")
    if "Leave it out" not in text:
        report_result(False, "a control that leaves the work out", text)
    browser.activate_control("Leave it out")
    browser.confirm_dialog()
    browser.wait_for_text("You can disconnect")
    kill_process(alice.daemon)
if list_excluded_files() or alice.read_file("birds/notes.txt") != b"412 pairs":
    report_result(False, "no report, and the file unchanged", list_excluded_files())
exclude_edit(carol)
details = list_excluded_files()
report_result(len(details) == (not IS_CONTROL) and all("carol" in detail for detail in details), "only the later exclusion", details)
