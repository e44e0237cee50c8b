# Bug: daemon2-4
"""BR-9: after each sync with the configured relay, `sync URL` of a second relay offers every file again.

--control configures the second relay.
"""

from network_driver import *

FILE_COUNT, MAX_IDLE_BYTES = 1000, 15_000
root = set_up()
_, (alice,) = create_team(root, Relay(root).url, ["alice"])
ship_relay = Relay(root, "ship")
if IS_CONTROL:
    alice.run("remote", "add", ship_relay.url)
for index in range(FILE_COUNT):
    alice.write_file(f"photos/{index}.jpg", os.urandom(4200))
byte_counts = []
for _ in range(4):
    alice.run("sync")
    initial_bytes = get_wire_bytes()
    alice.run("sync", ship_relay.url)
    byte_counts.append(get_wire_bytes() - initial_bytes)
report_result(f"an idle sync takes under {MAX_IDLE_BYTES} bytes", byte_counts, min(byte_counts[1:]) < MAX_IDLE_BYTES)
