# Bug: access-19
# Variants: --require-file
"""MB-12: the `restore --at` that sync and status advise never completes for a removed device's offline file above 4 KiB.

--control: the file has 100 bytes.
--require-file does not accept a hint: `restore` must write the file.
"""

from membership import *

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
accepts_hint = "--require-file" not in sys.argv
report_result(
    "the file is restored" + (", or the error names --widen-cutoff" if accepts_hint else ""),
    f"the fourth restore exits {result.returncode}: {result.stderr.decode().strip()!r}",
    carol.read("survey.bin") == content or (accepts_hint and b"widen-cutoff" in result.stderr),
)
