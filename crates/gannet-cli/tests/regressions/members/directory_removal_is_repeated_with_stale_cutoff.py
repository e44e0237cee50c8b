# Bug: access2-2
# Variants: --daemon
"""MB-11, BR-2: work that a removal keeps stays in the files when a second admin receives that removal.

Bob syncs a file, and Alice, who has it, runs `organization remove Bob`. Ann has not synced since before Bob's file, and
syncs the directory before `birds`. --daemon only starts her daemon, which is 40,000 operations behind in `birds`;
that variant depends on timing. --control: Ann syncs once before the removal.
"""

import time

from membership import *

root = set_up()
relay, uses_daemon = Relay(root), "--daemon" in sys.argv
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.run("join", links["Bob"], "--bare")
ann = add_organization_admin(root, relay, alice, "ann")
backlog = driver.encode_operations(random.Random(1), 40_000 if uses_daemon else 0)
bob.run("--repository", "birds", "apply", stdin=backlog + b'{"path": "survey.txt", "text": "synced before the removal"}\n')
sync_devices(bob, alice, *([ann] if IS_CONTROL else []))
alice.run("organization", "remove", "Bob")
sync_devices(alice)


def has_survey():
    return alice.try_run("--repository", "birds", "cat", "survey.txt").returncode == 0


require(has_survey(), "the removal did not keep survey.txt")
if uses_daemon:
    daemon = ann.spawn("--home", ann.home, "daemon", "--no-discovery")
    deadline = time.monotonic() + 40
    while ann.get_role(bob, "birds") is not None and time.monotonic() < deadline:
        time.sleep(0.2)
    driver.kill(daemon)
else:
    ann.run("--repository", "organization:galloway", "sync")
sync_devices(ann, alice)
report_result("Alice has survey.txt: True", has_survey(), has_survey())
