# Bug: clients-6
"""ST-5, ST-9: an operations-only remote counts as a relay that has completed the repository.

The device reaches one relay by two remotes: one operations-only, and one for content that is unreachable.
The daemon prints `complete` and `sync` exits 0 although no content was sent. --control has no operations-only setting.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
if not IS_CONTROL:
    ship.run("remote", "set", get_remote_name(ship), "--operations-only")
ship.run("remote", "add", replace_authority(relay.url, f"127.0.0.2:{relay.port}"))
ship.write_file("photo.jpg", content := os.urandom(200_000))
daemon = Daemon(ship)
is_complete = daemon.wait_for_event("complete", 20)
daemon.stop()
exit_status = ship.run("sync", expected=(0, 3)).returncode
office.run("sync", expected=(0, 3))
is_held = office.read_file("photo.jpg") == content
report_result(
    "no `complete`, and exit status 3, unless the relay has the content",
    f"`complete` printed: {is_complete}, exit status {exit_status}, the relay has the content: {is_held}, verdict {ship.get_verdict()}",
    is_held or (not is_complete and exit_status == 3),
)
