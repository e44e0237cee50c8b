# Bug: known-B8
# Variants: --tee
"""OR-9, WD-4: `gannet invite create > link.txt` in a working directory sends the secret link to every member.

The link is for an admin of `seals`. Bob, a reader of another repository, receives it and can join with it.
--control redirects to a file outside the working directory.
--tee writes the file through `| tee`.
"""

import re

from file_driver import *

root = create_root()
relay = Relay(root)
(alice,) = create_team(root, relay, ["alice"])
bob = Device(root, "bob")
alice.run_command("member", "add", bob.key, "--role", "reader")
alice.run_command("init", alice.root / "seals", "--relay", relay.url)
link_path = (alice.root if IS_CONTROL else alice.directory) / "link.txt"
tee = spawn_process(["tee", link_path], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) if "--tee" in sys.argv else None
with tee.stdin if tee else open(link_path, "wb") as output:
    invite = subprocess.run(
        [BINARY, "invite", "create", "seals", "--role", "admin"], stdout=output, stderr=subprocess.PIPE, text=True, **alice.get_options()
    )
require_condition(not tee or tee.wait() == 0, "tee failed")
print(f"invite create: exit status {invite.returncode}: {invite.stderr.splitlines()[-1:]}")
print("Alice's sync:", alice.run_command("sync", "--all", expected=None).text)
bob.run_command("clone", alice.repository_url, bob.directory)

link, role = re.search(r"gannet://join/\w+", (bob.read_file("link.txt") or b"").decode()), None
if link and bob.run_command("join", link[0], "--into", bob.root, expected=None).returncode == 0:
    role = bob.get_json("-C", bob.root / "seals", "status", expected=None)["role"]
report_result(not link, "the link does not reach Bob", f"it reached Bob: {bool(link)}; his role in seals: {role}")
