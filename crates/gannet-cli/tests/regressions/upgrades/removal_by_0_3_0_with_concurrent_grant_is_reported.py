# Bug: access2-1
# Requires: GANNET_0_3_0
"""MB-11: an upgraded admin is told of a member that a removal by 0.3.0 missed, and repeating the removal ends that.

With 0.3.0, Alice removes Bob while Ann promotes him. --control omits the promotion.
"""

import pathlib

from membership import *

new_binary = driver.BINARY
root = set_up()
sys.modules["driver"].BINARY = pathlib.Path(os.environ["GANNET_0_3_0"])
url, _, alice, ann, bob = create_repository(root, Relay(root), {"ann": "admin", "bob": "writer"})
if not IS_CONTROL:
    ann.run("member", "role", "bob", "admin")
alice.run("member", "remove", "bob")
sync_devices(alice, ann, alice)
sys.modules["driver"].BINARY = new_binary
sync_devices(alice)


def has_notice():
    return "excluded_revocation" in str(alice.get_json("status"))


notices = [has_notice()]
if not IS_CONTROL:
    alice.try_run("member", "remove", "bob")
notices.append(has_notice())
actual, expected = (notices, alice.get_role(bob)), ([not IS_CONTROL, False], None)
report_result(f"the notice before and after the second removal, and Bob's role: {expected}", actual, actual == expected)
