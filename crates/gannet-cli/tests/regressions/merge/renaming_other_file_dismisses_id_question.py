# Bug: merge3-2
# Requires: ogr2ogr
"""Gannet asks whether `nest_id` of Bob's CSV file holds ids. Before anybody answers, Bob moves that file to a directory.

The GeoPackage then merges on every device, and the ids name Alice's nests.
--control: the file is not moved.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1", "alice-2", "alice-3"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    samples = dict(query_rows(bob, "SELECT fid, tag FROM nests WHERE tag LIKE 'bob-%'"))
    bob.write("samples.csv", ("nest_id,taken_at\n" + "".join(f"{fid},{tag}\n" for fid, tag in samples.items())).encode())
    sync_devices(alice, bob, alice)
    require(list_conflicts(bob), "expected a question about nest_id")
    if not IS_CONTROL:
        (bob.directory / "lab").mkdir()
        (bob.directory / "samples.csv").rename(bob.directory / "lab/samples.csv")
    sync_devices(bob, alice)
    tags = dict(query_rows(bob, "SELECT fid, tag FROM nests"))
    actual = {fid: tags.get(fid) for fid in samples}
    print(f"expected: {samples}\ngot: {actual}\n{format_output(bob.run('conflicts'))}")
    return actual == samples


run_main(main)
