# Bug: grants8-3
# Variants: --organization-key --concurrent
"""An ended invitation that a removed admin knows admits nobody, and the link that replaces it works (OR-7, MB-11).

--organization-key signs the removal with the organization's key. With --concurrent, a third admin grants the invitation again
before it receives the removal, and `reconcile` must end it. With --control, it has not ended when the admin is removed.
"""

from membership import *

root = set_up()
relay = Relay(root)
admin, stranger, carol = create_organization(root, relay), Device(root, "stranger"), Device(root, "carol")
admin.import_rows([",,,crew,birds,reader"])
is_concurrent = "--concurrent" in sys.argv
other_admin = add_organization_admin(root, relay, admin, "bea") if is_concurrent else admin
former_admin = add_organization_admin(root, relay, admin, "ann")
carol_row = "Carol,,,,birds,writer"
link = admin.import_rows([carol_row])["Carol"]
if not IS_CONTROL:
    admin.import_rows(["Carol,,,,birds,none"])
sync_devices(admin, former_admin, other_admin)
if is_concurrent:
    other_admin.import_rows([carol_row])
admin.run(
    "member", "remove", former_admin.key, "--all", *(["--recovery-home", root / "key-home"] if "--organization-key" in sys.argv else [])
)
sync_devices(admin, other_admin, admin)
if is_concurrent:
    admin.run("organization", "reconcile")
    new_link = None
else:
    new_link = admin.import_rows([carol_row])["Carol"]
sync_devices(admin)
has_stranger_joined = stranger.try_run("join", link, "--bare").returncode == 0
new_link = new_link or admin.import_rows([carol_row]).get("Carol")
sync_devices(admin)
actual = (has_stranger_joined, new_link is not None and carol.try_run("join", new_link, "--bare").returncode == 0)
report_result("whether the former and the new link admit a device: (False, True)", actual, actual == (False, True))
