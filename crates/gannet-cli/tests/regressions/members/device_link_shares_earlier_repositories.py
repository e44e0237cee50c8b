# Bug: known-A2
"""MB-7, MB-6: using a device link gives the linker every repository that the joining device already had.

The manual says that a link gives the linker's repositories, and that both give each other those that they get *later*.
A tablet is a member of Carol's `seals`, and then uses Bob's link to get `birds`. Bob's laptop becomes a member of `seals`.
--control uses an ordinary invitation to `birds`.
"""

from file_driver import *

root = create_root()
relay = Relay(root)
carol, laptop, tablet = (Device(root, name) for name in ("carol", "laptop", "tablet"))
carol.run_command("init", carol.root / "seals", "--relay", relay.url)
(carol.root / "seals/sites.txt").write_text("for the seal team\n")
invitation = carol.get_json("invite", "create", "seals", "--name", "Dana")["invitation"]
carol.run_command("sync", "--all")
tablet.run_command("join", invitation, "--into", tablet.root)

laptop.run_command("init", laptop.root / "birds", "--relay", relay.url, "--member-name", "Bob")
link = laptop.get_json(*(("invite", "create", "birds") if IS_CONTROL else ("device", "link")))["invitation"]
laptop.run_command("sync", "--all")
join = tablet.run_command("join", link, "--into", tablet.root, expected=None)
print("tablet's join:", join.text)
print("tablet's sync:", tablet.run_command("sync", "--all").text)
laptop.run_command("sync", "--all")
print("laptop's discover:", laptop.run_command("discover", "--into", laptop.root, expected=None).text)
print("Carol's sync:", carol.run_command("sync", "--all").text)

is_member = laptop.key in [member["key"] for member in carol.get_json("-C", carol.root / "seals", "member", "list")["members"]]
report_result(
    not is_member or "seals" in join.text,
    "the laptop is no member of seals, or `join` names seals as shared",
    f"is a member: {is_member}, has sites.txt: {(laptop.root / 'seals/sites.txt').exists()}, `join` names seals: {'seals' in join.text}",
)
