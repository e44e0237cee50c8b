# Bug: access-15
# Requires: GANNET_0_3_0
"""OR-8: the former organization key removes a member of a repository that was created concurrently with the rotation.

Dave, a reader on 0.3.0, has that key. Both admins have synced and run `reconcile` before he uses it.
--control: the second admin syncs before its import.
"""

import pathlib

from common import *

driver = sys.modules["driver"]
root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows(["Carol,,,,birds,writer"])
ann = add_organization_admin(root, relay, alice, "ann")
ann.run("--repository", "organization:galloway", "remote", "add", relay.url)
sync_devices(alice)
alice.run("organization", "rotate", "--succession-key", root / "key-home.succession.key", "--key-home", root / "key-2")
sync_devices(alice, *([ann] if IS_CONTROL else []))
links = ann.import_rows(["Bob,,,,seals,writer", "Dave,,,,seals,reader"])
sync_devices(ann, alice)
alice.try_run("discover")
for admin in (alice, ann):
    admin.try_run("organization", "reconcile")
    sync_devices(admin)
bob.join_invitation(links["Bob"], "seals")
sync_devices(bob, ann)
require(ann.get_role(bob, "seals") == "writer", "Bob did not join")
new_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
dave = Device(root, "dave")
dave.join_invitation(links["Dave"], "seals")
dave.try_run("member", "remove", bob.key, "--recovery-home", root / "key-home")
sync_devices(dave)
driver.BINARY = new_binary
sync_devices(ann)
role = ann.get_role(bob, "seals")
report_result("Bob's role in seals: writer", role, role == "writer")
