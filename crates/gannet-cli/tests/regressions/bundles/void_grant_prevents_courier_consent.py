# Bug: grants8-4
# Variants: --before-sync
"""A removed reader adds a key beyond its cutoff. That key must still be able to carry the repository as a courier.

By default `courier add` follows the grant. With --before-sync the consent comes first, and the relay gets the grant before the removal.
With --control, the reader adds no key.
"""

from membership import *

root = set_up()
url, _, alice, reader = create_repository(root, Relay(root), {"reader": "reader"})
courier, is_before_sync = Device(root, "courier"), "--before-sync" in sys.argv
if is_before_sync:
    alice.run("courier", "add", courier.key)
    alice.run("sync")
alice.run("member", "remove", reader.key)
if not is_before_sync:
    alice.run("sync")
if not IS_CONTROL:
    reader.run("member", "add", courier.key, "--role", "reader")
sync_devices(reader, alice)
consent = alice.try_run("courier", "add", courier.key)
alice.run("sync")
clone = courier.try_run("clone", "--bare", url)
# A relay that admitted the grant first may refuse the key, if `courier add` reports that.
is_correct = clone.returncode == 0 or (is_before_sync and not IS_CONTROL and consent.returncode != 0)
report_result(
    "the courier clones",
    f"`courier add` status {consent.returncode} {consent.stderr!r}, `clone` status {clone.returncode} {clone.stderr[-160:]!r}",
    is_correct,
)
