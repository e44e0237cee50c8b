# Bug: access-16
"""PU-1: a copy keeps the content of a purged file. `release list` must name it, also after its deletion, until it is purged.

--control: the other file has other content.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice = create_repository(root, relay, {})
alice.write("people.bin", generate_bytes(1))
alice.write("copy.bin", generate_bytes(2 if IS_CONTROL else 1))
sync_devices(alice)
listings = []
for arguments in [("purge", "people.bin"), ("sync",), ("purge", "copy.bin")]:
    alice.run(*arguments)
    listings.append(alice.get_json("release", "list").get("sharing_paths", []))
    (alice.directory / "copy.bin").unlink(missing_ok=True)
sharing_paths = [] if IS_CONTROL else ["copy.bin"]
expected = [sharing_paths, sharing_paths, []]
report_result(expected, listings, listings == expected)
