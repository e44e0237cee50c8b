# Bug: known-B8
# Variants: --utf-16 --large --wrapped --escaped --foreign --key
"""OR-9: a commit skips and names a file that holds an open invitation or a secret key, and commits the other files.
It commits the file once the invitation has ended.

--utf-16, --large, --wrapped and --escaped store the link in those ways. --foreign: the link is of a repository that the device lacks.
--key stores a device key. --control stores a placeholder link.
"""

import textwrap

from membership import *

root = set_up()
relay = Relay(root)
_, _, alice, bob = create_repository(root, relay, {"bob": "reader"})
inviter = Device(root, "carol") if "--foreign" in sys.argv else alice
inviter.run("init", inviter.root / "seals", "--relay", relay.url)
if inviter is not alice:
    inviter.directory = inviter.root / "seals"
secret = get_link(inviter.get_json("invite", "create", "seals", "--role", "admin"))
if IS_CONTROL:
    secret = "gannet://join/" + "a" * 200
elif "--key" in sys.argv:
    secret = (alice.home / "device.key").read_text()
if "--wrapped" in sys.argv:
    secret = "\r\n".join(textwrap.wrap(secret, 40))
if "--escaped" in sys.argv:
    secret = secret.replace("/", "\\/")
text = "a line of notes\r\n" * (200_000 if "--large" in sys.argv else 1) + f'Bob,"{secret}"\r\n'
alice.write("notes.txt", text.encode("utf-16" if "--utf-16" in sys.argv else "utf-8"))
alice.write("survey.txt", b"no secret")
result = alice.try_run("sync")
sync_devices(bob)
is_reported = result.returncode != 0 and b"notes.txt" in result.stderr
actual = [sorted(bob.get_tree()), is_reported, alice.get_json("status")["verdict"] == "safe"]
expected = [["notes.txt", "survey.txt"], False, True] if IS_CONTROL else [["survey.txt"], True, False]
if inviter is alice and "--key" not in sys.argv:
    invitation = alice.get_json("--repository", "seals", "invite", "list")["invitations"][0]["id"]
    alice.run("--repository", "seals", "invite", "revoke", invitation)
    sync_devices(alice, bob)
    actual.append(bob.read("notes.txt") == alice.read("notes.txt"))
    expected.append(True)
report_result(f"Bob's files, a report, the verdict `safe`, and the file after a revocation: {expected}", actual, actual == expected)
