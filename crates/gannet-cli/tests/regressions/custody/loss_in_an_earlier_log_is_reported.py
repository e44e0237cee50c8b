# Bug: check-1
"""HI-5: `verify` must report lost content that this home wrote, also in a log that it has left since.

It guards the distinction between this home's versions and a clone's. --control leaves the blocks intact.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, clone) = create_team(root, relay.url, ["alice", "clone"])
(root / "survey.bin").write_bytes(os.urandom(50_000))
alice.run("apply", stdin=json.dumps({"path": "survey.bin", "file": str(root / "survey.bin")}).encode() + b"\n")
restore_directory(alice.home, clone.home)
clone.run("apply", stdin=b'{"path": "survey.bin", "text": "replaced"}\n')
for device in [clone, alice]:
    device.run("sync", "--no-content", expected=(0, 3))
alice.write("notes.txt", b"starts a new log")
alice.run("commit")
if not IS_CONTROL:
    shutil.rmtree(alice.home / "blocks")
verification = alice.run("verify", "--json", expected=None)
paths = [version["path"] for version in json.loads(verification.stdout.splitlines()[0])["lost_versions"]]
expected = (0, []) if IS_CONTROL else (1, ["survey.bin"])
report_result(expected, (verification.returncode, paths), (verification.returncode, paths) == expected)
