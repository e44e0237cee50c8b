# Bug: access9-5
"""OR-4: repeating `invite revoke` admits a device as a writer, although an import had lowered its invitation to reader.

Bob joins. Alice, who has not received the join, imports the lower role and revokes the link. After a sync she repeats `invite revoke`,
which docs/members.md names as the way to admit him. --control: she revokes nothing, so her sync admits him.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice)
bob.join_invitation(link, "birds")
sync_devices(bob)
alice.import_rows(["Bob,,,,birds,reader"])
for _ in range(2):
    if not IS_CONTROL:
        alice.run("invite", "revoke", link)
    sync_devices(alice, alice)
bob.write("survey.txt", b"written by a reader")
sync_devices(bob, alice)
actual = (alice.get_role(bob, "birds"), alice.try_run("--repository", "birds", "cat", "survey.txt").stdout or None)
report_result("the role of Bob and his later file: ('reader', None)", actual, actual == ("reader", None))
