# Bug: access2-8
# Variants: --relink
"""MB-7: linked devices give each other later repositories after one of them has left a repository that removed it.

Bob's laptop links his tablet in his own repository and in `birds`. Alice removes only the laptop from `birds`, and it leaves
`birds`. The tablet was never removed anywhere. --relink also makes a new link. --control omits the removal.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, bob = create_repository(root, relay, {"bob": "writer"})
bob.run("init", bob.root / "own", "--name", "own", "--relay", relay.url)
tablet = Device(root, "tablet")
link = get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(bob, alice)
if not IS_CONTROL:
    alice.run("member", "remove", bob.key)
sync_devices(alice, bob)
bob.directory = bob.root / "own"
bob.run("--repository", "birds", "leave", *os.environ.get("LEAVE", "").split())
if "--relink" in sys.argv:
    link = get_link(bob.get_json("device", "link"))
    sync_devices(bob)
    tablet.try_run("join", link, "--into", tablet.root)
bob.run("init", bob.root / "later", "--name", "later", "--relay", relay.url)
sync_devices(bob, tablet, bob)
role = bob.get_role(tablet, "later")
report_result("the tablet's role in the later repository: admin", role, role == "admin")
