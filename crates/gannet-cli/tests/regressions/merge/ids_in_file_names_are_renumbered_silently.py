# Bug: known-B5
# Variants: --late-photo
# Requires: ogr2ogr
"""Alice names a photo after the id of her new nest, and the merge gives that id to a nest of Bob.

After the answer, a photo that is named after a merged id must not raise the question again.
--late-photo: Bob has edited the merged file before she commits the photo.
--control: the photo has the name that a camera gave it, and nobody is asked.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    if "--late-photo" in sys.argv:
        sync_devices(alice, bob)
        append_features(bob, create_nests("bob-3"))
        sync_devices(bob)
    alice.write("IMG_0003.jpg" if IS_CONTROL else "nest_3.jpg", b"alice-1")
    sync_devices(*[alice, bob] * (1 if "--late-photo" in sys.argv else 2))
    conflicts = [list_conflicts(device) for device in (alice, bob)]
    print(f"expected: {'no' if IS_CONTROL else 'one'} question on each device\ngot: {conflicts}")
    if IS_CONTROL or not all(conflicts):
        return conflicts == [[], []] and IS_CONTROL
    bob.run("resolve", GEOPACKAGE, "--merge", "--choose", f"{conflicts[1][0]['rows'][0]['id']}=2")
    sync_devices(bob, alice)
    ((feature_id,),) = query_rows(alice, "SELECT fid FROM nests WHERE tag = 'alice-1'")
    (alice.directory / "nest_3.jpg").rename(alice.directory / f"nest_{feature_id}.jpg")
    sync_devices(alice, bob, alice)
    return feature_id != 3 and not list_conflicts(alice) + list_conflicts(bob)


run_main(main)
