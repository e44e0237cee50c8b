# Bug: clients-22
"""ST-8, ST-9: a daemon whose only remote is another device prints `pushed` and `complete`.

--control gives the repository a relay.
"""

from network_driver import *

root = set_up()
relay, base, tablet = Relay(root), Device(root, "base"), Device(root, "tablet")
repository_id = base.get_json("init", base.directory)["repository_id"]
base.run("member", "add", tablet.key)
peer_url = Daemon(base, "--listen", "127.0.0.1:0").process.stdout.readline().strip()
tablet.run("clone", peer_url.replace("?", f"/{repository_id}?"), tablet.directory)
if IS_CONTROL:
    tablet.run("remote", "add", relay.url)
tablet.write_file("photo.jpg", os.urandom(50_000))
is_complete = Daemon(tablet).wait_for_event("complete", 15)
verdict = tablet.get_verdict()
report_result(
    "`complete` only if a relay holds the file",
    f"`complete` printed: {is_complete}, verdict {verdict}",
    not is_complete or "not_held" not in verdict[1],
)
