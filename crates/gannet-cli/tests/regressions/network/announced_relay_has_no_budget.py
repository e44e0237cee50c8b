# Bug: operator2-3
"""NE-6, RE-10: an announced relay gets the limits of a device's first remote, so a move lifts the relay's daily budget.

--control clones from the relay, which is then the first remote.
"""

import os

from relay_driver import *

root = set_up()
old_relay = Relay(root, "old")
url, (admin,) = create_team(root, old_relay.url, ["admin"])
member = add_member(root, admin, "member")
admin.run("sync")
server, peer_url = admin.start_server()
if IS_CONTROL:
    member.run("clone", url, member.directory)
    member.run("remote", "set", f"127.0.0.1:{old_relay.port}", "--daily-budget", "1MB")
else:
    member.run("clone", build_repository_url(peer_url, get_repository_id(url)), member.directory)
    member.run("remote", "add", url, "--daily-budget", "1MB")
server.kill()
server.wait()

new_relay = Relay(root, "new", "--mirror", old_relay.url)
admin.run("remote", "announce", new_relay.url, "--all")
admin.run("sync", expected=(0, 3))
member.run("sync", expected=(0, 3))
admin.write_file("video.mp4", os.urandom(20_000_000))
admin.run("sync", expected=(0, 3))
require(
    wait_until(lambda: min(relay.get_metric("block_bytes") for relay in (old_relay, new_relay)) > 20_000_000, 20),
    "the relays lack the file",
)
received_bytes = member.get_json("sync", "--timeout", 20, expected=(0, 3))["bytes_received"]
report_result(received_bytes < 5_000_000, "about 1 MB from each relay", f"{received_bytes} bytes")
