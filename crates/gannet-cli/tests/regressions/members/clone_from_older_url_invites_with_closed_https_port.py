# Bug: files8-1
# Variants: --join
"""NE-1: a clone from an older URL ignores the newer announced HTTPS port, and puts the closed one in its links.

The relay moves its HTTPS listener from port 8443 to 9443, and the admin announces that. A laptop clones with the URL
that `init` printed, and invites a tablet, which can reach only the HTTPS ports. With --control it clones with the current URL.
--join: the laptop joins by an invitation that was created before the move.
"""

from network_driver import *


def create_link(device, *arguments):
    words = device.run("invite", "create", *arguments).stdout.decode().split()
    return next(word for word in words if word.startswith("gannet"))


root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.01)
relay = Relay(root, "relay", "--https", "10.9.0.2:8443", address="10.9.0.2", host=relay_host)
url, (admin,) = create_team(root, relay.url, ["admin"], [relay_host])
laptop, tablet = Device(root, "laptop", relay_host), Device(root, "tablet")
is_join = "--join" in sys.argv and not IS_CONTROL
if is_join:
    admin_link = create_link(admin, "--role", "admin")
else:
    admin.run("member", "add", laptop.key, "--role", "admin")
admin.run("sync")
relay.stop()
relay.extra_arguments = ("--https", "10.9.0.2:9443")
relay.start()
require("https=8443" in url, f"{url} names no HTTPS port")
admin.run("remote", "set", get_remote_name(admin), "--url", relay.url)
admin.run("remote", "announce", relay.url)
admin.run("sync")
if is_join:
    laptop.run("join", admin_link)
else:
    laptop.run("clone", url.replace("https=8443", "https=9443") if IS_CONTROL else url, laptop.directory)
laptop.run("sync")
link = create_link(laptop)
laptop.run("sync")
uplink.should_drop = lambda packet: packet[9] != 6 or not {8443, 9443} & set(struct.unpack("!HH", packet[20:24]))
result = tablet.run("join", link, expected=None)
remote_url = laptop.get_json("remote", "list")["remotes"][0]["url"]
report_result("`join` exits with 0", f"{result.returncode}, {result.stderr[-200:]!r}; the laptop has {remote_url}", result.returncode == 0)
