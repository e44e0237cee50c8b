# Bug: upgrade6-9
"""ST-1: a file with an open invitation link is never committed, but `status` has the verdict `pending` and advises a sync.

--control writes no link.
"""

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (admin,) = create_team(root, relay.url, ["admin"])
invitation = admin.get_json("invite", "create", "--name", "Bob")
link = next(value for value in invitation.values() if str(value).startswith("gannet://join/"))
admin.write_file("todo.txt", f"send {'the link' if IS_CONTROL else link} to Bob\n".encode())
exit_statuses = [admin.run("sync", expected=None).returncode for _ in range(2)]
report_result(
    admin.get_verdict()[0] != "pending",
    "a verdict other than `pending` after two syncs",
    f"{admin.get_verdict()}, exit_statuses={exit_statuses}; status: {describe_result(admin.run('status'))}",
)
