# Bug: access3-3
"""MB-9, BR-2: a second admin's `reconcile` repeats an import's lower role with its own stale cutoff, and excludes work.

--control: Ann syncs all repositories, and not only the directory.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
bob.write("survey.txt", b"synced before the role change")
sync_devices(bob, alice)
alice.import_rows(["Bob,,,,birds,reader"])
sync_devices(alice)
ann.run(*(("sync", "--all") if IS_CONTROL else ("--repository", "organization:galloway", "sync")))
ann.try_run("organization", "reconcile")
sync_devices(ann, alice)
actual = [alice.try_run("--repository", "birds", "cat", "survey.txt").returncode, ann.try_run("organization", "reconcile").returncode]
report_result("the exit statuses of `cat survey.txt` and of a later `reconcile`: [0, 0]", actual, actual == [0, 0])
