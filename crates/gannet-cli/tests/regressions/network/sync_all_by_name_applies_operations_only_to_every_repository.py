# Bug: clients2-6
"""One of two repositories has the relay as operations-only, and the user runs `gannet sync --all REMOTE_NAME`.

Expected: the other repository's content is uploaded.
--control: `gannet sync --all` without the name.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
device = Device(root, "device")
names_by_id = {device.get_json("init", device.root / name, "--relay", relay.url)["repository_id"]: name for name in ("one", "two")}
metered_name, ordinary_name = (names_by_id[repository_id] for repository_id in sorted(names_by_id))
remote_name = device.get_json("--repository", metered_name, "remote", "list")["remotes"][0]["name"]
device.run("--repository", metered_name, "remote", "set", remote_name, "--operations-only")
(device.root / ordinary_name / "photo.bin").write_bytes(os.urandom(100_000))
result = device.run("sync", "--all", *([] if IS_CONTROL else [remote_name]), expected=None)
block_count = device.get_json("--repository", ordinary_name, "status")["blocks_not_held"]
report_result(
    "0 blocks not held", f"exit status {result.returncode}, stderr {result.stderr!r}, {block_count} blocks not held", block_count == 0
)
