# Bug: clients2-1
"""A script applies the parts of a set in separate calls, each with the base that it read, while a colleague edits the set.

Expected: on a third device, two whole sets: the script's, with both of its edits, and the colleague's.
--control: the script's device writes working files and commits them.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, devices = create_team(root, relay.url, ["ann", "ben", "cat"])
ann, ben, observer = devices
for extension in ("shp", "shx", "dbf"):
    ann.write_file(f"roads.{extension}", b"base")
for device in devices * 2:
    device.run("sync")
base = ann.get_json("ls", "roads.shp")["files"][0]["operation_id"]
ben.write_file("roads.dbf", b"ben")
ben.run("sync")
for path in ("roads.shx", "roads.shp"):
    if IS_CONTROL:
        ann.write_file(path, b"ann")
        ann.run("commit")
    else:
        ann.run("apply", stdin=json.dumps({"path": path, "text": "ann", "base": base}).encode())
for device in devices:
    device.run("sync")
texts_by_stem = {}
for path in sorted(observer.get_tree()):
    texts_by_stem.setdefault(path.rsplit(".", 1)[0], []).append(observer.read_file(path).decode())
expected = [["base", "ann", "ann"], ["ben", "base", "base"]]
report_result(f"the .dbf, .shp and .shx of two sets: {expected}", texts_by_stem, sorted(texts_by_stem.values()) == expected)
