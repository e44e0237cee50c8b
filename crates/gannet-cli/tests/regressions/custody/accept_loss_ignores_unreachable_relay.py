# Bug: operator2-7
# Variants: --operations-only
"""HI-5: `verify --repair --accept-loss` ends the report although the relay that holds the version has not answered.

--operations-only: that relay runs, but is not asked for content.
--control leaves that relay running, with content.
"""

import os
import sys

from relay_driver import *

root = set_up()
holder, other = Relay(root, "holder"), Relay(root, "other")
url, (author,) = create_team(root, holder.url, ["author"])
content = os.urandom(300_000)
author.write_file("data.bin", content)
author.run("sync")
operation = author.get_json("log", "data.bin", "-n", 1)["operations"][0]["id"]
author.write_file("data.bin", b"replaced")
author.run("sync")
for pack in author.home.rglob("*.pack"):
    pack.unlink()
author.run("remote", "add", other.url)
if not IS_CONTROL and "--operations-only" in sys.argv:
    author.run("remote", "set", author.get_json("remote", "list")["remotes"][0]["name"], "--operations-only")
elif not IS_CONTROL:
    holder.stop()
result = author.run("verify", "--repair", "--accept-loss", expected=None)
report_result(
    b"accepted the loss" not in result.stdout and (result.returncode == 0) == IS_CONTROL,
    "no loss is accepted until every remote has answered",
    describe_result(result),
)
