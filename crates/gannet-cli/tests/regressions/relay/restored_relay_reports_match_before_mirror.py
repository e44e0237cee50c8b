# Bug: known-B9
"""ST-3, BR-5: a restored relay that does not name its mirror reports a match while it lacks acknowledged work.

The mirror is running and reachable throughout. Bob syncs directly after the restart, before the mirror has reconnected.
The manual states this case. --control names the mirror on the restored relay too.
"""

from file_driver import *

ATTEMPT_COUNT = 3
root = create_root()
relay = Relay(root)
mirror = Relay(root, "mirror", "--mirror", relay.url)
alice, bob = create_team(root, relay, ["alice", "bob"])
relay_arguments = ["--mirror", mirror.url] if IS_CONTROL else []

for attempt in range(ATTEMPT_COUNT):
    path, backup_directory = f"day{attempt}.txt", root / f"backup{attempt}"
    kill_process(relay.process)
    shutil.copytree(relay.data, backup_directory, ignore=shutil.ignore_patterns("*.sock", "*.socket"))
    relay.start_process(*relay_arguments)
    alice.write_file(path, "a day's work\n")
    require_condition(wait_until(lambda: alice.run_command("sync", expected=None).returncode == 0, 30), "Alice cannot sync")
    time.sleep(5)  # The mirror reconnects and copies the operation.
    kill_process(relay.process)
    shutil.rmtree(relay.data)
    backup_directory.rename(relay.data)
    time.sleep(5)
    relay.start_process(*relay_arguments)
    start_time = time.monotonic()
    sync = bob.run_command("sync", expected=None)
    if sync.returncode == 0 and bob.read_file(path) is None:
        status = bob.get_status()
        require_condition(
            wait_until(lambda: bob.run_command("sync", expected=None) and bob.read_file(path), 60),
            f"the mirror did not supply {path} within 60 s",
        )
        report_result(
            False,
            f"Bob's sync brings {path}, or exits with 3",
            f"exit status 0 without it, status {status}; a further sync brought it {time.monotonic() - start_time:.1f} s after the restart",
        )
report_result(True, "Bob's sync brings the file, or exits with 3", f"that, in {ATTEMPT_COUNT} attempts")
