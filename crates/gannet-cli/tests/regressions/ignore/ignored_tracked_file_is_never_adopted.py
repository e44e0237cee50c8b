# Bug: files-20
"""WD-3, WD-11, WD-6: a clone into a copy never adopts a tracked file that an ignore rule matches.

The file is then neither updated nor committed, by any number of syncs. A deleted state.sqlite has the same result.
--control leaves out the rule.
"""

from mount_driver import *

root = create_root()
alice, carol = create_team(root, Relay(root), ["alice", "carol"])
bob = Device(root, "bob")
alice.write_file("elevation.tif", "version 1")
alice.run_command("commit")
alice.write_file(".gannetignore", "*.tmp\n" if IS_CONTROL else "*.tif\n")
alice.run_command("member", "add", bob.key)
sync_devices(alice, carol)
shutil.copytree(alice.directory, bob.directory, ignore=shutil.ignore_patterns(".gannet"))
bob.run_command("clone", alice.repository_url, bob.directory)
for path in (carol.directory / ".gannet").glob("state.sqlite*"):
    path.unlink()
carol.run_command("sync")
alice.write_file("elevation.tif", "version 2")
sync_devices(alice, bob, bob, carol, carol)
results = [(device.name, device.read_file("elevation.tif"), device.get_status()) for device in (bob, carol)]
report_result(all(content == b"version 2" for _, content, _ in results), "Bob and Carol get version 2", results)
