# Bug: clients-5
"""ST-9, DA-5: a merge that fails for lack of space withholds `complete`, and the daemon repeats it once there is space.

--control leaves the space.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
table = b"id,count\n" + b"".join(b"%d,%d\n" % (index, random.getrandbits(60)) for index in range(50_000))
office.write_file("counts.csv", table)
office.run("sync")
ship.run("sync")
office.write_file("counts.csv", table + b"office,1\n")
office.run("sync")
ship.write_file("counts.csv", table + b"ship,1\n")
ship.run("commit")
view_directory = ship.home / "repositories" / f"{ship.get_json('status')['repository_id']}.views"
mount_file_system(view_directory, "-t", "tmpfs", "-o", f"size={'50m' if IS_CONTROL else '200k'}", "none")
daemon = Daemon(ship)


def is_merged():
    content = ship.read_file("counts.csv") or b""
    return b"office,1" in content and b"ship,1" in content


wait_until(lambda: daemon.list_event_times("stalled") or daemon.list_event_times("complete"), 90)
is_premature = bool(daemon.list_event_times("complete")) and not is_merged()
run_shell(f"mount -o remount,size=50m {view_directory}")
is_complete = not is_premature and daemon.wait_for_event("complete", 120) and is_merged()
daemon.print_log()
report_result("`complete` only with the merged file", f"premature: {is_premature}, complete and merged: {is_complete}", is_complete)
