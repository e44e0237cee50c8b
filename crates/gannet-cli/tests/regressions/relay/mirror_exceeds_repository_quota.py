# Bug: operator2-14
# Variants: --pushed
"""RE-6: operations that a relay pulls from the relay that it follows are not bounded by `--repository-quota`.

--pushed names the mirror on the other relay, so that the operations are pushed. --control has no mirror.
"""

import os
import sys

from relay_driver import *

root = set_up()
QUOTA_ARGUMENTS = ["--repository-quota", "200kB"]
if IS_CONTROL:
    limited = unlimited = Relay(root, "limited", *QUOTA_ARGUMENTS)
elif "--pushed" in sys.argv:
    limited = Relay(root, "limited", *QUOTA_ARGUMENTS)
    unlimited = Relay(root, "unlimited", "--mirror", limited.url)
else:
    unlimited = Relay(root, "unlimited")
    limited = Relay(root, "limited", *QUOTA_ARGUMENTS, "--mirror", unlimited.url)
url, (author,) = create_team(root, unlimited.url, ["author"])
require(wait_until(lambda: limited.run_command("usage")["repositories"], 20), "the repository was not mirrored")
for index in range(600):
    author.write_file(f"{index}.bin", os.urandom(4000))
    # A larger commit stores its small files as blocks, and not in its operations.
    if index % 50 == 49:
        author.run("commit")
author.run("sync", expected=None if IS_CONTROL else (0,))


def get_operation_bytes():
    return limited.run_command("usage")["repositories"][0]["operation_bytes"]


is_exceeded = wait_until(lambda: get_operation_bytes() > 1_000_000, 10)
report_result(not is_exceeded, "about 200,000 bytes of operations", get_operation_bytes())
