# Bug: daemon2-1
"""ST-9: a daemon never prints `complete` while its home has a `--no-content` clone without a selection rule.

The daemon fetches nothing for such a clone by design (WD-16), so it has no outstanding work there.
--control sets a rule that matches no file.
"""

from network_driver import *

root = set_up()
url, (alice,) = create_team(root, Relay(root).url, ["alice"])
bob = Device(root, "bob")
alice.write_file("chart.tif", os.urandom(100_000))
alice.run("member", "add", bob.key)
alice.run("sync")
bob.run("clone", url, bob.directory, "--no-content")
if IS_CONTROL:
    bob.run("pin", "notes/")
daemon = Daemon(bob)
require(wait_until(lambda: daemon.list_event_times("complete") or daemon.list_event_times("stalled"), 50), "no final event in 50 s")
require(bob.read_file("chart.tif") is None, "the daemon fetched chart.tif")
events = [line for _, line in daemon.lines if '"event"' in line]
report_result("`complete`", events, bool(daemon.list_event_times("complete")))
