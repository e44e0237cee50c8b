# Bug: content8-3
# Requires: GANNET_0_3_0
"""The purge of an unused reference makes `release approve --all` on 0.3.0 refuse the honest purges beside it.

`unused_root.bundle` lists the root of `data.bin`. `other.bin` is purged too, and has no unused reference.
"""

from recorded_team import *

# isort: split
import driver

RELEASED_BINARY = pathlib.Path(os.environ["GANNET_0_3_0"]).resolve()


class ReleasedDevice(RecordedDevice):
    def run(self, *arguments, **options):
        driver.BINARY = RELEASED_BINARY
        try:
            return super().run(*arguments, **options)
        finally:
            driver.BINARY = BINARY


root = set_up()
relay, alice, bob = start_recorded_relay(root), RecordedDevice(root, "alice"), ReleasedDevice(root, "bob")
for device in alice, bob:
    device.apply_bundle("base")
    device.run("remote", "add", relay.url)
content = random.Random(1).randbytes(50_000)
alice.write("other.bin", content)
operation_id = alice.get_json("commit")["operation_ids"][-1]
if not IS_CONTROL:
    alice.apply_bundle("unused_root")
sync_devices(alice, bob)
require(bob.has_content(content), "bob lacks other.bin")
alice.run("purge", "data.bin")
alice.run("purge", "other.bin")
sync_devices(alice, bob)
result = bob.run("release", "approve", "--all", expected=None)
is_readable = bob.run("cat", "other.bin", "--at", operation_id, expected=None).stdout == content
report_result("bob erases other.bin", f"readable: {is_readable}, status {result.returncode}: {result.stderr[-200:]!r}", not is_readable)
