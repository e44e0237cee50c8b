# Bug: leads-12
"""MG-2: after a home restore, Alice corrects offline a record that she had received from Bob, and he appends another.
Her version is less deep than the one that it corrects, so the merge uses an older ancestor and keeps both forms of the record.

--control does not restore the home.
"""

from merge_driver import *

RECORD, CORRECTED_RECORD = "X1,bob,fulmar,30\n", "X1,bob,fulmar,3\n"
root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, {"bob": "writer"})
alice.write_file("counts.csv", CSV_BASE)
sync_devices(alice, bob)
replace_directory(alice.home, root / "backup")
for index in range(8):
    bob.write_file("notes.txt", f"note {index}")
    bob.run_command("commit")
bob.append_text("counts.csv", RECORD)
sync_devices(bob, alice)
require_precondition(RECORD in alice.read_text("counts.csv") and not alice.list_conflicts(), "Alice did not receive the record of Bob")
if not IS_CONTROL:
    replace_directory(root / "backup", alice.home)
kill_process(relay.process)
alice.write_file("counts.csv", alice.read_text("counts.csv").replace(RECORD, CORRECTED_RECORD))
alice.run_command("sync", "--timeout", 2, expected=(3,))
alice.run_command("commit", expected=(0, 3))
relay.start_process()
bob.append_text("counts.csv", "B9,bob,shag,9\n")
sync_devices(bob, alice, bob, alice)
records = [line for line in bob.read_text("counts.csv").splitlines(True) if line.startswith("X1,")]
report_result(
    records == [CORRECTED_RECORD] or bool(bob.list_conflicts()),
    f"{[CORRECTED_RECORD]}, or a conflict",
    f"{records}, conflict_count={len(bob.list_conflicts())}, verdict={bob.get_verdict()}",
)
