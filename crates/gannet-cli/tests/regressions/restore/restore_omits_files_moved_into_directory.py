# Bug: files-3
"""WD-15: `restore` of a deleted directory omits the files that were once moved into it, and exits 0.

An earlier move out of plots/ lowers the depth from which additions count as targets of renames. Each photo's own first
version, in inbox/, is then taken for the target of a rename. --control leaves out the earlier move.
"""

from file_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
alice.write_file("plots/readme.txt", "plots\n")
alice.write_file("plots/draft.txt", "draft\n")
sync_devices(alice)
if not IS_CONTROL:
    (alice.directory / "plots/draft.txt").rename(alice.directory / "draft.txt")
    sync_devices(alice)
names = [f"photo{index}.jpg" for index in range(5)]
for name in names:
    alice.write_file(f"inbox/{name}", os.urandom(20_000))
sync_devices(alice)
for name in names:
    (alice.directory / "inbox" / name).rename(alice.directory / "plots" / name)
sync_devices(alice)
expected_files = alice.read_files()
shutil.rmtree(alice.directory / "plots")
sync_devices(alice)

restore = alice.run_command("restore", "plots", expected=None)
sync_devices(alice)
missing_paths = [path for path, content in expected_files.items() if alice.read_file(path) != content]
report_result(
    not missing_paths,
    "every file of plots/ is back",
    f"exit status {restore.returncode}, {restore.text!r}; missing {missing_paths}, status {alice.get_status()}",
)
