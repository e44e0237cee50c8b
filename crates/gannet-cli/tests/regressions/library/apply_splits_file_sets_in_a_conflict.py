# Bug: clients2-1
"""Two devices concurrently write both parts of a MapInfo set (roads.mif and roads.mid) with one `apply` each.

Expected: on a third device, each stem has both parts from one author.
--control: the devices write working files and commit them.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, devices = create_team(root, relay.url, ["ann", "ben", "cat"])
ann, ben, observer = devices
for extension in ("mif", "mid"):
    ann.write_file(f"roads.{extension}", f"base {extension}".encode())
for device in devices * 2:
    device.run("sync")
for device, extensions in ((ann, ("mif", "mid")), (ben, ("mid", "mif"))):
    lines = [{"path": f"roads.{extension}", "text": f"{device.name} {extension}"} for extension in extensions]
    if IS_CONTROL:
        for line in lines:
            device.write_file(line["path"], line["text"].encode())
        device.run("commit")
    else:
        device.run("apply", stdin="\n".join(map(json.dumps, lines)).encode())
for device in devices:
    device.run("sync")
authors_by_stem = {}
for path in sorted(observer.get_tree()):
    authors_by_stem.setdefault(path.rsplit(".", 1)[0], []).append(observer.read_file(path).decode().split()[0])
report_result(
    "two stems, each with two parts by one author", authors_by_stem, sorted(authors_by_stem.values()) == [["ann", "ann"], ["ben", "ben"]]
)
