# Bug: access4-5
"""OR-4: an import that ends one repository of an invitation and raises its role in another keeps a join that has not arrived.

Bob joins `seals` and syncs a file. Alice, who has not synced, imports `none` for `birds` and `admin` for `seals`.
--control: the import keeps `writer` for `seals`.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
link = alice.import_rows(["bob,,,,birds;seals,writer"])["bob"]
sync_devices(alice)
bob.join_invitation(link, "seals")
bob.write("survey.txt", b"synced before the import")
sync_devices(bob)
role = "writer" if IS_CONTROL else "admin"
alice.import_rows(["bob,,,,birds,none", f"bob,,,,seals,{role}"])
sync_devices(alice, alice, bob)
alice.run("organization", "reconcile")
sync_devices(alice, bob)
actual = (alice.get_role(bob, "seals"), alice.try_run("--repository", "seals", "cat", "survey.txt").returncode == 0)
report_result(f"Bob's role in `seals`, and whether it has his file: {(role, True)}", actual, actual == (role, True))
