# Bug: access3-6
"""OR-6, BR-2: the remover's plain `sync` of one repository revokes a person whom another admin has restored since.

Alice removes Bob, and his group later gets `seals`. Ann, who knows both, runs `organization restore Bob`. Alice then syncs
`seals` alone. --control: she syncs all repositories.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows([",,,crew,birds,writer", "Bob,,,crew,,"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "seals")
ann = add_organization_admin(root, relay, alice, "ann")
alice.run("organization", "remove", "Bob")
alice.import_rows([",,,crew,birds;seals,writer"])
sync_devices(alice)
ann.run("discover")
sync_devices(ann)
ann.run("organization", "restore", "Bob")
sync_devices(ann)
sync_devices(bob)
bob.run("discover")
require(ann.get_role(bob, "seals") == "writer" and bob.directory.exists(), "the restore did not give Bob seals")
bob.write("survey.txt", b"written after the restore")
bob.run("commit")

alice.run(*(("sync", "--all") if IS_CONTROL else ("--repository", "seals", "sync")))
sync_devices(alice, bob, ann, alice, ann)
actual = (ann.get_role(bob, "seals"), ann.try_run("--repository", "seals", "cat", "survey.txt").returncode == 0)
report_result("Bob's role in seals, and whether it has his file: ('writer', True)", actual, actual == ("writer", True))
