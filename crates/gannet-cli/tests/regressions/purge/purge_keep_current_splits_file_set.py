# Bug: access-26
"""OF-6, PU-5: `purge --keep-current` commits each part of a shapefile in its own operation. With a concurrent edit,
the parts of one device's set get different stems, and `resolve --keep` of that set deletes `sites.dbf` on every device.

--control: no purge.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol, dave = create_repository(root, relay, {"bob": "writer", "carol": "writer", "dave": "reader"})
parts = {f"sites.{extension}": generate_bytes(extension, length) for extension, length in (("shp", 3000), ("shx", 900), ("dbf", 20_000))}
for path, content in parts.items():
    alice.write(path, content)
sync_devices(alice, bob, carol)
carol.write("notes.txt", b"unrelated")
carol.run("commit")
for device in (bob, carol):
    for path, content in parts.items():
        device.write(path, content + device.root.name.encode().ljust(8))
    device.run("commit")
sync_devices(bob, alice)
alice.write("readme.txt", b"unrelated")
alice.run("commit")
if not IS_CONTROL:
    alice.run("purge", "sites.dbf", "--keep-current", "--recovery-home", recovery_home)
sync_devices(*[alice, bob, carol] * 3)
copy = next(path for path in carol.get_tree() if path.endswith(".shp") and ".conflict-" in path)
carol.try_run("resolve", "sites.shp", "--keep", copy)
sync_devices(carol, dave)
authors_by_stem = {}
for path in sorted(path for path in dave.get_tree() if path.startswith("sites")):
    stem, _, extension = path.rpartition(".")
    authors_by_stem.setdefault(stem, {})[extension] = dave.read(path)[-8:].decode().strip()
report_result(
    "each stem has all three parts, by one author",
    authors_by_stem,
    bool(authors_by_stem) and all(len(authors) == 3 and len(set(authors.values())) == 1 for authors in authors_by_stem.values()),
)
