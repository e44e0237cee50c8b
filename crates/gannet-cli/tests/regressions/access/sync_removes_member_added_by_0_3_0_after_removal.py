# Bug: access2-7
# Requires: GANNET_0_3_0
"""MB-12: Ann, on 0.3.0, receives `member remove Bob --all` and then adds Bob to `seals`, which the directory lists for him.
Alice's plain sync removes him at the directory's next change.

--control: Ann has upgraded.
"""

import pathlib

from common import *

driver, new_binary = sys.modules["driver"], harness.BINARY
root = set_up()
relay = Relay(root)
alice, bob, carol = create_organization(root, relay), Device(root, "bob"), Device(root, "carol")
alice.import_rows([f"Bob,,{bob.key},,birds,writer", f"Carol,,{carol.key},,seals,writer"])
ann_binary = new_binary if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
ann = Device(root, "ann")


def run_as_ann(*arguments):
    driver.BINARY = ann_binary
    result = ann.run(*arguments)
    driver.BINARY = new_binary
    return result


link = get_link(alice.get_json("invite", "create", "organization:galloway", "--role", "admin", "--name", "ann"))
sync_devices(alice)
run_as_ann("join", link, "--bare")
sync_devices(alice)
alice.run("organization", "reconcile")
sync_devices(alice)
run_as_ann("discover")
alice.run("member", "remove", "Bob", "--all")
alice.import_rows(["Bob,,,,seals,writer"])
sync_devices(alice)
require(alice.get_role(bob, "seals") is None, "the import granted seals to the removed key")
run_as_ann("sync", "--all")
run_as_ann("--repository", "seals", "member", "add", bob.key, "--name", "Bob")
run_as_ann("sync", "--all")
sync_devices(alice)
run_as_ann("organization", "remove", "Carol")
run_as_ann("sync", "--all")
sync_devices(alice, alice)
role = alice.get_role(bob, "seals")
report_result("Bob's role in seals: writer", role, role == "writer")
