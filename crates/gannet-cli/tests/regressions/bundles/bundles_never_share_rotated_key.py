# Bug: operator-13
"""SI-5: with bundles alone, a member that was added concurrently with a removal never gets the new content key.

--control runs an offline `gannet sync` on the admin before each bundle.
"""

from relay_driver import *

root = set_up()
first_admin, second_admin, removed_member, new_member = [Device(root, name) for name in ["first-admin", "second-admin", "removed", "new"]]
first_admin.run("init", first_admin.directory)
first_admin.run("member", "add", second_admin.key, "--role", "admin")
first_admin.run("member", "add", removed_member.key)


def transfer_bundle(sender, recipient):
    recipient.directory.mkdir(exist_ok=True)
    if IS_CONTROL and sender is first_admin:
        sender.run("sync")
    sender.run("bundle", "create", root / "survey.bundle")
    return recipient.run("bundle", "apply", root / "survey.bundle", expected=None)


transfer_bundle(first_admin, second_admin)
first_admin.run("member", "add", new_member.key)
second_admin.run("member", "remove", removed_member.key)
second_admin.write_file("notes.txt", b"written after the removal")
for _ in range(3):
    transfer_bundle(second_admin, first_admin)
    transfer_bundle(first_admin, second_admin)
    result = transfer_bundle(first_admin, new_member)
    transfer_bundle(new_member, first_admin)

report_result(
    new_member.read_file("notes.txt") is not None,
    "the new member has notes.txt after 12 bundles",
    f"its files are {sorted(new_member.get_tree())}, its status is {new_member.get_verdict()}, "
    f"and its last apply {describe_result(result)}",
)
