# Bug: known-A8
"""DA-9, LM-1, MB-2: a Create on the page that fails for its directory leaves an empty repository on the relay.

The first Create names a directory on a read-only drive, and the second a writable one with the same name. Recovery then
joins two repositories named `birds`, and the lower id gets the directory `birds`. --control leaves out the first Create.
"""

from file_driver import *

root = create_root(has_mounts=True)
relay = Relay(root)
laptop, replacement = Device(root, "laptop"), Device(root, "replacement")
mount_tmpfs(root / "card", "size=1m")
(root / "card/birds").mkdir()
subprocess.run(["mount", "-o", "remount,ro", root / "card"], check=True)
(laptop.root / "birds").mkdir()
(laptop.root / "birds/counts.txt").write_text("412 nests\n")
laptop.start_daemon()
parameters = {"relay_address": relay.url, "recovery_directory": root / "recovery", "member_name": "Alice"}
if not IS_CONTROL:
    response = laptop.call_page("POST", "create", directory=root / "card/birds", **parameters)
    print("first Create:", response)
    require_condition(response[0] != 200, "Create succeeded on a read-only file system")
response = laptop.call_page("POST", "create", directory=laptop.root / "birds", **parameters)
require_condition(response[0] == 200, f"the second Create returned {response}")
laptop.run_command("sync", "--all")
kill_process(laptop.daemon)

replacement.start_daemon()
print("recover:", replacement.call_page("POST", "recover", directory=replacement.root, **parameters))
replacement.run_command("sync", "--all", expected=None)
directories = [pathlib.Path(repository["working_directory"]) for repository in replacement.list_repositories()]
listing = {directory.name: sorted(set(os.listdir(directory)) - {".gannet"}) for directory in directories}
report_result(listing == {"birds": ["counts.txt"]}, "{'birds': ['counts.txt']}", listing)
