# Bug: page-17
# Variants: --unreadable
# Requires: chromium
""" "Keep this work" fails after a removal by the recovery key, and no control takes that key.

--unreadable has the work under a content key that the remover lacks, and Status then reports nothing.
--control removes an ordinary writer, without the recovery key, and has the content key.
"""

from page_driver import *

RECOVERY_FIELD = "document.querySelector('[name=recovery_directory]')"
root, relay, laptop, tablet, bob = create_devices("laptop", "tablet", "bob")
recovery_home, recovery_options = create_recovery_key(root)
laptop.create_repository("birds", relay, *recovery_options)
laptop.invite_device(bob, "birds", "Bob")
laptop.run_command("-C", "birds", "member", "add", tablet.key, "--role", "admin", "--recovery-home", recovery_home)
laptop.sync_all()
tablet.run_command("clone", laptop.get_json("-C", "birds", "remote", "list")["remotes"][0]["url"], "birds")
uses_recovery_key = not IS_CONTROL and not has_option("--unreadable")
removed = laptop if uses_recovery_key else bob
if IS_CONTROL or uses_recovery_key:
    for device in (bob, laptop, tablet):
        device.sync_all()
removed.write_file("birds/late.txt", "9 chicks\n")
removed.sync_all()
tablet.run_command("-C", "birds", "member", "remove", removed.key, *(["--recovery-home", recovery_home] if uses_recovery_key else []))
if has_option("--unreadable"):
    tablet.sync_all(expected=None)
    kinds = [problem["kind"] for problem in tablet.get_json("-C", "birds", "status", expected=None)["problems"]]
    report_result("excluded_by_removal" in kinds, "the status reports excluded work", kinds)
tablet.start_daemon()
tablet.wait_for_problem("excluded_by_removal")

browser = Browser(tablet, repository="birds", screen="status")
browser.activate_control("Keep this work")
has_entered_key = False
while browser.wait_for_script(f"{DIALOG} || {IS_IDLE}"):
    if browser.evaluate_script(DIALOG):
        browser.confirm_dialog()
    elif not has_entered_key and browser.evaluate_script(f"Boolean({RECOVERY_FIELD})"):
        browser.fill_field("recovery_directory", str(recovery_home))
        browser.press_enter()
        has_entered_key = True
    else:
        break
message = browser.wait_for_action()
tablet.sync_all(expected=None)
content = tablet.run_command("-C", "birds", "cat", "late.txt", expected=None).stdout
report_result(content == b"9 chicks\n", "late.txt is kept", f"{content}, after {message!r}")
