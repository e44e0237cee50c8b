# Bug: limits-6
"""The report of an offline `leave` must not publish work that a later `leave --force` abandoned.

Alice leaves offline, clones again, commits a file and abandons it. With --control the relay runs during the first `leave`.
"""

from file_driver import *

root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
if not IS_CONTROL:
    kill_process(relay.process)
alice.run_command("leave", "--trust-relay")
shutil.rmtree(alice.directory)
if not IS_CONTROL:
    relay.start_process()
alice.run_command("clone", alice.repository_url, alice.directory)
alice.write_file("abandoned.txt", "draft")
alice.run_command("commit")
alice.run_command("leave", "--force")
alice.run_command("sync", "--all")
sync_devices(bob)
report_result(bob.list_files() == ["video.mp4"], "Bob has only video.mp4", bob.list_files())
