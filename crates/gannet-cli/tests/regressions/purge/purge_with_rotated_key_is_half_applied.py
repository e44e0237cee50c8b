# Bug: access6-2
"""PU-1: `purge --recovery-home` with a key that a rotation replaced writes the purge, and then says that this device was removed.

--control uses the current key.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice = create_organization(root, relay)
alice.import_rows([",,,crew,birds,reader"])
sync_devices(alice)
identifier = next(item["repository_id"] for item in alice.get_json("repositories")["repositories"] if item["name"] == "birds")
alice.run("clone", relay.url.replace("?", f"/{identifier}?"), alice.directory)
alice.write("people.bin", generate_bytes(1))
sync_devices(alice)
alice.run("organization", "rotate", "--succession-key", root / "key-home.succession.key", "--key-home", root / "key-2")
result = alice.try_run("purge", "people.bin", "--recovery-home", root / ("key-2" if IS_CONTROL else "key-home"))
actual = (result.returncode, "people.bin" in alice.get_tree(), b"recovery key" in result.stderr)
expected = (0, False, False) if IS_CONTROL else (1, True, True)
report_result(f"the exit status, whether the file stays, and whether the error names the key: {expected}", actual, actual == expected)
