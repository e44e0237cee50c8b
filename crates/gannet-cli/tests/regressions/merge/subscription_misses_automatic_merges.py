# Bug: clients-13
# Requires: GANNET_WHEEL
"""LI-2: a subscription never reports a file that an automatic merge changed, and reports a conflict copy that is gone.

Needs GANNET_WHEEL. --control makes the two edits one after the other.
"""

import datetime

from network_driver import *

root, gannet = set_up(), import_bindings()
relay = Relay(root)
_, (tablet, office) = create_team(root, relay.url, ["tablet", "office"])
office.write_file("counts.csv", b"id,count\n1,10\n2,20\n")
office.run("sync")
[repository] = gannet.Device(str(tablet.home)).list_repositories()
subscription, reported_versions = repository.subscribe(), {}


def read_events():
    while events := subscription.wait_for_changes(datetime.timedelta(seconds=3)):
        reported_versions.update({event.path: event.file and event.file.version[:12] for event in events})


repository.sync()
tablet.write_file("counts.csv", tablet.read_file("counts.csv") + b"3,30\n")
tablet.run("sync" if IS_CONTROL else "commit")
office.run("sync")
office.write_file(
    "counts.csv", office.read_file("counts.csv") + b"".join(b"%d,%d\n" % (index, random.getrandbits(60)) for index in range(100, 2000))
)
office.run("sync")
reader = threading.Thread(target=read_events)
reader.start()
repository.sync()
reader.join()
read_events()
require(repository.read_file("counts.csv").count(b"\n") == 1904, "the edits were not merged")
visible = {file.path: file.version[:12] for file in repository.list_files()}
reported = {path: version for path, version in reported_versions.items() if version}
report_result(f"the events add up to {visible}", f"they add up to {reported}", reported == visible)
