# Bug: daemon2-4
# Variants: --configure --lose-content
"""A relay that was synced by URL stops counting at a sync with the configured relay, and counts after its next sync.

--configure adds it as a remote before that sync, and --lose-content deletes its packs.
--control leaves out the syncs with the configured relay.
"""

from network_driver import *

root = set_up()
_, (alice,) = create_team(root, Relay(root).url, ["alice"])
alice.run("remote", "set", get_remote_name(alice), "--operations-only")
ship_relay = Relay(root, "ship")
alice.write_file("survey.bin", os.urandom(900_000))
alice.run("sync", ship_relay.url)
verdicts, expected_verdicts = [], []
for _ in range(2):
    if not IS_CONTROL:
        alice.run("sync", expected=(0, 3))
        if "--configure" in sys.argv:
            alice.run("remote", "add", ship_relay.url, "--name", "ship")
        verdicts.append(alice.get_verdict()[0] == "safe")
        expected_verdicts.append(False)
    if "--lose-content" in sys.argv:
        ship_relay.stop()
        for pack in ship_relay.data.rglob("*.pack"):
            pack.unlink()
        ship_relay.start()
    alice.run("sync", ship_relay.url)
    verdicts.append(alice.get_verdict()[0] == "safe" and sum(pack.stat().st_size for pack in ship_relay.data.rglob("*.pack")) > 900_000)
    expected_verdicts.append(True)
    if "--configure" in sys.argv:
        break
report_result(f"safe: {expected_verdicts}", verdicts, verdicts == expected_verdicts)
