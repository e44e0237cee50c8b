# Bug: leads-15
# Requires: GANNET_0_2_0
"""UP-2: `apply` of 0.2.0 (GANNET_0_2_0) appends to a home that this release has migrated.

--control runs `commit` of 0.2.0, which refuses.
"""

from merge_driver import *

old_binary = pathlib.Path(os.environ["GANNET_0_2_0"]).resolve()
root = create_root()
alice = Device(root, "alice", old_binary)
alice.run_command("init", alice.directory, "--name", "birds")
alice.write_file("notes.txt", "version 1\n")
alice.write_file("photo.bin", os.urandom(50_000))
alice.run_command("commit")
alice.binary = BINARY
alice.write_file("notes.txt", "version 2\n")
alice.run_command("commit")
alice.run_command("verify")
history_before = alice.run_command("export-history").stdout
alice.binary = old_binary
result = alice.run_command("commit" if IS_CONTROL else "apply", stdin=b'{"path": "notes.txt", "text": "version 3\\n"}\n', expected=None)
alice.binary = BINARY
is_unchanged = alice.run_command("export-history").stdout == history_before
verify_status = alice.run_command("verify", expected=None).returncode
report_result(
    result.returncode == 1 and is_unchanged,
    "exit status 1 and an unchanged history",
    f"exit_status={result.returncode}, is_unchanged={is_unchanged}, stderr={result.stderr[:140]!r}, verify_status={verify_status}, "
    f"notes.txt={alice.run_command('cat', 'notes.txt').stdout}, conflict_count={len(alice.list_conflicts())}",
)
