# Bug: limits-12
"""CU-4: `compact` exits 1 while another writer's version with a false digest is current.

The bundle is that of rename_reuses_root_with_false_digest.py. With --control, alice does not receive it.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
if not IS_CONTROL:
    alice.apply_bundle("false_file_digest")
sync_devices(alice)
result = alice.run("compact", "--trust-relay", expected=None)
report_result("compact exits 0", f"status {result.returncode}: {(result.stdout + result.stderr)[-400:]!r}", result.returncode == 0)
