# Bug: content8-2
# Variants: --evict --edit
"""A version states the current digest for other blocks. `purge --keep-current` keeps it, and erases the only readable version.

`false_file_digest.bundle`: see `rename_reuses_root_with_false_digest.py`. A refusal of the purge is a correct result.
With `--evict` the working file must stay. With `--edit` the advised edit must allow the purge and the eviction.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
recovery = RecordedDevice(root, "recovery")
operation_id = alice.get_json("log", "data.bin")["operations"][0]["id"]
if not IS_CONTROL:
    alice.apply_bundle("false_file_digest")
sync_devices(alice, bob)
if "--evict" in sys.argv:
    alice.run("evict", "data.bin", "--trust-relay", expected=None)
    is_kept = (alice.directory / "data.bin").exists()
    report_result("evict keeps the file only if its version is invalid", f"kept: {is_kept}", is_kept != IS_CONTROL)
if "--edit" in sys.argv:
    content = generate_base_content() + b"appended\n"
    alice.write("data.bin", content)
    sync_devices(alice, bob)
    alice.run("purge", "data.bin", "--keep-current", "--recovery-home", recovery.home)
    sync_devices(alice, bob, alice)
    bob.run("evict", "data.bin")
    bob.run("pin", "data.bin")
    sync_devices(bob)
    is_readable = bob.run("cat", "data.bin", expected=None).stdout == content
    report_result("the edit survives the purge and the eviction", f"readable: {is_readable}", is_readable)
alice.run("purge", "data.bin", "--keep-current", "--recovery-home", recovery.home, expected=None)
sync_devices(alice, bob, alice)
verdict = get_verdict(alice)
for device in alice, bob:
    device.run("evict", "data.bin", expected=None)
    device.run("pin", "data.bin")
sync_devices(alice, bob, alice)
outputs = [alice.run("cat", "data.bin", *arguments, expected=None).stdout for arguments in ((), ("--at", operation_id))]
is_readable = generate_base_content() in outputs or any(device.has_content(generate_base_content()) for device in (alice, bob))
report_result("the kept content survives an eviction", f"readable: {is_readable}, verdict before the eviction: {verdict}", is_readable)
