# Bug: leads-2
"""MG-2, WD-12: without the view cache, deleting a conflict copy commits one member of the view in place of the view.

Alice and Bob show a merge. Carol contradicts Alice, so her version is a conflict copy, which Alice deletes.
--control keeps the cache directory.
"""

from merge_driver import *

root = create_root()
alice, bob, carol = create_team(root, Relay(root), {"bob": "writer", "carol": "writer"})
alice.write_file("counts.csv", CSV_BASE)
sync_devices(alice, bob, carol)
alice.write_file("counts.csv", CSV_BASE.replace(",105", ",7") + "A1,alice,shag,1\n")
bob.append_text("counts.csv", "B1,bob,fulmar,2\n")
carol.write_file("counts.csv", CSV_BASE.replace(",105", ",9"))
sync_devices(alice, bob, alice, carol, alice)
copies = [path for path in alice.list_files() if ".conflict-" in path]
expected_lines = sorted(alice.read_text("counts.csv").splitlines())
require_precondition(len(copies) == 1 and len(expected_lines) == 33, f"copies={copies}, line_count={len(expected_lines)}")
if not IS_CONTROL:
    shutil.rmtree(next(alice.home.rglob("*.views")))
(alice.directory / copies[0]).unlink()
sync_devices(alice, bob, carol, alice, bob, carol)
missing_lines = {device.name: [line for line in expected_lines if not device.has_text(line)] for device in (alice, bob, carol)}
report_result(
    not any(missing_lines.values()),
    "every device has all lines of Alice's counts.csv",
    f"missing_lines={missing_lines}, verdicts={[device.get_verdict() for device in (alice, bob, carol)]}",
)
