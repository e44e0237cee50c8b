# Bug: known-A6a
"""WD-15: one purged file makes `restore` of its deleted directory restore nothing. --control leaves out the purge."""

from file_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
expected_files = {f"plots/photo{index}.jpg": os.urandom(20_000) for index in range(5)}
for path, content in {**expected_files, "plots/landowners.pdf": os.urandom(20_000)}.items():
    alice.write_file(path, content)
sync_devices(alice)
if not IS_CONTROL:
    alice.run_command("purge", "plots/landowners.pdf")
    sync_devices(alice)
shutil.rmtree(alice.directory / "plots")
sync_devices(alice)

for _ in range(2):
    restore = alice.run_command("restore", "plots", expected=None)
    print(f"restore plots: exit status {restore.returncode}: {restore.text}")
    sync_devices(alice, expected=None)
missing_paths = [path for path, content in expected_files.items() if alice.read_file(path) != content]
is_purge_undone = not IS_CONTROL and alice.read_file("plots/landowners.pdf") is not None
report_result(
    not missing_paths and not is_purge_undone,
    "the 5 photos are back, and the purged file is not",
    f"{len(missing_paths)} photos are missing, purged file is back: {is_purge_undone}, status {alice.get_status()}",
)
