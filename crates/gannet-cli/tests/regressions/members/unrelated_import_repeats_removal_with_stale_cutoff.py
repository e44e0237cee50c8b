# Bug: access3-3
# Variants: --reconcile
"""MB-11, BR-2: a second admin's unrelated import repeats a removal with its own stale cutoff, and excludes work that the removal kept.

Alice has Bob's file and runs `organization remove Bob`. Ann has synced only the directory since before that file, and imports Carol.
--reconcile runs `organization reconcile` instead. --control: Ann syncs all repositories.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
bob.write("survey.txt", b"synced before the removal")
sync_devices(bob, alice)
alice.run("organization", "remove", "Bob")
sync_devices(alice)


def has_survey():
    return alice.try_run("--repository", "birds", "cat", "survey.txt").returncode == 0


require(has_survey(), "the removal did not keep survey.txt")
ann.run(*(("sync", "--all") if IS_CONTROL else ("--repository", "organization:galloway", "sync")))
if "--reconcile" in sys.argv:
    ann.try_run("organization", "reconcile")
else:
    ann.import_rows(["Carol,,,,birds,reader"], expected=None)
sync_devices(ann, alice)
report_result("Alice has survey.txt: True", has_survey(), has_survey())
