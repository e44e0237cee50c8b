# Bug: grants8-3
# Variants: --replace --restore
"""An import ends an unused invitation, an admin who knows its link is removed, and the person is listed again (OR-7, MB-11).

That link must admit nobody. --replace ends the invitation by omission, and --restore by `organization remove`.
With --control, the invitation is open when the admin is removed.
"""

from membership import *

root = set_up()
relay = Relay(root)
admin, stranger = create_organization(root, relay), Device(root, "stranger")
other_row, carol_row = ",,,crew,birds,reader", "Carol,,,,birds,writer"
admin.import_rows([other_row])
former_admin = add_organization_admin(root, relay, admin, "ann")
admin.import_rows([carol_row])
sync_devices(admin, former_admin)
link = former_admin.import_rows([carol_row])["Carol"]
sync_devices(former_admin, admin)
is_restored = "--restore" in sys.argv and not IS_CONTROL
if is_restored:
    admin.run("organization", "remove", "Carol")
elif "--replace" in sys.argv and not IS_CONTROL:
    admin.import_rows([other_row, "Dan,,,,birds,reader"], "--replace")
elif not IS_CONTROL:
    admin.import_rows(["Carol,,,,birds,none"])
admin.run("member", "remove", former_admin.key, "--all")
admin.run("sync", "--all")
if is_restored:
    admin.run("organization", "restore", "Carol")
new_link = admin.import_rows([carol_row]).get("Carol")
admin.run("sync", "--all")
join_status = stranger.try_run("join", link, "--bare").returncode
report_result(
    "`join` fails with the link that the removed admin knows",
    f"`join` status {join_status}; the last import printed the same link: {new_link == link}",
    join_status != 0,
)
