# Bug: clients-7
"""ST-1, ST-4: a relay loses its packs and keeps its history, and a connection without content leaves the verdict `safe`.

--control does not delete the packs.
"""

from network_driver import *

root, verdicts = set_up(), {}
for case in ("sync", "daemon"):
    (root / case).mkdir()
    relay = Relay(root / case)
    _, (author,) = create_team(root / case, relay.url, ["author"])
    author.write_file("survey.bin", os.urandom(200_000))
    author.run("sync")
    author.run("remote", "set", get_remote_name(author), "--operations-only")
    relay.stop()
    packs = list(relay.data.rglob("*.pack"))
    require(packs, "the relay has no pack")
    for pack in [] if IS_CONTROL else packs:
        pack.unlink()
    relay.start()
    if case == "daemon":
        require(Daemon(author).wait_for_event("synced", 60), "the daemon did not sync")

    def has_expected_verdict():
        if case == "sync":
            author.run("sync")
        return (author.get_verdict()[0] == "safe") == IS_CONTROL

    verdicts[case] = wait_until(has_expected_verdict, 30, 1)
report_result("`safe` only if the relay has the packs", f"correct verdicts: {verdicts}", all(verdicts.values()))
