# Bug: files2-11
# Variants: --daemon
"""WD-4: renaming a directory to a name that is skipped as not UTF-8 deletes its files on every other device (files-21).

--control encodes the new name in UTF-8. With --daemon, a daemon commits the rename.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("summer/readings.csv", "id,value\n1,a\n")
sync_devices(alice, bob)
if "--daemon" in sys.argv:
    alice.start_daemon()
    require_condition(wait_until(lambda: alice.count_events("complete"), 20), "the daemon printed no `complete` within 20 s")
os.rename(alice.directory / "summer", bytes(alice.directory) + "/été".encode("utf-8" if IS_CONTROL else "latin-1"))
if "--daemon" in sys.argv:
    # The daemon commits a name like this one later than the rename.
    alice.write_file("marker.tmp1", "marker\n")
    require_condition(
        wait_until(lambda: alice.run_command("cat", "marker.tmp1", expected=None).returncode == 0, 30), "no commit within 30 s"
    )
    (alice.directory / "marker.tmp1").unlink()
sync_devices(alice, bob, expected=None)
report_result(
    any(path.endswith("readings.csv") for path in bob.list_files()),
    "Bob has readings.csv under either name",
    f"Bob has {bob.list_files()}, status {bob.get_status()}",
)
