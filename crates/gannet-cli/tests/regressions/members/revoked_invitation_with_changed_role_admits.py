# Bug: grants8-1
# Variants: --lowered --second-admin
"""After an import changes the role of an open invitation, `invite revoke` must end its link (MB-3).

--lowered changes the role from writer to reader. With --second-admin, another admin runs `invite revoke`.
With --control, the second import repeats the first role.
"""

from membership import *

root = set_up()
relay = Relay(root)
admin, stranger = create_organization(root, relay), Device(root, "stranger")
admin.import_rows([",,,crew,birds,reader"])
revoker = add_organization_admin(root, relay, admin, "ann") if "--second-admin" in sys.argv else admin
first_role, second_role = ("writer", "reader") if "--lowered" in sys.argv else ("reader", "writer")
link = admin.import_rows([f"Carol,,,,birds,{first_role}"])["Carol"]
admin.import_rows([f"Carol,,,,birds,{first_role if IS_CONTROL else second_role}"])
sync_devices(admin, revoker)
revocation = revoker.try_run("invite", "revoke", link)
revoker.run("sync", "--all")
states = [item["state"] for item in revoker.get_json("invite", "list")["invitations"] if item["name"] == "Carol"]
join_status = stranger.try_run("join", link, "--bare").returncode
report_result(
    "`invite revoke` exits 0, the invitation is revoked, and `join` fails",
    f"status {revocation.returncode} with {revocation.stdout + revocation.stderr!r}, states {states}, `join` status {join_status}",
    revocation.returncode == 0 and states == ["revoked"] and join_status != 0,
)
