# Bug: access-14
# Variants: --require-file
"""MB-4, MB-13: removing one of two devices that used an invitation reports 0 excluded operations, and excludes all its files.
The `--widen-cutoff` that status advises succeeds and restores nothing.

--control: the removed device was added by key.
--require-file does not accept a true count: the synced file must stay, as after any other removal.
"""

from membership import *

root = set_up()
relay = Relay(root)
if IS_CONTROL:
    _, _, alice, first = create_repository(root, relay, {"first": "writer"})
    first.write("first.bin", generate_bytes(1))
    sync_devices(first, alice)
else:
    alice, _, first, _ = create_contest(root, relay)
removal = alice.get_json("member", "remove", first.key)
sync_devices(alice)
is_kept = alice.read("first.bin") is not None
if "--require-file" in sys.argv:
    report_result("first.bin stays", f"files: {sorted(alice.get_tree())}", is_kept)
is_advised = f"remove {first.key[:12]} --widen-cutoff".encode() in alice.run("status").stdout
widen_status = alice.try_run("member", "remove", first.key[:12], "--widen-cutoff").returncode
sync_devices(alice)
is_restored = alice.read("first.bin") is not None
report_result(
    "first.bin stays if 0 operations are excluded, and an advised --widen-cutoff restores it",
    f"operations_excluded={removal['operations_excluded']}, file kept: {is_kept}; --widen-cutoff advised: "
    f"{is_advised}, exits {widen_status}, file present: {is_restored}",
    (is_kept or removal["operations_excluded"] > 0) and (is_restored or not is_advised),
)
