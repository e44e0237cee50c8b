# Bug: merge-5
# Requires: ogr2ogr
"""MG-6: a CSV file with `nest_id` values is uncommitted when a merge changes those ids. Nobody is asked, and they name other nests.

Both users have such a file, so one of them is affected. Its ignored suffix `.part` delays its commit. --control omits the suffix.
"""

from survey import *


def main():
    devices = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    for device in devices:
        name = device.root.name
        append_features(device, create_nests(f"{name}-1", f"{name}-2"))
        rows = query_rows(device, f"SELECT fid, tag FROM nests WHERE tag LIKE '{name}%'")
        device.write(
            f"{name}.csv" + ("" if IS_CONTROL else ".part"), "".join(["nest_id,tag\n"] + [f"{fid},{tag}\n" for fid, tag in rows]).encode()
        )
    sync_devices(*devices * 2)
    for device in [] if IS_CONTROL else devices:
        path = device.directory / f"{device.root.name}.csv.part"
        path.rename(path.with_suffix(""))
    sync_devices(*devices * 2)
    alice = devices[0]
    tags = dict(query_rows(alice, "SELECT fid, tag FROM nests"))
    samples = [line.split(",") for name in ("alice", "bob") for line in (alice.directory / f"{name}.csv").read_text().splitlines()[1:]]
    links = {tag: tags.get(int(fid)) for fid, tag in samples}
    print(f"expected: the question, or each sample on its own nest\ngot: {links}, conflicts: {len(list_conflicts(alice))}")
    return bool(list_conflicts(alice)) or all(tag == linked_tag for tag, linked_tag in links.items())


run_main(main)
