# Bug: clients-23
"""ST-8, ST-9: a change that the relay delivers to a connected daemon is followed by neither `synced` nor `complete`.

--control makes the change on the device of the daemon.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
daemon = Daemon(ship)
require(daemon.wait_for_event("complete", 30), "the daemon did not complete its first sync")
time.sleep(3)
start_time = time.monotonic()
(ship if IS_CONTROL else office).write_file("forecast.grib", os.urandom(300_000))
office.run("sync", expected=(0, 3))
require(wait_until(lambda: ship.read_file("forecast.grib"), 30), "the file did not arrive")
is_complete = daemon.wait_for_event("complete", 20, start_time)
report_result(
    "`complete` after each later change",
    f"`synced` printed: {daemon.wait_for_event('synced', 0, start_time)}, `complete` printed: {is_complete}",
    is_complete,
)
