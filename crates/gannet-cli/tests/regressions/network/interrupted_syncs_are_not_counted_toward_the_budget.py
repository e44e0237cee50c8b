# Bug: clients2-18
"""A device with a daily budget of 5 MB interrupts six syncs with SIGINT, each after 2 MB.

Expected: at most 6 MB cross the link. --control: the syncs are not interrupted.
"""

from network_driver import *

MAX_BYTES, BYTES_PER_SYNC = 6_000_000, 2_000_000
root = set_up()
relay = Relay(root)
_, (author, reader) = create_team(root, relay.url, ["author", "reader"])
author.write_file("video.bin", os.urandom(20_000_000))
author.run("sync")
reader.run("remote", "set", get_remote_name(reader), "--daily-budget", "5MB", "--download-limit", "2MB")
initial_bytes = get_wire_bytes()
for _ in range(6):
    start_bytes, process = get_wire_bytes(), reader.spawn("sync")
    if not IS_CONTROL:
        wait_until(lambda: process.poll() is not None or get_wire_bytes() - start_bytes > BYTES_PER_SYNC, 8, 0.01)
        process.send_signal(signal.SIGINT)
    process.wait()
byte_count = get_wire_bytes() - initial_bytes
report_result(f"at most {MAX_BYTES} bytes", f"{byte_count} bytes", byte_count <= MAX_BYTES)
