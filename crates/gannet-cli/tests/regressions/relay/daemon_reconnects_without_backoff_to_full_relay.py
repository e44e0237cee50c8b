# Bug: core-10
"""While a relay's disk is full, a daemon with one unsent small file reconnects and sends it again without backoff.

--control leaves the full disk out.
"""

from damage_driver import *

DURATION_S, FILE_BYTES = 20, 50_000
# Delays that double from 50 ms to 4 s, each halved by jitter, allow 16 attempts in DURATION_S.
MAX_BYTES = 25 * (FILE_BYTES + 10_000)

isolate_mounts()
root = set_up()
mount_tmpfs(root / "relay", 50)
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
relay.process.terminate()
relay.process.wait()
relay.start()
if not IS_CONTROL:
    fill_disk(relay.data, 0)
alice.write("photo.bin", os.urandom(FILE_BYTES))
alice.write("notes.bin", os.urandom(4000))
initial_bytes = get_wire_bytes()
daemon = Daemon(alice)
time.sleep(DURATION_S)
wire_bytes = get_wire_bytes() - initial_bytes
disconnect_count = sum("remote is disconnected" in line for line in daemon.lines)
report_result(
    f"at most {MAX_BYTES} bytes in {DURATION_S} s", f"{wire_bytes} bytes and {disconnect_count} disconnections", wire_bytes <= MAX_BYTES
)
