# Bug: page-1
# Variants: --new-device
# Requires: chromium
"""A linked tablet that removes the lost creator with the recovery key is removed too, so no admin device is left.

--new-device removes the creator from a third device, whose dialog does not name the tablet that is removed with it.
--control invites the tablet as an admin, without a link.
"""

from page_driver import *

root, relay, laptop, tablet, spare = create_devices("laptop", "tablet", "spare")
recovery_home, recovery_options = create_recovery_key(root)
laptop.create_repository("birds", relay, *recovery_options)
laptop.run_command("device", "name", "laptop")
if IS_CONTROL:
    laptop.invite_device(tablet, "birds", "Bob", "admin")
else:
    laptop.link_device(tablet)
remover = spare if has_option("--new-device") else tablet
remover.start_daemon()
if remover is spare:
    spare.query_page("recover", "POST", recovery_directory=recovery_home, relay_address=relay.url, directory=spare.root, member_name="Al")

browser = Browser(remover, repository="birds", screen="members")
browser.activate_control("Remove with the recovery key: Alice (laptop)")
browser.fill_field("recovery_directory", str(recovery_home))
browser.press_enter()
question = browser.confirm_dialog()
browser.wait_for_action()
require_condition(remover.get_role("birds", laptop) is None, "the laptop was not removed")
role = remover.get_role("birds", tablet)
report_result(
    role == "admin" or (remover is spare and "tablet" in question),
    "the tablet stays an admin, or another device's dialog names it",
    f"role: {role}, dialog: {question}",
)
