# Bug: clients2-3
"""A daemon never adds an announced relay to a repository that has no working directory.

--control gives the repository a working directory.
"""

from damage_driver import IS_CONTROL, Daemon, Device, Relay, create_team, report_result, require, set_up, wait_until

root = set_up()
old_relay, new_relay = Relay(root, "old"), Relay(root, "new")
url, (ann,) = create_team(root, old_relay.url, ["ann"])
archive = Device(root, "archive")
ann.run("member", "add", archive.key)
ann.run("sync")
archive.run("clone", url, archive.directory if IS_CONTROL else "--bare")
daemon = Daemon(archive)
ann.run("remote", "announce", new_relay.url)
ann.run("sync")
expected_digest = ann.get_json("status")["history_digest"]
require(
    wait_until(lambda: archive.get_json("status", "--repository", "work")["history_digest"] == expected_digest, 25),
    "the daemon did not receive the announcement",
)


def count_remotes():
    return len(archive.get_json("remote", "list", "--repository", "work")["remotes"])


wait_until(lambda: count_remotes() == 2, 20)
report_result("2 remotes", f"{count_remotes()} remotes", count_remotes() == 2)
