# Bug: page-9
"""After an older version is restored over a merged CSV file, no entry of History gives the replaced file back.

--control makes the two edits one after the other.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
base = "nest,eggs,site\n1,2,north\n2,3,east\n3,1,south\n4,2,west\n"
first, second = base.replace("1,2,north", "1,5,north"), base.replace("4,2,west", "4,6,west")
merged = first.replace("4,2,west", "4,6,west")
if IS_CONTROL:
    for content in (base, first, merged):
        alice.write_file("birds/nests.csv", content)
        alice.sync_all()
else:
    edit_concurrently(alice, bob, "birds/nests.csv", base, first, second)
require_condition(alice.read_file("birds/nests.csv") == merged.encode(), "the edits were not merged")
alice.start_daemon()
parameters = {"repository": alice.get_repository_id("birds"), "path": "nests.csv"}


def restore_version(operation):
    alice.query_page("restore", "POST", at=operation["id"], **parameters)
    return alice.read_file("birds/nests.csv").decode()


require_condition(restore_version(alice.query_page("history", **parameters)["operations"][-1]) == base, "the base was not restored")
versions = [restore_version(operation) for operation in alice.query_page("history", **parameters)["operations"]]
report_result(merged in versions, f"one entry gives {merged!r}", versions)
