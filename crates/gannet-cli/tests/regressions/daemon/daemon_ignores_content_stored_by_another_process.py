# Bug: clients-3
"""DA-1, DA-2: content that `bundle apply` or `sync PEER` stores beside a daemon is not uploaded.

The daemon has the operations already. --control stops the daemon while the other command runs.
"""

from network_driver import *

root, failures = set_up(), []
for case in ("bundle", "peer"):
    (root / case).mkdir()
    relay = Relay(root / case)
    _, (camp, base, office) = create_team(root / case, relay.url, ["camp", "base", "office"])
    daemon = Daemon(base)
    require(daemon.wait_for_event("complete", 30), "the daemon did not complete its first sync")
    camp.write_file("photo.jpg", content := os.urandom(300_000))
    camp.run("sync", "--no-content")
    time.sleep(5)
    if IS_CONTROL:
        daemon.stop()
    if case == "bundle":
        camp.run("bundle", "create", root / "camp.bundle")
        base.run("bundle", "apply", root / "camp.bundle")
    else:
        server = camp.spawn("serve", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE, text=True)
        base.run("sync", server.stdout.readline().strip())
    require(base.read_file("photo.jpg") == content, "the base did not receive the content")
    if IS_CONTROL:
        daemon = Daemon(base)

    def is_served():
        office.run("sync", expected=(0, 3))
        return office.read_file("photo.jpg") == content

    is_uploaded = wait_until(is_served, 60, 1)
    print(f"{case}: uploaded: {is_uploaded}, verdict {base.get_verdict()}")
    if not is_uploaded:
        failures.append(case)
report_result("the connected daemon uploads the content within 60 s", f"failures: {failures}", not failures)
