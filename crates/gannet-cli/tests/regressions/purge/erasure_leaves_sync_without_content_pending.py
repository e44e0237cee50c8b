# Bug: completion-1
# Variants: --operations-only --over-budget --released-relay
# Requires: GANNET_0_4_0
"""After a relay erases purged content, a sync without content leaves `pending` although the relay holds all the work.

That sync must still upload nothing, and must not report content as held that the relay lacks.
--control does not purge.
"""

import network_driver
from network_driver import *

root = set_up()
if "--released-relay" in sys.argv:
    network_driver.BINARY = pathlib.Path(os.environ["GANNET_0_4_0"])
relay = Relay(root)
network_driver.BINARY = BINARY
author, recovery = Device(root, "author"), Device(root, "recovery")
author.run("init", author.directory, "--relay", relay.url, "--recovery-key", recovery.key)


def read_packs():
    return b"".join(read_file(path) or b"" for path in sorted(relay.data.rglob("*.pack")))


author.write_file("secret.bin", os.urandom(200_000))
author.run("sync")
sample = read_packs()[100_000:100_032]
require(len(sample) == 32, "the relay has no pack of 100,032 bytes")
author.write_file("kept.bin", os.urandom(200_000))
author.run("sync")
(author.directory / "secret.bin").unlink()
author.run("sync")
require(author.get_verdict()[0] == "safe", "the verdict before the purge is not `safe`")

sync_options = []
if "--operations-only" in sys.argv:
    author.run("remote", "set", get_remote_name(author), "--operations-only")
elif "--over-budget" in sys.argv:
    author.run("remote", "set", get_remote_name(author), "--daily-budget", "1kB")
else:
    sync_options = ["--no-content"]


def sync_and_get_verdict():
    author.run("sync", *sync_options, expected=(0, 3))
    return author.get_verdict()[0]


if not IS_CONTROL:
    author.run("purge", "secret.bin", "--recovery-home", recovery.home)
    sync_and_get_verdict()
    require(wait_until(lambda: sample not in read_packs(), 120), "the relay did not erase the content")
verdicts = [sync_and_get_verdict() for _ in range(2)]
pack_bytes = len(read_packs())
author.write_file("unsent.bin", os.urandom(200_000))
verdicts += [sync_and_get_verdict() for _ in range(2)]
is_uploaded = len(read_packs()) >= pack_bytes + 200_000
expected_verdicts = ["safe", "safe", "pending", "pending"]
report_result(
    f"{expected_verdicts}, uploaded: False", f"{verdicts}, uploaded: {is_uploaded}", verdicts == expected_verdicts and not is_uploaded
)
