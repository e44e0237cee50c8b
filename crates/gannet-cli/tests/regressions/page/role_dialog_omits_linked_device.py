# Bug: page-8
# Variants: --promotion
# Requires: chromium
""" "Make reader" also lowers Bob's linked phone and ends his open invitation, and names neither.

--promotion then uses "Make writer", which leaves the phone a reader without saying so.
--control has no phone and no invitation.
"""

from page_driver import *

root, relay, alice, laptop, phone = create_devices("alice", "laptop", "phone")
alice.create_repository("birds", relay)
alice.invite_device(laptop, "birds", "Bob")
if not IS_CONTROL:
    laptop.link_device(phone)
    laptop.run_command("invite", "create", "birds", "--name", "Dana")
for device in (laptop, alice):
    device.sync_all()
invitation_count = alice.count_open_invitations("birds")
alice.start_daemon()
browser = Browser(alice, repository="birds", screen="members")
browser.activate_control("Make reader: Bob (laptop)")
question = browser.confirm_dialog()
browser.wait_for_action()
require_condition(alice.get_role("birds", laptop) == "reader", "the laptop was not lowered")
if has_option("--promotion"):
    browser.activate_control("Make writer: Bob (laptop)")
    question, invitation_count = browser.confirm_dialog(), alice.count_open_invitations("birds")
    browser.wait_for_action()
    require_condition(alice.get_role("birds", laptop) == "writer", "the laptop was not promoted")
role, ended_count = alice.get_role("birds", phone), invitation_count - alice.count_open_invitations("birds")
report_result(
    (role != "reader" or "phone" in question) and (ended_count == 0 or "Dana" in question),
    "the dialog names each device that ends as a reader, and each invitation that ends",
    f"the phone's role: {role}, ended invitations: {ended_count}, dialog: {question}",
)
