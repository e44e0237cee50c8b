# Bug: rebuild-1
"""A custodian compacts, and then gets a build with another zstd. It never supplies its file to a relay that has lost it.

The archive has the home and directory of release 0.4.0 linked to zstd 1.5.4, after `sync` and `compact`, and its relay.
--control compacts with this build.
"""

import tarfile

from file_driver import *

root = create_root()
expected = "".join(f"{number}\n" for number in range(1, 200_001)).encode()
if not IS_CONTROL:
    with tarfile.open(pathlib.Path(__file__).with_name("compacted_with_zstd_1_5_4.tar.xz")) as archive:
        archive.extractall(root)
relay, alice, bob = Relay(root), Device(root, "alice"), Device(root, "bob")
if IS_CONTROL:
    alice.run_command("init", alice.directory, "--relay", relay.url)
    alice.write_file("counts.txt", expected)
    alice.run_command("sync")
    alice.run_command("compact")
else:
    registry = json.loads((alice.home / "repositories.json").read_text())
    [config] = registry["repositories"].values()
    config["working_directory"], config["remotes"][0]["url"] = str(alice.directory), relay.url
    (alice.home / "repositories.json").write_text(json.dumps(registry))
alice.run_command("member", "add", bob.key)
alice.run_command("sync")
kill_process(relay.process)
shutil.rmtree(relay.data)
relay.start_process()
results = [alice.run_command("sync", expected=None) for _ in range(2)]
bob.run_command("clone", alice.get_json("remote", "list")["remotes"][0]["url"], bob.directory, expected=None)
report_result(
    bob.read_file("counts.txt") == expected and alice.get_status() == ("safe", []),
    "Bob has the file, and Alice is safe",
    f"{results[-1].text} {alice.get_status()}",
)
