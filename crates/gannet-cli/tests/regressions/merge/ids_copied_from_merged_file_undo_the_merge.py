# Bug: merge2-1
# Requires: ogr2ogr
"""After every device shows the merged GeoPackage, Alice writes a CSV file whose `nest_id` has ids of that merged file.

Her next sync replaces the merged file with her own version, in which those ids name other nests.
--control: the column is named `label`.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1", "alice-2"))
    append_features(bob, create_nests("bob-1", "bob-2", "bob-3"))
    sync_devices(alice, bob, alice, bob)
    merged = dict(query_rows(alice, "SELECT fid, tag FROM nests"))
    require(len(merged) == 7, f"the merge has {len(merged)} rows, expected 7")
    samples = {fid: tag for fid, tag in merged.items() if tag.startswith("bob")}
    header = "label,taken_at\n" if IS_CONTROL else "nest_id,taken_at\n"
    alice.write("samples.csv", (header + "".join(f"{fid},{tag}\n" for fid, tag in samples.items())).encode())
    sync_devices(alice, bob, alice)
    tags = dict(query_rows(alice, "SELECT fid, tag FROM nests"))
    actual = {fid: tags.get(fid) for fid in samples}
    print("expected on alice:", samples, "\ngot:", actual, "\n" + format_output(alice.run("conflicts")))
    return actual == samples


run_main(main)
