# Bug: merge-5
# Variants: --early-edit
# Requires: ogr2ogr
"""A CSV file with a `nest_id` column is written after the GeoPackage was pushed, but before its author sees the merge.

One history then is a conflict on Alice's device and a merge on Bob's. Bob's next edit removes the question
unanswered, and the CSV file names his nests.
--control: Alice writes the CSV file before her first sync, and both devices ask.
--early-edit: Bob also edits the merged file before the CSV file arrives, and nobody is asked.
"""

from survey import *


def write_samples(device):
    rows = query_rows(device, "SELECT fid, tag FROM nests WHERE tag LIKE 'alice%'")
    device.write("samples.csv", "".join(["nest_id,taken_at\n"] + [f"{fid},{tag}\n" for fid, tag in rows]).encode())


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1", "alice-2"))
    append_features(bob, create_nests("bob-1", "bob-2", "bob-3"))
    if IS_CONTROL:
        write_samples(alice)
    sync_devices(alice, bob)
    if "--early-edit" in sys.argv:
        append_features(bob, create_nests("bob-early"))
        sync_devices(bob)
    write_samples(alice)
    sync_devices(alice, bob, alice, bob)
    require(alice.run("export-history").stdout == bob.run("export-history").stdout, "the histories differ")
    conflict_counts = [len(list_conflicts(device)) for device in (alice, bob)]
    print("expected conflicts on alice and bob for one history: [1, 1], got:", conflict_counts)
    append_features(bob, create_nests("bob-4"))
    sync_devices(bob, alice, bob)
    tags = dict(query_rows(alice, "SELECT fid, tag FROM nests"))
    samples = [line.split(",") for line in (alice.directory / "samples.csv").read_text().splitlines()[1:]]
    links = {taken_at: tags.get(int(fid)) for fid, taken_at in samples}
    print("expected after Bob's next edit: the question, or each sample on its own nest")
    print("got on alice:", links, "conflicts:", len(list_conflicts(alice)))
    return conflict_counts[0] == conflict_counts[1] and (
        bool(list_conflicts(alice)) or all(taken_at == tag for taken_at, tag in links.items())
    )


run_main(main)
