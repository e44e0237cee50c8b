# Bug: access3-5
"""SI-3, SI-4: a writer's consent to a courier ends when that writer is made an admin and then a writer again.

--control: the consent follows the promotion.
"""

from membership import *

root = set_up()
relay, courier = Relay(root), Device(root, "courier")
url, recovery_home, alice, ann = create_repository(root, relay, {"ann": "writer"})
if not IS_CONTROL:
    ann.run("courier", "add", courier.key)
sync_devices(ann, alice)
alice.run("member", "role", "ann", "admin")
sync_devices(alice, ann)
if IS_CONTROL:
    ann.run("courier", "add", courier.key)
sync_devices(ann, alice)
before = alice.get_json("courier", "list")
alice.run("member", "role", "ann", "writer")
sync_devices(alice, ann)
after = alice.get_json("courier", "list")
report_result(before, after, before == after)
