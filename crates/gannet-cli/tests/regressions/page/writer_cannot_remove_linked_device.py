# Bug: page2-12
# Requires: chromium
"""A writer's page has no control that removes the tablet which she linked, although the library permits that.

--control: the tablet is another person's, so there is none.
"""

from page_driver import *

root, relay, alice, bob, tablet = create_devices("alice", "bob", "tablet")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
(alice if IS_CONTROL else bob).link_device(tablet)
bob.sync_all()
bob.start_daemon()
browser = Browser(bob, repository="birds", screen="members")
text = browser.wait_for_text("tablet")
if IS_CONTROL or "Remove everywhere" not in text:
    report_result(IS_CONTROL and "Remove" not in text, f"a control that removes the tablet: {not IS_CONTROL}", text)
browser.activate_control("Remove everywhere: Bob (tablet)")
browser.confirm_dialog()
message = browser.wait_for_action()
report_result(bob.get_role("birds", tablet) is None and text.count("Remove everywhere") == 1, "only the tablet is removed", message)
