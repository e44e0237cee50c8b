# Bug: files2-7
"""WD-4: the daemon commits the deletion of a renamed file's old name while the new name is still being written.

Other devices then have the file under neither name. This is files-21 with a daemon. --control leaves the file closed.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("sonde.nc", os.urandom(50000))
sync_devices(alice, bob)
alice.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), 20), "the daemon printed no `complete` within 20 s")
if not IS_CONTROL:
    spawn_process(
        [sys.executable, "-c", "import time\nlog = open('sonde.nc', 'ab', 0)\nfor _ in range(900): log.write(bytes(8)); time.sleep(0.1)"],
        cwd=alice.directory,
    )
    require_condition(wait_until(lambda: len(alice.read_file("sonde.nc")) > 50000, 20), "the instrument did not write within 20 s")
os.rename(alice.directory / "sonde.nc", alice.directory / "sonde-4.nc")


def is_file_lost():
    sync_devices(bob, expected=(0, 3))
    return not bob.list_files()


# A second check excludes content that was in transit during the first.
is_lost = wait_until(is_file_lost, 15) and not wait_until(lambda: not is_file_lost(), 10)
report_result(not is_lost, "Bob has the file under either name", f"Bob has {bob.list_files()}, status {bob.get_status()}")
