# Bug: page2-9
# Variants: --command --unnamed --link
"""A member pastes a link that was made for somebody else. She is renamed, takes its role and uses it up, with no question.

--command uses `gannet join`. --unnamed and --link use an invitation without a name, and another person's device link.
--control: the link names her, and adds a repository.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
alice.create_repository("seals", relay)
if IS_CONTROL:
    arguments = ["invite", "create", "birds", "seals", "--name", "bob"]
elif has_option("--link"):
    arguments = ["device", "link"]
else:
    arguments = ["invite", "create", "birds", *([] if has_option("--unnamed") else ["--name", "Carol", "--role", "admin"])]
link = alice.get_json(*arguments)["invitation"]
alice.sync_all()
bob.start_daemon()


def join_repositories(is_confirmed):
    if has_option("--command"):
        return bob.run_command("join", link, "--into", bob.root, *["--force"] * is_confirmed, expected=None).returncode == 0
    flags = {"accepts_other_invitee": "true"} if is_confirmed else {}
    status, body = bob.call_page("POST", "join", invitation=link, directory=bob.root, member_name="Bob", **flags)
    require_condition(status in (200, 409), f"join returned {status}: {body}")
    return status == 200


has_joined = join_repositories(False)
alice.sync_all()
if has_joined or IS_CONTROL or alice.count_open_invitations("birds") != 1:
    report_result(has_joined and IS_CONTROL, f"she joins with no question: {IS_CONTROL}", has_joined)
has_joined = join_repositories(True)
alice.sync_all()
report_result(has_joined and alice.count_open_invitations("birds") == 0, "she joins once she has confirmed", has_joined)
