# Bug: access-14
# Variants: --remove-second
# Requires: GANNET_0_3_0
"""MB-4, MB-13: removing one of two devices that used an invitation keeps the synced files of both, also after `invite revoke`
and on release 0.3.0. The other device commits, and the removed one does not read that.

--remove-second removes the device that joined through the peer. --control: `--cutoff none`, which excludes its file.
"""

import pathlib

from membership import *

root = set_up()
alice, carol, removed, chosen = create_contest(root, Relay(root))
if "--remove-second" in sys.argv:
    removed, chosen = chosen, removed
removal = ("member", "remove", removed.key, *(("--cutoff", "none") if IS_CONTROL else ()))
counts = [alice.get_json(*removal, *options)["operations_excluded"] for options in (["--dry-run"], [])]
(invitation,) = alice.get_json("invite", "list")["invitations"]
alice.try_run("invite", "revoke", invitation["id"])
dave = Device(root, "dave")
alice.run("member", "add", dave.key)
sync_devices(alice, carol, chosen)
chosen.write("later.bin", generate_bytes(3))
sync_devices(chosen, carol, alice, removed)
names = [member["name"] for member in alice.get_json("member", "list")["members"] if member["key"] == chosen.key]
url = alice.get_json("remote", "list")["remotes"][0]["url"]
sys.modules["driver"].BINARY = pathlib.Path(os.environ["GANNET_0_3_0"])
dave.run("clone", url, dave.directory)
files = sorted(["later.bin", f"{chosen.root.name}.bin", *([] if IS_CONTROL else [f"{removed.root.name}.bin"])])
expected = ([IS_CONTROL] * 2, "used", ["Bob"], files, files, None)
actual = (
    [count > 0 for count in counts],
    invitation["state"],
    names,
    sorted(alice.get_tree()),
    sorted(dave.get_tree()),
    removed.read("later.bin"),
)
report_result(
    f"exclusions, invitation, name, both releases' files, and later.bin on the removed device: {expected}", actual, actual == expected
)
