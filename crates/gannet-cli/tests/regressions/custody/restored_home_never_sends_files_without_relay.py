# Bug: files2-6
"""BR-2, BR-6: after a home restore, a file whose only version was lost cannot be committed or sent while the relay is unreachable.

`gannet commit` exits 0 with "Nothing to commit", although `status` says that it saves the file. Bundles omit it for as long
as the site has no uplink. --control does not restore the home.
"""

from mount_driver import *

root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
kill_process(relay.process)
backup_path = root / "backup"
shutil.copytree(alice.home, backup_path)
alice.write_file("readings.txt", "the only copy\n")
alice.run_command("commit")
if not IS_CONTROL:
    shutil.rmtree(alice.home)
    shutil.copytree(backup_path, alice.home)
for index, (sender, receiver) in enumerate([(bob, alice), (alice, bob)] * 2):
    commit = sender.run_command("commit", expected=None)
    sender.run_command("bundle", "create", root / f"{index}.bundle", expected=None)
    receiver.run_command("bundle", "apply", root / f"{index}.bundle", expected=None)
report_result(
    bob.read_file("readings.txt") is not None,
    "Bob has readings.txt after two exchanges of bundles in each direction",
    f"Bob has {bob.list_files()}; Alice's commit exited {commit.returncode} with {commit.text!r}",
)
