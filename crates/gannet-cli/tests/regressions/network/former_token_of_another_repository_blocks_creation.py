# Bug: clients2-5
"""The relay's token is changed. An existing repository keeps the former token, and a new one has the current token.

Expected: `gannet sync --all` creates the new repository on the relay.
--control: the existing repository is given the current token too.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
device = Device(root, "device")
# The bug shows if the repository with the former token has the lower id.
existing_id, new_id = sorted(device.get_json("init", device.root / name)["repository_id"] for name in ("one", "two"))
device.run("--repository", existing_id, "remote", "add", relay.url)
device.run("--repository", existing_id, "sync")
relay.stop()
(former_token,) = urllib.parse.parse_qs(urllib.parse.urlsplit(relay.url).query)["token"]
relay.identity.write_text(relay.identity.read_text().replace(former_token, os.urandom(16).hex()))
relay.start()
require(former_token not in relay.url, "the token did not change")
for repository_id in [new_id, existing_id] if IS_CONTROL else [new_id]:
    device.run("--repository", repository_id, "remote", "add", relay.url)
result = device.run("sync", "--all", expected=None)
verdict = device.get_json("--repository", new_id, "status")["verdict"]
report_result(
    "exit status 0 and the verdict safe",
    f"exit status {result.returncode}, verdict {verdict}, {result.stderr.decode().strip()}",
    result.returncode == 0 and verdict == "safe",
)
