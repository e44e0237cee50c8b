# Bug: core2-2
"""After `leave` and a clone from another relay, the former relay's acknowledgements still count as held.

The first relay is shut down for good. The second has no room for the file, so no relay holds it.
--control runs `remote remove` before `leave --force`, which forgets those acknowledgements.
"""

import os

from damage_driver import IS_CONTROL, Relay, create_team, get_verdict, report_result, set_up

root = set_up()
old_relay, new_relay = Relay(root, "old"), Relay(root, "new", "--block-quota", "100kB")
url, (ann, bob) = create_team(root, old_relay.url, ["ann", "bob"])
content = os.urandom(900_000)
ann.write("survey.bin", content)
ann.run("sync")
bob.run("sync")
old_relay.stop()

old_name = ann.get_json("remote", "list")["remotes"][0]["name"]
ann.run("remote", "set", old_name, "--url", new_relay.url)
ann.run("sync", expected=(3,))
new_url = ann.get_json("remote", "list")["remotes"][0]["url"]

if IS_CONTROL:
    bob.run("remote", "remove", old_name)
    bob.run("leave", "--force")
else:
    bob.run("leave")
bob.run("clone", new_url, bob.directory, expected=(0, 3))
bob.run("sync", expected=(0, 3))
verdict, problems = get_verdict(bob)
bob.run("evict", "survey.bin", expected=None)
report_result(
    "a verdict other than safe, and evict keeps the file",
    f"{verdict} {problems}, the file is {'kept' if bob.has_content(content) else 'evicted'}",
    verdict != "safe" and bob.has_content(content),
)
