# Bug: check-1
# Variants: --not-uploaded
"""HI-2: `verify` calls an intact store damaged after it has received an operation of its own clone.

The sync ends before the content is fetched. With --not-uploaded, the clone has not uploaded the content yet.
--control has another member write the version.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, clone) = create_team(root, relay.url, ["alice", "clone"])
alice.write("notes.bin", os.urandom(50_000))
converge([alice, clone])
if not IS_CONTROL:
    restore_directory(alice.home, clone.home)
content, is_uploaded = os.urandom(50_000), "--not-uploaded" not in sys.argv
(root / "survey.bin").write_bytes(content)
clone.run("apply", stdin=json.dumps({"path": "survey.bin", "file": str(root / "survey.bin")}).encode() + b"\n")
clone.run("sync", *([] if is_uploaded else ["--no-content"]), expected=(0, 3))
alice.run("sync", *(["--no-content"] if is_uploaded else []), expected=(0, 3))
exit_codes = [alice.run("verify", expected=None).returncode]
# A write of its own starts a new log, after the clone's operation.
alice.write("notes.bin", os.urandom(50_000))
alice.run("commit")
exit_codes.append(alice.run("verify", expected=None).returncode)
for device in [clone, alice, alice]:
    device.run("sync", expected=(0, 3))
verdict, _ = get_verdict(alice)
report_result(
    "verify exits with 0 twice, and the version arrives",
    f"exit codes {exit_codes}, has the version: {alice.has_content(content)}, status {verdict}",
    exit_codes == [0, 0] and alice.has_content(content) and verdict == "safe",
)
