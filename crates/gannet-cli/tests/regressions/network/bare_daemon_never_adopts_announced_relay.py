# Bug: clients2-3
"""A daemon receives a relay announcement for a bare repository, and the user then also runs `gannet sync`.

Expected: the announced relay is a remote of the repository.
--control: the repository has a working directory.
"""

from network_driver import *

root = set_up()
old_relay = Relay(root, "old")
url, (admin,) = create_team(root, old_relay.url, ["admin"])
member, selector = Device(root, "member"), ("--repository", "work")
admin.run("member", "add", member.key)
admin.run("sync")
member.run("clone", url, member.directory if IS_CONTROL else "--bare")
daemon = Daemon(member)
require(daemon.wait_for_event("complete", 20), "the daemon did not complete its first sync")
new_relay = Relay(root, "new", "--mirror", old_relay.url)
admin.run("remote", "announce", new_relay.url)
admin.run("sync")


def get_history_digest(device):
    return device.get_json(*selector, "status")["history_digest"]


def list_remote_names():
    return [remote["name"] for remote in member.get_json(*selector, "remote", "list")["remotes"]]


require(wait_until(lambda: get_history_digest(member) == get_history_digest(admin), 20), "no announcement arrived")
wait_until(lambda: len(list_remote_names()) == 2, 10, 0.2)
names_with_daemon = list_remote_names()
daemon.stop()
member.run("sync", "--all")
report_result("2 remotes", f"{names_with_daemon} with the daemon, {list_remote_names()} after `sync --all`", len(names_with_daemon) == 2)
