# Bug: clients2-11
"""Two bare devices concurrently append one row each to a CSV file of under 4 KiB, and sync.

Expected: `cat` prints both rows, and the verdict is safe.
--control: the devices have working directories.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
url, (admin,) = create_team(root, relay.url, ["admin"])
base_text, selector = "name,value\nfirst,1\n", ("--repository", "work")
admin.write_file("readings.csv", base_text.encode())
devices = [Device(root, name) for name in ("north", "south")]
for device in devices:
    admin.run("member", "add", device.key)
admin.run("sync")
for device in devices:
    device.run("clone", url, device.directory if IS_CONTROL else "--bare")
for device in devices:
    line = json.dumps({"path": "readings.csv", "text": f"{base_text}{device.name},2\n"})
    device.run(*selector, "apply", stdin=line.encode())
for device in devices * 3:
    device.run(*selector, "sync")
text = devices[0].run(*selector, "cat", "readings.csv").stdout.decode()
verdict = devices[0].get_json(*selector, "status")["verdict"]
report_result(
    "the rows north and south, and the verdict safe", f"{text!r}, {verdict}", "north" in text and "south" in text and verdict == "safe"
)
