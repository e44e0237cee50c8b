# Bug: access-34
# Variants: --link
"""MB-3: a device that its relay has reported as removed prints an invitation, which can never work.

--link runs `device link`. --control: the device is not removed.
"""

from membership import *

root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "admin"})
if not IS_CONTROL:
    alice.run("member", "remove", "bob")
sync_devices(alice, bob)
result = bob.try_run(*(("device", "link") if "--link" in sys.argv else ("invite", "create")))
actual = (result.returncode == 0, b"gannet://join/" in result.stdout)
report_result(f"success and a link: {(IS_CONTROL, IS_CONTROL)}", actual, actual == (IS_CONTROL, IS_CONTROL))
