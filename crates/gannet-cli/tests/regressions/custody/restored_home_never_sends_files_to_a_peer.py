# Bug: files2-6
"""BR-6: after a home restore, a direct sync omits a file whose only version was lost while the relay is unreachable.

--control does not restore the home.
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
server = spawn_process([BINARY, "serve", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True, **bob.get_options())
alice.run_command("sync", server.stdout.readline().strip(), expected=None)
result = bob.run_command("cat", "readings.txt", expected=None)
report_result(result.returncode == 0, "Bob has readings.txt after a direct sync", f"his `cat` said {result.text!r}")
