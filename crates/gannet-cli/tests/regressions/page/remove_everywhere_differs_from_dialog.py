# Bug: page-2
# Variants: --invitation
# Requires: chromium
"""The dialog of "Remove everywhere" says that Bob's laptop and phone leave `birds` and `seals`. The phone stays in `seals`.

The laptop linked the phone, which itself accepted the invitation to `seals`. --control lets the laptop accept it.
--invitation checks that the dialog names Bob's open invitation, which ends. Its control has no invitation.
"""

from page_driver import *

root, relay, alice, laptop, phone = create_devices("alice", "laptop", "phone")
for name in ("birds", "seals"):
    alice.create_repository(name, relay)
alice.invite_device(laptop, "birds", "Bob")
laptop.link_device(phone)
invitee = laptop if IS_CONTROL or has_option("--invitation") else phone
alice.invite_device(invitee, "seals", "Bob")
if has_option("--invitation") and not IS_CONTROL:
    laptop.run_command("invite", "create", "birds", "--name", "Dana")
for device in (invitee, laptop, invitee, alice):
    device.sync_all()
require_condition(all(alice.get_role("seals", device) for device in (laptop, phone)), "seals lacks one of Bob's devices")
invitation_count = alice.count_open_invitations("birds")

alice.start_daemon()
browser = Browser(alice, repository="birds", screen="members")
browser.activate_control("Remove everywhere: Bob (laptop)")
question = browser.confirm_dialog()
browser.wait_for_action()
require_condition(alice.get_role("birds", laptop) is None, "the laptop was not removed")
role, ended_count = alice.get_role("seals", phone), invitation_count - alice.count_open_invitations("birds")
report_result(
    (role is None or re.search(r"phone[^.]* stays[^.]* seals", question)) and (ended_count == 0 or "Dana" in question),
    "the dialog names each device that stays, and each invitation that ends",
    f"the phone's role in seals: {role}, ended invitations: {ended_count}, dialog: {question}",
)
