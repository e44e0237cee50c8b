# Bug: access-19
"""MB-12: the `restore --at` that sync and status advise never completes for a removed device's offline file above 4 KiB.

--control: the file has 100 bytes.
"""

from common import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
content = generate_bytes(1, 100 if IS_CONTROL else 40_000)
bob.write("survey.bin", content)
bob.run("commit")
operation = get_head(bob, "survey.bin")
alice.run("member", "remove", "bob")
for _ in range(4):
    sync_devices(alice, bob, carol)
    result = carol.try_run("restore", "survey.bin", "--at", operation)
report_result(
    "the file is restored, or the error names --widen-cutoff",
    f"the fourth restore exits {result.returncode}: {result.stderr.decode().strip()!r}",
    carol.read("survey.bin") == content or b"widen-cutoff" in result.stderr,
)
