# Bug: clients-5
"""ST-9: `complete` is printed after a commit or a checkout has failed.

The commit fails on a full home disk, and the checkout on a read-only subdirectory. --control has neither fault.
"""

from network_driver import *

root, false_events = set_up(), []
for case in ("commit", "checkout"):
    mount_file_system(root / case / "ship" / "home", "-t", "tmpfs", "-o", f"size={200 if IS_CONTROL else 20}m,mode=700", "none")
    relay = Relay(root / case)
    _, (ship, office) = create_team(root / case, relay.url, ["ship", "office"])
    office.write_file("data/readme.txt", b"readme\n")
    office.run("sync")
    ship.run("sync")
    content = os.urandom(30_000_000 if case == "commit" else 100)
    (ship if case == "commit" else office).write_file("data/new.bin", content)
    office.run("sync")
    if case == "checkout" and not IS_CONTROL:
        mount_file_system(ship.directory / "data", "-o", "bind,ro", ship.directory / "data")
    daemon = Daemon(ship)
    is_complete = daemon.wait_for_event("complete", 25)
    daemon.stop()
    office.run("sync", expected=(0, 3))
    is_delivered = ship.read_file("data/new.bin") == office.read_file("data/new.bin")
    print(f"{case}: `complete` printed: {is_complete}, file delivered: {is_delivered}, verdict {ship.get_verdict()}")
    if is_complete and not is_delivered:
        false_events.append(case)
report_result("no `complete` until the file is held or checked out", f"false `complete` in {false_events}", not false_events)
