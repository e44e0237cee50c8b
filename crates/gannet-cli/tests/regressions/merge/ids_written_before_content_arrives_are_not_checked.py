# Bug: merge3-3
# Requires: ogr2ogr
"""Bob has the operation of Alice's version but not its content, so his GeoPackage has his own ids. He writes them to a CSV file.

Once the content arrives, the merge gives those ids to Alice's nests, and nobody is asked.
--control: Bob has not received Alice's operation when he writes the CSV file.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests(*(f"alice-{index}" for index in range(300))))
    append_features(bob, create_nests("bob-1", "bob-2"))
    if not IS_CONTROL:
        alice.run("sync", "--no-content", expected=(0, 3))
    bob.run("sync", expected=(0, 3))
    require(query_rows(bob, "SELECT count(*) FROM nests") == [(4,)], "expected only Bob's version in his working file")
    samples = dict(query_rows(bob, "SELECT fid, tag FROM nests WHERE tag LIKE 'bob-%'"))
    bob.write("samples.csv", ("nest_id,taken_at\n" + "".join(f"{fid},{tag}\n" for fid, tag in samples.items())).encode())
    bob.run("sync", expected=(0, 3))
    sync_devices(alice, bob, alice)
    tags = dict(query_rows(bob, "SELECT fid, tag FROM nests"))
    actual = {fid: tags.get(fid) for fid in samples}
    print(f"expected: {samples}\ngot: {actual}\n{format_output(bob.run('conflicts'))}")
    return actual == samples


run_main(main)
