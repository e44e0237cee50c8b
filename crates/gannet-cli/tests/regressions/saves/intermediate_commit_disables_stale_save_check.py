# Bug: files-19
"""OF-8: any commit of a path between an update and a stale save erases the evidence, so the save drops the update.

Each save is Alice's earlier version plus one row, which its content shows. The intermediate commits are no saves:
the empty file of `program > counts.csv` while the program computes for 4 s, a chmod, and a new spatial index of the set.
--control leaves those out.
"""

from mount_driver import *

ROWS = b"id,value\n" + b"".join(b"%d,%d\n" % (index, index * index) for index in range(200))
root = create_root()
relay, losses = Relay(root), []
for trigger, paths in [("slow save", ["counts.csv"]), ("chmod", ["run.sh"]), ("index", ["roads.shp", "roads.shx", "roads.dbf"])]:
    alice, bob = create_team(root, relay, [f"alice {trigger}", f"bob {trigger}"])
    for path in paths:
        alice.write_file(path, ROWS)
    sync_devices(alice, bob)
    for path in paths:
        bob.write_file(path, bob.read_file(path) + b"bob,1\n")
    sync_devices(bob, alice)
    alice.start_daemon()
    require_condition(wait_until(lambda: alice.count_events("complete"), 30), "the daemon printed no complete event within 30 s")
    if trigger == "slow save":
        alice.read_files()  # An indexer reads the update, so that only the content shows the stale save.
    elif not IS_CONTROL:
        os.chmod(alice.directory / "run.sh", 0o755) if trigger == "chmod" else alice.write_file("roads.qix", "index")
        time.sleep(4)
    for path in paths:
        with open(alice.directory / path, "wb") as file:
            time.sleep(4 * (trigger == "slow save" and not IS_CONTROL))
            file.write(ROWS + b"alice,2\n")
    time.sleep(3)
    kill_process(alice.daemon)
    sync_devices(alice, bob, alice)
    if not all(b"bob,1" in b"".join(device.read_files().values()) for device in (alice, bob)):
        losses.append((trigger, bob.get_status()))
report_result(not losses, "Bob's row stays in a file or a conflict copy", f"it left the directories after: {losses}")
