# Bug: leads-12
"""HI-2, MG-1: an offline edit after a home restore supersedes a deeper version, and no concurrent edit merges with it.

--control does not restore the home.
"""

from merge_driver import *

root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, {"bob": "writer"})
alice.write_file("counts.csv", CSV_BASE)
sync_devices(alice, bob)
replace_directory(alice.home, root / "backup")
for index in range(5):
    bob.append_text("counts.csv", f"B{index},bob,shag,{index}\n")
    sync_devices(bob, alice)
if not IS_CONTROL:
    replace_directory(root / "backup", alice.home)
kill_process(relay.process)
alice.append_text("counts.csv", "A9,alice,fulmar,19\n")
alice.run_command("sync", "--timeout", 2, expected=(3,))
alice.run_command("commit", expected=(0, 3))
relay.start_process()
bob.append_text("counts.csv", "B9,bob,shag,9\n")
sync_devices(bob, alice, bob, alice)
record_counts = [len(device.read_text("counts.csv").splitlines()) - 1 for device in (alice, bob)]
conflict_count = len(bob.list_conflicts())
result = bob.run_command("resolve", "counts.csv", "--merge", expected=None)
report_result(
    record_counts == [37, 37] and conflict_count == 0,
    "37 records on both devices, and no conflict",
    f"record_counts={record_counts}, conflict_count={conflict_count}, `resolve --merge`: {result.stderr[:170]!r}",
)
