# Bug: stall14-1
# Variants: --rename
"""An offline member makes a purged delta executable, or renames it, and syncs after the relay has erased it with its base.

No sync ever sends that root, yet its holders report it as unsent work. --control changes no file.
"""

from file_driver import *

root = create_root()
relay = Relay(root, "relay", "--release-grace", "1s")
devices = admin, author, colleague = create_team(root, relay, ["admin", "author", "colleague"])
content = os.urandom(600_000)
author.write_file("people.bin", content)
author.run_command("commit")
author.write_file("people.bin", content + b"one more record")
sync_devices(author, admin, colleague)
admin.run_command("purge", "people.bin")
sync_devices(admin)


def measure_pack_bytes():
    return sum(path.stat().st_blocks * 512 for path in relay.data.rglob("*.pack"))


require_condition(wait_until(lambda: measure_pack_bytes() < len(content), 60), "the relay has not erased the file after 60 s")
path = colleague.directory / "people.bin"
if "--rename" in sys.argv and not IS_CONTROL:
    path.rename(path.with_name("renamed.bin"))
elif not IS_CONTROL:
    path.chmod(0o755)
sync_devices(*devices * 4, expected=(0, 3))
problems = {device.name: device.get_status()[1] for device in devices}
report_result(not any("not_held" in kinds for kinds in problems.values()), "no device reports `not_held`", problems)
