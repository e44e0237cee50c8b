# Bug: merge3-10
# Variants: --plural --title --utf-16 --one-word
# Requires: ogr2ogr
"""Bob's CSV file has his new feature ids as `3.0` and `4.0`, as pandas writes an integer column with an empty cell.

The merge gives those ids to Alice's features, and nobody is asked.
--plural: the layer is `colonies` and the column `colony_id`. --title: a title line precedes the header.
--one-word: the column is `nestid`. --utf-16: the file is UTF-16. --control: the ids are `3` and `4` in `nest_id`, in a plain file.
"""

from survey import *

VARIANTS = {
    "--control": ("nests", b"nest_id,sample\n3,feather\n4,shell\n,soil\n"),
    "--plural": ("colonies", b"colony_id,sample\n3,feather\n4,shell\n"),
    "--one-word": ("nests", b"nestid,sample\n3,feather\n4,shell\n"),
    "--title": ("nests", b"Samples,2027\nnest_id,sample\n3,feather\n4,shell\n"),
    "--utf-16": ("nests", "nest_id\tsample\n3\tfeather\n4\tshell\n".encode("utf-16")),
}
LAYER, RECORDS = next(
    (value for option, value in VARIANTS.items() if option in sys.argv), ("nests", b"nest_id,sample\n3.0,feather\n4.0,shell\n,soil\n")
)


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2"), LAYER))
    append_features(alice, create_nests("alice-1", "alice-2", "alice-3"), LAYER)
    append_features(bob, create_nests("bob-1", "bob-2"), LAYER)
    bob.write("samples.csv", RECORDS)
    sync_devices(alice, bob, alice)
    tags = dict(query_rows(bob, f"SELECT fid, tag FROM {LAYER} WHERE fid IN (3, 4)"))
    print(f"expected: a question, and Bob's features under 3 and 4\ngot: {tags}\n{format_output(bob.run('conflicts'))}")
    return tags == {3: "bob-1", 4: "bob-2"}


run_main(main)
