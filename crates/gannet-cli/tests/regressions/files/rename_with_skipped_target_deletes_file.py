# Bug: files-21
"""WD-4: if the new name of a renamed file is skipped, the commit still deletes the old name on every device.

An instrument keeps writing site/sonde.nc while its directory is renamed. A rename and an edit on a full disk do the same.
--control stops the instrument before the rename.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/sonde.nc", os.urandom(50000))
sync_devices(alice, bob)
instrument = spawn_process(
    [sys.executable, "-c", "import time\nlog = open('site/sonde.nc', 'ab', 0)\nfor _ in range(900): log.write(bytes(8)); time.sleep(0.1)"],
    cwd=alice.directory,
)
require_condition(wait_until(lambda: len(alice.read_file("site/sonde.nc")) > 50000, 30), "the instrument did not write within 30 s")
if IS_CONTROL:
    kill_process(instrument)
os.rename(alice.directory / "site", alice.directory / "site-4")
for _ in range(3):
    sync_devices(alice, bob, expected=(0, 3))
    time.sleep(3)
report_result(
    any(path.endswith("sonde.nc") for path in bob.list_files()),
    "Bob has sonde.nc under either name",
    f"Bob has {bob.list_files()}, status {bob.get_status()}",
)
