# Bug: input6-1
# Variants: --linked-device --inviter
"""A removed reader adds a key beyond its cutoff. That must not end a courier, a linked device's later repositories or an inviter's."""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, reader = create_repository(root, relay, {"reader": "reader"})
other = Device(root, "other")


def add_key_after_removal():
    alice.run("member", "remove", reader.key)
    alice.run("sync")
    if not IS_CONTROL:
        reader.run("member", "add", other.key, "--role", "reader")
    reader.run("sync", expected=(1,))
    alice.run("sync")
    excluded_count = alice.get_json("status")["operations_revoked"]
    require(IS_CONTROL or excluded_count > 0, "the reader's grant did not arrive")


if "--linked-device" in sys.argv:
    alice.run("init", alice.root / "seals", "--relay", relay.url)
    other.run("init", other.root / "own", "--relay", relay.url)
    link = get_link(other.get_json("device", "link"))
    sync_devices(other)
    alice.run("join", link, "--into", alice.root)
    add_key_after_removal()
    alice.run("init", alice.root / "later", "--relay", relay.url)
    sync_devices(alice, alice)
    role = alice.get_role(other, "later")
    report_result("the linked device is an admin of the later repository", f"role {role}", role == "admin")
if "--inviter" in sys.argv:
    other.run("init", other.root / "first", "--relay", relay.url)
    link = get_link(other.get_json("invite", "create", "first"))
    sync_devices(other)
    alice.run("join", link, "--into", alice.root)
    add_key_after_removal()
    other.run("init", other.root / "later", "--relay", relay.url)
    other.run("--repository", "later", "member", "add", alice.key)
    sync_devices(other)
    alice.run("discover")
    names = [repository["name"] for repository in alice.get_json("repositories")["repositories"]]
    report_result("alice discovers the inviter's later repository", f"repositories {names}", "later" in names)
alice.run("courier", "add", other.key)
alice.run("sync")
other.run("clone", "--bare", url)
add_key_after_removal()
statuses = [other.sync_all().returncode]
alice.run("courier", "remove", other.key, expected=(0,) if statuses == [0] else None)
alice.run("sync")
statuses.append(other.sync_all().returncode)
report_result("the courier syncs until `courier remove`", f"statuses {statuses}", statuses == [0, 1])
