# Bug: network7-1
# Variants: --join
"""NE-1: a clone replaces the HTTPS port of its URL by that of an older announcement, and puts it in its links.

The relay was announced with port 8443, and later moved its HTTPS listener to 9443. A laptop clones with the current
URL and invites a tablet, which can reach only port 9443. With --control the relay was never announced.
--join: the laptop joins by an invitation that has the current URL.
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
if "--join" not in sys.argv:
    admin.run("member", "add", laptop.key, "--role", "admin")
if not IS_CONTROL:
    admin.run("remote", "announce", relay.url)
admin.run("sync")
relay.stop()
relay.extra_arguments = ("--https", "10.9.0.2:9443")
relay.start()
require("https=8443" in url, f"{url} names no HTTPS port")
if "--join" in sys.argv:
    admin.run("remote", "set", get_remote_name(admin), "--url", relay.url)
    admin_link = create_link(admin, "--role", "admin")
    admin.run("sync")
    laptop.run("join", admin_link)
else:
    laptop.run("clone", url.replace("https=8443", "https=9443"), laptop.directory)
link = create_link(laptop)
laptop.run("sync")
uplink.should_drop = lambda packet: packet[9] != 6 or not {8443, 9443} & set(struct.unpack("!HH", packet[20:24]))
result = tablet.run("join", link, expected=None)
remote_url = laptop.get_json("remote", "list")["remotes"][0]["url"]
report_result("`join` exits with 0", f"{result.returncode}, {result.stderr[-200:]!r}; the laptop has {remote_url}", result.returncode == 0)
