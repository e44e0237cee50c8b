# Bug: core2-3
"""A compacted device never sends a file to a peer that declined it earlier and has pinned it since.

--control leaves out the direct sync during which the file is unpinned.
"""

import os

from damage_driver import IS_CONTROL, Relay, create_team, kill, report_result, set_up

root = set_up()
relay = Relay(root)
url, (ann, bob) = create_team(root, relay.url, ["ann", "bob"])
bob.run("unpin", "videos/")
content = os.urandom(900_000)
ann.write("videos/day-1.mp4", content)
ann.run("sync")
ann.run("compact")
bob.run("sync")
relay.stop()

server, peer_url = bob.serve()
if not IS_CONTROL:
    ann.run("sync", peer_url)
bob.run("pin", "videos/")
exit_codes = [ann.run("sync", peer_url, expected=(0, 3)).returncode for _ in range(3)]
kill(server)
result = bob.run("cat", "videos/day-1.mp4", expected=None)
report_result(
    "Bob has the file after Ann has synced with him",
    f"Ann's syncs exit {exit_codes}, Bob's cat exits {result.returncode}",
    result.stdout == content,
)
