# Bug: storage9-3
# Requires: GANNET_0_3_0
"""docs/specification/storage.md: `verify` finds an invalid version beside a running daemon, whose next syncs do not commit the working file again.

With --control, `verify` runs before the daemon starts.
"""

from recorded_team import *

driver = sys.modules["driver"]
current_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root, alice, bob = create_recorded_team()


def wait_for_content(expected_content, timeout_s):
    """Syncs bob until a working file has `expected_content`, and returns False after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not bob.has_content(expected_content) and time.monotonic() < deadline:
        sync_devices(bob)
        time.sleep(0.2)
    return bob.has_content(expected_content)


def send_marker(marker):
    alice.write("marker.txt", marker)
    require(wait_for_content(marker, 15), f"the daemon did not send {marker}")


alice.apply_bundle("false_chunk_digest")
content = (alice.directory / "data.bin").read_bytes() + b"alice\n"
alice.write("data.bin", content)
alice.run("commit")
driver.BINARY = current_binary
sync_devices(alice, bob)
if IS_CONTROL:
    alice.run("verify", expected=None)
alice.spawn("daemon")
send_marker(b"before verify\n")
if not IS_CONTROL:
    alice.run("verify", expected=None)
send_marker(b"after verify\n")
is_readable = wait_for_content(content, 10)
report_result("bob has alice's edit", f"readable: {is_readable}, verdict {get_verdict(alice)}", is_readable)
