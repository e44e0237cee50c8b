# Bug: network-6
"""A relay at its repository quota refuses `courier remove`, and so keeps serving the courier.

--control leaves the relay without a quota.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
courier = Device(root, "courier")
author.run("courier", "add", courier.key)
author.write_file("map.tif", os.urandom(300_000))
author.run("sync")
courier.run("clone", "--bare", url)
courier.run("sync", "--all")
relay.stop()
relay.arguments = [] if IS_CONTROL else ["--repository-quota", "200kB"]
relay.start()
author.run("courier", "remove", courier.key)
author.run("sync", expected=None)
result = courier.run("sync", "--all", expected=None)
report_result(result.returncode == 1, "the relay refuses the courier", describe_result(result))
