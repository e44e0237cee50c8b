# Bug: leads-9
"""WD-15: after two concurrent deletions, `restore PATH` returns the target of the deeper deletion, not the latest content.

--control: only Alice deletes the file.
"""

from merge_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
alice.write_file("report.txt", "draft\n")
sync_devices(alice, bob)
alice.write_file("report.txt", "draft\nfinal results\n")
sync_devices(alice)
(alice.directory / "report.txt").unlink()
sync_devices(alice)
# Unrelated offline commits give Bob's deletion the greater depth.
for index in range(4):
    bob.write_file(f"note-{index}.txt", f"note {index}\n")
    bob.run_command("commit")
if not IS_CONTROL:
    (bob.directory / "report.txt").unlink()
sync_devices(bob, alice)
result = alice.run_command("restore", "report.txt", expected=None)
sync_devices(alice, bob)
report_result(
    bob.has_text("final results"),
    "the restored report.txt, or a conflict copy, has 'final results'",
    f"exit_status={result.returncode}, report.txt={bob.read_text('report.txt')!r}, verdict={alice.get_verdict()}",
)
