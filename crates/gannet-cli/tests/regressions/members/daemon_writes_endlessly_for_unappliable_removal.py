# Bug: access2-3
"""An idle daemon writes no operations, also if the directory records a removal that this admin cannot apply.

Bob is an admin of `birds` who outranks Ann. Ann runs `organization remove Bob`, which fails for her rank.
Her daemon then runs for 10 s. --control: Bob is a writer.
"""

import time

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows([f"Bob,,,,birds,{'writer' if IS_CONTROL else 'admin'}"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
ann.try_run("organization", "remove", "Bob")
sync_devices(ann, ann)


def count_operations():
    return len(ann.get_json("--repository", "organization:galloway", "log", "--limit", 100000)["operations"])


before = count_operations()
daemon = ann.spawn("--home", ann.home, "daemon", "--no-discovery")
time.sleep(10)
driver.kill(daemon)
new_count = count_operations() - before
report_result("at most 3 new operations in the directory", new_count, new_count <= 3)
