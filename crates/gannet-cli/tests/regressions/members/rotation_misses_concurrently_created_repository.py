# Bug: access-15
# Variants: --require-no-access
"""OR-8: a repository that a second admin creates before it learns of a rotation keeps the former key, and nothing reports that.

--control: the second admin syncs before its import.
--require-no-access does not accept a report: the former key must not read the file.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows(["Carol,,,,birds,writer"])
ann = add_organization_admin(root, relay, alice, "ann")
ann.run("--repository", "organization:galloway", "remote", "add", relay.url)
sync_devices(alice)
alice.run("organization", "rotate", "--succession-key", root / "key-home.succession.key", "--key-home", root / "key-2")
sync_devices(alice)
if IS_CONTROL:
    sync_devices(ann)
links = ann.import_rows(["Bob,,,,seals,writer"])
results = [ann.sync_all(), alice.sync_all(), alice.try_run("discover")]
for admin in (alice, ann):
    results += [admin.try_run("organization", "reconcile"), admin.sync_all(), admin.try_run("--repository", "seals", "status")]
is_reported = any(b"rotat" in result.stdout + result.stderr for result in results)
bob.join_invitation(links["Bob"], "seals")
bob.write("later.txt", b"written after the rotation")
sync_devices(bob)
former = Device(root, "former")
former.home = root / "key-home"
former.try_run("clone", bob.get_json("remote", "list")["remotes"][0]["url"], former.directory)
accepts_report = "--require-no-access" not in sys.argv
report_result(
    "the former key does not read later.txt" + (", or the admins are told to repeat the rotation" if accepts_report else ""),
    f"later.txt: {former.read('later.txt')}, reported: {is_reported}",
    former.read("later.txt") is None or (accepts_report and is_reported),
)
