# Bug: daemon2-10
# Variants: --space
"""CU-5, DA-4: a compacted device's daemon does not refill a wiped relay after the obstacle to its first attempt has ended.

The obstacle is a working directory that is absent for 3 s, or with --space, a disk without room for the rebuilt blocks.
--control ends the obstacle before the daemon starts.
"""

from network_driver import *

TIMEOUT_S = 35
root = set_up()
relay = Relay(root)
mount_file_system(root / "alice", "-t", "tmpfs", "-o", "size=40m", "tmpfs")
_, (alice,) = create_team(root, relay.url, ["alice"])
alice.write_file("chart.tif", os.urandom(8_000_000))
alice.run("sync")
alice.run("compact")
relay.stop()
shutil.rmtree(relay.data)
relay.start()
has_full_disk, filler, moved_directory = "--space" in sys.argv, alice.root / "filler", alice.root / "moved"


def remove_obstacle():
    if has_full_disk:
        filler.unlink()
    else:
        moved_directory.rename(alice.directory)


if has_full_disk:
    filler.write_bytes(bytes(25_000_000))
else:
    alice.directory.rename(moved_directory)
if IS_CONTROL:
    remove_obstacle()
daemon = Daemon(alice)
require(daemon.wait_for_event("synced", 15), "the daemon did not sync")
if not IS_CONTROL:
    time.sleep(3)
    remove_obstacle()
is_safe = wait_until(lambda: alice.get_verdict()[0] == "safe", TIMEOUT_S, 0.5)
report_result(f"`safe` within {TIMEOUT_S} s", alice.get_verdict(), is_safe)
