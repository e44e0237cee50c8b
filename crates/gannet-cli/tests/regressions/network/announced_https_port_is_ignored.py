# Bug: clients2-16
"""A relay gains an HTTPS port, and an admin announces its new URL, which differs only in the parameter `https`.

Expected: the member's remote has that port after its next sync. --control: the announced URL also has another host.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (admin, member) = create_team(root, relay.url, ["admin", "member"])
relay.stop()
relay.extra_arguments = ("--https", "127.0.0.1:8443")
relay.start()
require("https=8443" in relay.url, "the relay's URL has no parameter https")
admin.run("remote", "announce", replace_authority(relay.url, f"localhost:{relay.port}") if IS_CONTROL else relay.url)
admin.run("sync")
member.run("sync")
urls = [remote["url"] for remote in member.get_json("remote", "list")["remotes"]]
report_result("a remote with https=8443", urls, any("https=8443" in url for url in urls))
