# Bug: rebuild15-1
"""A custodian compacts, and then gets a build with another zstd. Its bundle lacks its own file, although the working file is intact.

The archive is that of other_zstd_cannot_rebuild_compacted_file.py. --control compacts with this build.
"""

import tarfile

from file_driver import *

root = create_root()
if not IS_CONTROL:
    with tarfile.open(pathlib.Path(__file__).with_name("compacted_with_zstd_1_5_4.tar.xz")) as archive:
        archive.extractall(root)
relay, alice = Relay(root), Device(root, "alice")
if IS_CONTROL:
    alice.run_command("init", alice.directory, "--relay", relay.url)
    alice.write_file("counts.txt", "".join(f"{number}\n" for number in range(1, 200_001)))
    alice.run_command("sync")
    alice.run_command("compact")
else:
    registry = json.loads((alice.home / "repositories.json").read_text())
    [config] = registry["repositories"].values()
    config["working_directory"], config["remotes"][0]["url"] = str(alice.directory), relay.url
    (alice.home / "repositories.json").write_text(json.dumps(registry))
kill_process(relay.process)
# The first attempt may only find the mismatch, which the commit may then repair.
for name in ("first", "second"):
    alice.run_command("commit")
    result = alice.run_command("bundle", "create", root / f"{name}.bundle")
report_result("lacks the content" not in result.text, "the bundle has the content of every file", result.text)
