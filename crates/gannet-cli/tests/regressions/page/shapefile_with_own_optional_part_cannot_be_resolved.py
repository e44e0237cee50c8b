# Bug: resolve5-2
# Variants: --keep-copy --deleted-main-part
# Requires: ogr2ogr
"""The page can never keep one version of a shapefile that has a part which is in no conflict, such as a new spatial index.

Alice and Bob each add a point, and Bob's program also writes a .qix. Every attempt is answered with "the versions have changed".
With --keep-copy Bob keeps Alice's version. With --deleted-main-part Alice only deletes the .shp, and Bob has no .qix.
With --control there is no .qix and no deletion.
"""

import json
import subprocess
import sys

from page_driver import *

PATH = "nests.shp"


def append_point(device, tag):
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [len(tag), 55]}, "properties": {"tag": tag}}
    target = device.root / "birds" / PATH
    options = ["-append"] if target.exists() else ["-f", "ESRI Shapefile"]
    subprocess.run(["ogr2ogr", *options, target, "/vsistdin/", "-nln", "nests"], input=json.dumps(feature), text=True, check=True)


root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
append_point(alice, "base")
for device in (alice, bob):
    device.sync_all()
append_point(bob, "bob")
if "--deleted-main-part" in sys.argv and not IS_CONTROL:
    (alice.root / "birds" / PATH).unlink()
else:
    append_point(alice, "alice")
    if not IS_CONTROL:
        subprocess.run(["ogrinfo", "-q", bob.root / "birds" / PATH, "-sql", "CREATE SPATIAL INDEX ON nests"], check=True)
for device in (alice, bob):
    device.sync_all()
bob.start_daemon()
parameters = {"repository": bob.get_repository_id("birds"), "path": PATH}
responses = []
while len(responses) < 3 and all(status != 200 for status, _ in responses):
    comparison = bob.query_page("conflict", **parameters)
    require_condition(comparison["versions"], f"{PATH} has no conflict")
    kept_path = comparison["versions"][-1 if "--keep-copy" in sys.argv else 0]["path"]
    responses.append(bob.call_page("POST", "resolve", digest=comparison["digest"], method="keep", kept_path=kept_path, **parameters))
conflicts = bob.get_json("-C", "birds", "conflicts")["conflicts"]
report_result(not conflicts, "the conflict ends", f"responses: {responses}, conflict count: {len(conflicts)}")
