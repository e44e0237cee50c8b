# Bug: limits-11
"""A reader adds a courier's key as its own device. Removing the reader with `--cutoff none` then ends that courier (SI-3).

With --control, the reader adds no key.
"""

from membership import *

root = set_up()
url, _, alice, reader = create_repository(root, Relay(root), {"reader": "reader"})
courier = Device(root, "courier")
alice.run("courier", "add", courier.key)
alice.run("sync")
courier.run("clone", "--bare", url)
if not IS_CONTROL:
    reader.run("member", "add", courier.key, "--role", "reader")
sync_devices(reader, alice)
print(alice.run("member", "remove", reader.key, "--cutoff", "none").stdout.decode())
alice.run("sync")
result = courier.sync_all()
report_result("the courier's sync exits 0", f"status {result.returncode}: {result.stderr[-300:]!r}", result.returncode == 0)
