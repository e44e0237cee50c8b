# Bug: clients2-16
"""A relay's HTTPS port changes, and an admin announces its new URL. The member's remote keeps the former port.

--control: the announced URL also has another host.
"""

from network_driver import *

root = set_up()
relay = Relay(root, "relay", "--https", "127.0.0.1:8443")
_, (admin, member) = create_team(root, relay.url, ["admin", "member"])
relay.stop()
relay.extra_arguments = ("--https", "127.0.0.1:9443")
relay.start()
require("https=9443" in relay.url, "the relay's URL has no parameter https=9443")
admin.run("remote", "announce", replace_authority(relay.url, f"localhost:{relay.port}") if IS_CONTROL else relay.url)
admin.run("sync")
member.run("sync")
urls = [remote["url"] for remote in member.get_json("remote", "list")["remotes"]]
report_result("a remote with https=9443", urls, any("https=9443" in url for url in urls))
