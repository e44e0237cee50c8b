# Bug: leads-11
# Variants: --unequal-files
"""MG-2: Alice and Bob append the same record concurrently, and Alice corrects one cell of it. The merge has both forms.

--control omits the correction, and the merge has the record once.
--unequal-files: Bob's version also changes another record, so the two files never were equal. Its control omits that too.
"""

from merge_driver import *

RECORD, CORRECTED_RECORD = "X1,js,fulmar,30\n", "X1,js,fulmar,3\n"
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
alice.write_file("counts.csv", CSV_BASE)
sync_devices(alice, bob)
if "--unequal-files" in sys.argv and not IS_CONTROL:
    bob.write_file("counts.csv", CSV_BASE.replace("N3,km", "N3,js"))
for device in (alice, bob):
    device.append_text("counts.csv", RECORD)
    device.run_command("commit")
if not IS_CONTROL:
    alice.write_file("counts.csv", alice.read_text("counts.csv").replace(RECORD, CORRECTED_RECORD))
sync_devices(alice, bob, alice)
records = [line for line in bob.read_text("counts.csv").splitlines(True) if line.startswith("X1,")]
expected_records = [RECORD if IS_CONTROL else CORRECTED_RECORD]
report_result(
    records == expected_records or bool(bob.list_conflicts()),
    f"{expected_records}, or a conflict",
    f"{records}, conflict_count={len(bob.list_conflicts())}, verdict={bob.get_verdict()}",
)
