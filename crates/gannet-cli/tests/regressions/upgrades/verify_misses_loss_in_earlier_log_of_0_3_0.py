# Bug: store3-4
# Requires: GANNET_0_3_0
"""HI-5: `verify` exits 0 and attributes a lost version to a clone, if 0.3.0 wrote it in this home before a role change.

--control writes it with the new build.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (admin, author) = create_team(
    root, relay.url, ["admin", "author"], binary=BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
)
author.write_file("survey.dat", os.urandom(50_000))
author.run("sync", "--no-content", expected=(0, 3))
admin.run("sync", "--no-content", expected=(0, 3))
admin.run("member", "add", author.key, "--role", "admin")
admin.run("sync", "--no-content", expected=(0, 3))
author.run("sync", "--no-content", expected=(0, 3))
author.write_file("survey.dat", b"replaced")
author.run("commit")
author.binary = BINARY
shutil.rmtree(author.home / "blocks")
verification = author.run("verify", expected=None)
report_result(verification.returncode == 1, "exit 1", describe_result(verification))
