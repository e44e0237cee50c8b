# Bug: merging-1
# Variants: --merged-file
# Requires: ogr2ogr
"""Alice rolls two nests back with `restore --at`, while Bob adds one offline. No command can merge their versions.

--merged-file: she restores a merged file, and adds a nest afterwards.
--control: she deletes the two nests.
"""

from survey import *

IS_MERGED = "--merged-file" in sys.argv


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1")))
    for device in (alice, bob) if IS_MERGED else ():
        append_features(device, create_nests(f"{device.root.name}-1"))
    sync_devices(alice, bob, alice)
    alice.write("readme.txt", b"before the import\n")
    alice.run("commit")
    operation = next(file["operation_id"] for file in alice.get_json("ls")["files"] if file["path"] == "readme.txt")
    append_features(alice, create_nests("wrong-1", "wrong-2"))
    sync_devices(alice, bob)
    append_features(bob, create_nests("bob-2"))
    if IS_CONTROL:
        execute_sql(alice, "DELETE FROM nests WHERE tag LIKE 'wrong%'")
    else:
        alice.run("restore", GEOPACKAGE, "--at", operation)
    if IS_MERGED:
        append_features(alice, create_nests("alice-2"))
    sync_devices(alice, bob, alice)
    expected = sorted(["base-1", "bob-2"] + ["alice-1", "alice-2", "bob-1"] * IS_MERGED)
    tags = [sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests")) for device in (alice, bob)]
    print(f"expected on both: {expected}\ngot: {tags}\n{format_output(bob.run('conflicts'))}")
    return tags == [expected, expected]


run_main(main)
