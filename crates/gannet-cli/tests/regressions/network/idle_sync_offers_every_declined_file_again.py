# Bug: daemon2-3
"""BR-9: every sync with a peer offers again each file that the peer has not selected, although nothing has changed.

--control lets the peer select all files.
"""

from network_driver import *

FILE_COUNT, MAX_IDLE_BYTES = 1000, 15_000
root = set_up()
_, (laptop, tablet) = create_team(root, Relay(root).url, ["laptop", "tablet"])
if not IS_CONTROL:
    tablet.run("unpin", "photos/")
for index in range(FILE_COUNT):
    laptop.write_file(f"photos/{index}.jpg", os.urandom(4200))
laptop.run("sync")
tablet.run("sync")
server = tablet.spawn("serve", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE, text=True)
peer_url = next((word for line in server.stdout for word in line.split() if word.startswith("gannet://")), None)
require(peer_url, "`serve` printed no URL")
byte_counts = []
for _ in range(4):
    initial_bytes = get_wire_bytes()
    laptop.run("sync", peer_url)
    byte_counts.append(get_wire_bytes() - initial_bytes)
report_result(f"an idle sync takes under {MAX_IDLE_BYTES} bytes", byte_counts, min(byte_counts[1:]) < MAX_IDLE_BYTES)
